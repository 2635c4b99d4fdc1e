package io.gridfold.control;

import io.gridfold.api.ClusterStatus;
import io.gridfold.consensus.Consensus;
import io.gridfold.control.ControlMessage.AskStatus;
import io.gridfold.control.ControlMessage.TellStatus;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.env.Wire;
import io.gridfold.ledger.Change;
import io.gridfold.ledger.ChunkKey;
import io.gridfold.ledger.ChunkRef;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Entry;
import io.gridfold.ledger.LeaderMessage;
import io.gridfold.peer.Peers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While this node leads, folds the waiting reports and the controller's next change into one entry
 * at a time. It holds chunks back while tiles cannot keep up, which is what slows writers down.
 * Owned by the main loop.
 */
public final class Sequencer {
  private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);

  private final Context context;
  private final Consensus consensus;
  private final Map<Integer, TreeMap<Long, ChunkRef>> reported = new TreeMap<>();
  private final Pacer cutter;
  private final Pacer ticker;
  private List<NodeId> voters = List.of();
  private @Nullable Controller controller;
  private boolean proposing;

  public Sequencer(Context context, Consensus consensus) {
    this.context = context;
    this.consensus = consensus;
    cutter = new Pacer(context.loop(), context.view()::cutGapNanos, this::cut);
    ticker = new Pacer(context.loop(), () -> Controller.TICK_NANOS, this::tick);
  }

  public void onGroup(@Nullable NodeId leader, List<NodeId> newVoters) {
    voters = newVoters;
    if (!context.self().equals(leader)) {
      controller = null;
      reported.clear();
    } else if (controller == null) {
      LOG.info("this node now leads the ledger");
      controller = new Controller(context, consensus, () -> voters);
      ticker.later();
      cutter.soon();
    }
  }

  public void receive(LeaderMessage message) {
    if (controller == null) {
      return;
    }
    switch (message) {
      case LeaderMessage.Report report ->
          report
              .chunks()
              .forEach(chunk ->
                  reported
                      .computeIfAbsent(chunk.key().stream(), _ -> new TreeMap<>())
                      .put(chunk.key().index(), chunk));
      case LeaderMessage.Join join -> controller.onJoin(join);
      case LeaderMessage.Wish wish -> controller.onWish(wish);
    }
    wake();
  }

  public void onHeartbeats(List<Heartbeat> beats) {
    if (controller != null) {
      beats.forEach(controller::onHeartbeat);
      if (!reported.isEmpty()) {
        wake();
      }
    }
  }

  public void onAskStatus(NodeId from, AskStatus ask) {
    if (controller != null) {
      context.send(
          from,
          new TellStatus(
              ask.call(),
              new StatusPage(context, controller.heartbeats, voters).build(from, true)));
    }
  }

  /** Gives the leader's account of the cluster, or failing that, this node's map alone. */
  public void status(Consumer<ClusterStatus> then) {
    NodeId leader = context.view().leader();
    context
        .peers()
        .call(
            leader == null ? context.self() : leader,
            AskStatus::new,
            TellStatus.class,
            Tuning.SECONDS,
            Peers.GiveUp.AT_TIMEOUT,
            reply ->
                then.accept(
                    reply != null
                        ? reply.status()
                        : new StatusPage(context, new LastHeartbeats(context), voters)
                            .build(context.self(), false)));
  }

  private void wake() {
    if (!proposing) {
      cutter.soon();
    }
  }

  private void tick() {
    if (controller != null) {
      controller.tick();
      wake();
      ticker.later();
    }
  }

  private void cut() {
    if (controller == null || proposing || voters.isEmpty()) {
      return;
    }
    List<ChunkRef> chunks = controller.heartbeats.isOverrun() ? List.of() : nextChunks();
    Change change = controller.plan();
    if (chunks.isEmpty() && change == null && context.self().equals(context.view().leader())) {
      return;
    }
    proposing = true;
    context
        .loop()
        .after(
            consensus.propose(Wire.encode(new Entry(context.self(), chunks, change))),
            _ -> {
              proposing = false;
              if (controller != null && (controller.isDue() || !nextChunks().isEmpty())) {
                wake();
              }
            });
  }

  /**
   * The reported chunks that come next in open streams, from each stream in turn. A tile applies a
   * cut all at once, so a cut's size is bounded.
   */
  private List<ChunkRef> nextChunks() {
    reported
        .entrySet()
        .removeIf(entry -> {
          entry.getValue().headMap(context.cuts().progress(entry.getKey()).length()).clear();
          return entry.getValue().isEmpty() || !context.map().isOpen(entry.getKey());
        });
    var next = new ArrayList<ChunkKey>();
    reported
        .keySet()
        .forEach(
            stream -> next.add(new ChunkKey(stream, context.cuts().progress(stream).length())));
    Collections.rotate(next, (int) (context.view().cut() % Math.max(1, next.size())));
    var chunks = new ArrayList<ChunkRef>();
    long room = Math.ceilDiv(next.size(), Placement.COPIES) * 8L * context.tuning().pageBytes();
    for (int i = 0; i < next.size() && room > 0; i++) {
      ChunkKey key = next.get(i);
      if (Objects.requireNonNull(reported.get(key.stream())).get(key.index())
          instanceof ChunkRef chunk) {
        chunks.add(chunk);
        room -= chunk.bytes();
        next.add(new ChunkKey(key.stream(), key.index() + 1));
      }
    }
    return chunks;
  }
}
