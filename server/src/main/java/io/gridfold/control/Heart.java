package io.gridfold.control;

import io.gridfold.control.health.ControlMessage;
import io.gridfold.control.health.ControlMessage.AskBeat;
import io.gridfold.control.health.ControlMessage.Heartbeats;
import io.gridfold.control.health.ControlMessage.TellBeat;
import io.gridfold.control.health.Heartbeat;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.intake.gateway.TrafficSampler;
import io.gridfold.intake.log.DiskReserve;
import io.gridfold.intake.stream.IntakeReplica;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Relays;
import io.gridfold.ledger.map.FeatureLevel;
import io.gridfold.tile.replica.Eraser;
import io.gridfold.tile.replica.Holdings;
import io.gridfold.tile.replica.Loads;
import io.gridfold.tile.replica.Tiles;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends this node's heartbeats, and as a relay, those of its leaves. Owned by the main loop. */
public final class Heart {
  private static final long PASS_ON_NANOS = 80 * Tuning.MILLIS;

  private final Context context;
  private final Relays relays;
  private final Tiles tiles;
  private final Eraser eraser;
  private final IntakeReplica intake;
  private final TrafficSampler sampler;
  private final BooleanSupplier ledgerCaughtUp;
  private final Map<NodeId, Heartbeat> toPassOn = new LinkedHashMap<>();

  private final Pacer passer;
  private final DiskReserve reserve;
  private final Isolation isolation;
  private List<String> warnings = List.of();

  /** The leader that has been sent all the loads, and so needs only the changes. */
  private @Nullable NodeId toldLeader;

  private long tokensDigest;
  private long sequence;
  private long loadsSentAtNanos;
  private boolean caughtUp;
  private boolean aside;

  /** {@code ledgerCaughtUp} says whether this node's share of the ledger is whole. */
  public Heart(
      Context context,
      Relays relays,
      Tiles tiles,
      Eraser eraser,
      IntakeReplica intake,
      TrafficSampler sampler,
      DiskReserve reserve,
      BooleanSupplier ledgerCaughtUp,
      BooleanSupplier raftIsBusy) {
    this.context = context;
    this.relays = relays;
    this.tiles = tiles;
    this.eraser = eraser;
    this.intake = intake;
    this.sampler = sampler;
    this.ledgerCaughtUp = ledgerCaughtUp;

    passer = new Pacer(context.loop(), () -> PASS_ON_NANOS, this::passOn);
    this.reserve = reserve;
    isolation = new Isolation(context, raftIsBusy);
  }

  static long periodNanos(Context context) {
    return Math.min(
        Math.max(Math.ceilDiv(context.map().nodes().size(), 10), 1) * 100L * Tuning.MILLIS,
        context.tuning().downNanos() / 6);
  }

  public void start() {
    loadsSentAtNanos = context.nowNanos() - context.tuning().retileNanos();
    beat();
  }

  /** Whether this node has, since its start, once held everything that the map gave it. */
  public boolean hasCaughtUp() {
    return caughtUp;
  }

  /** Whether this node's Raft member has long stood still. */
  public boolean isStalled() {
    return isolation.isStalled();
  }

  /** While this is on, the node counts as down, though it still answers. A leader does not. */
  public void setAside(boolean on) {
    aside = on;
  }

  /** Replaces what this node adds to the status's warnings. */
  public void setWarnings(List<String> sentences) {
    warnings = sentences;
  }

  public void setTokensDigest(long digest) {
    tokensDigest = digest;
  }

  public List<String> warnings() {
    return Stream.of(warnings, tiles.warnings(), isolation.warnings())
        .flatMap(List::stream)
        .toList();
  }

  public void onAskLoads() {
    toldLeader = null;
  }

  public void onLeafBeats(List<Heartbeat> beats) {
    beats.forEach(beat ->
        toPassOn.merge(
            beat.node(),
            beat,
            (older, newer) -> older.loads() != null && newer.loads() == null ? older : newer));
    passer.soon();
  }

  /** Answers once the buffer has been checked for every chunk that was committed before the ask. */
  public void onAskBeat(NodeId from, AskBeat ask) {
    context.feed().rouse();
    Runnable tell =
        () -> {
          if (!isSilent()) {
            context.send(from, new TellBeat(ask.call(), next(null, List.of())));
          }
        };
    context.freshness().fresh(_ -> context.loop().schedule(IntakeReplica.NOTICE_NANOS, tell));
  }

  private void beat() {
    Loads loads = null;
    boolean allLoads = !Objects.equals(toldLeader, context.view().leader());
    if (allLoads
        || context.nowNanos() - loadsSentAtNanos
            >= Math.min(context.tuning().retileNanos() / 10, Tuning.SECONDS)) {
      loadsSentAtNanos = context.nowNanos();
      loads = tiles.loads().next(allLoads);
      toldLeader = context.view().leader();
    }
    Heartbeat beat = next(loads, sampler.take());
    // A relay would hide from the leader that the two cannot reach each other.
    boolean relayed = relays.isLeaf() && !context.missesLeader();
    NodeId to = relayed ? relays.parent() : context.view().leader();
    isolation.advance(periodNanos(context));
    if (to != null && !isSilent()) {
      context.send(to, new Heartbeats(List.of(beat), relayed));
    } else if (aside && context.view().leader() instanceof NodeId leader) {
      context.send(leader, new ControlMessage.Aside(beat.warnings()));
    }
    context.loop().scheduleNext(periodNanos(context), this::beat);
  }

  private boolean isSilent() {
    return isolation.isCutOff() || (aside && !context.self().equals(context.view().leader()));
  }

  private Heartbeat next(@Nullable Loads loads, List<TrafficSampler.Sample> samples) {
    Holdings holdings = Holdings.of(context, tiles);
    boolean whole = intake.isWhole() && ledgerCaughtUp.getAsBoolean();
    caughtUp = caughtUp || (holdings.caughtUp() && whole);
    return new Heartbeat(
        context.self(),
        context.view().incarnation(),
        ++sequence,
        context.view().cut(),
        caughtUp,
        whole,
        intake.lacked(),
        holdings,
        reserve.freeBytes(),
        context.env().wallClock().millis(),
        loads,
        samples,
        FeatureLevel.NEWEST,
        warnings(),
        tokensDigest,
        eraser.finished());
  }

  private void passOn() {
    NodeId leader = context.view().leader();
    if (leader != null) {
      context.send(leader, new Heartbeats(List.copyOf(toPassOn.values()), false));
    }
    toPassOn.clear();
  }
}
