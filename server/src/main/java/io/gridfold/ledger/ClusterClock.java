package io.gridfold.ledger;

import io.gridfold.api.Refusal;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.LedgerMessage.AskClock;
import io.gridfold.ledger.LedgerMessage.TellClock;
import io.gridfold.ledger.map.Voters;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The time for clients' requests: this node's clock, unless that is far from the one on which most
 * voters agree. Voters ask each other, and any other node asks its parent. A time is kept as its
 * distance from this node's monotonic clock, so a jump of the node's own changes no answer. Where
 * the voters' clocks have no majority, and they have kept no time or different ones, it knows only
 * bounds. A clock that has lost the time has no say. A node that a round shows to be behind tells
 * no time until it has asked again. Owned by the main loop, but any thread may read the time.
 */
public final class ClusterClock implements RoundTime {
  /** Well above what a reply's delay can add. */
  private static final long OFF_MILLIS = 2_000;

  /** The start of 2025, which is before this program was written. */
  private static final long LEAST_MILLIS = 1_735_689_600_000L;

  private static final long TICK_NANOS = 100 * Tuning.MILLIS;
  private static final long ASK_NANOS = Tuning.SECONDS;
  private static final int ASKS_IN_VAIN = 10;

  private final Context context;
  private final Relays relays;
  private final ClockCorrection correction;

  /** The offsets of a voter's clock, and of the time that it has {@link #kept}. */
  private record Heard(long own, long kept) {}

  /** The earliest and the latest of the voters' clocks, as times or as offsets. */
  public record Dispute(long earliest, long latest) {
    Dispute plus(long millis) {
      return new Dispute(earliest + millis, latest + millis);
    }
  }

  /** From the other voters. A silent one's is still good, unless this node has stood still. */
  private final Map<NodeId, Heard> heard = new HashMap<>();

  /** A reply to an earlier question may have waited through a freeze. */
  private long heardSinceNanos;

  private long askedAtNanos;
  private long ownOffsetWhenAsked;
  private int asksInTouch;
  private volatile @Nullable Long agreedOffset;

  /** The last agreed time that this node's own clock showed too. */
  private @Nullable Long shownOffset;

  private volatile @Nullable Dispute dispute;
  private volatile boolean known;
  private boolean started;

  /** The offset of the latest time that the newest round has told. */
  private volatile @Nullable Long toldOffset;

  private long toldRound;

  /** When it last turned out that its time had been behind. */
  private volatile long behindAtNanos;

  public ClusterClock(Context context, Relays relays) {
    this.context = context;
    this.relays = relays;
    correction = new ClockCorrection(context.env());
    behindAtNanos = context.nowNanos();
    heardSinceNanos = context.nowNanos();
  }

  /** Whether a clock has lost the time, as that of a machine without a battery has at its start. */
  public static boolean isUnset(long millis) {
    return millis < LEAST_MILLIS;
  }

  public void start() {
    context.freshness().carry(this);
    correction.load(() -> {
      started = true;
      context.tickEvery(TICK_NANOS, this::tick);
    });
  }

  /** Whether it has heard the time since its start, or has asked for it in vain. */
  public boolean isKnown() {
    return known;
  }

  /** Throws a {@link Refusal} while the voters do not agree on a time. */
  public Instant now() {
    if (agreedOffset == null || dispute != null) {
      throw new Refusal(
          Refusal.Reason.UNAVAILABLE,
          "no majority of the ledger's members have clocks that agree, so 'now' is unknown;"
              + " set their clocks right, or ask with absolute times");
    }
    if (isBehind()) {
      throw wasBehind();
    }
    return Instant.ofEpochMilli(millis());
  }

  /** After a query's round, throws a {@link Refusal} if a {@link #now} of that age was behind. */
  public void confirm(long ageNanos) {
    if (context.nowNanos() - behindAtNanos <= ageNanos) {
      throw wasBehind();
    }
  }

  private static Refusal wasBehind() {
    return new Refusal(
        Refusal.Reason.UNAVAILABLE,
        "this node's time was behind the other members' clocks, as after a freeze; try again");
  }

  private boolean isBehind() {
    return toldOffset instanceof Long told
        && agreedOffset instanceof Long agreed
        && told - agreed > OFF_MILLIS;
  }

  /** A relay passes on what it was told, since it may have been frozen with its leaves. */
  @Override
  public @Nullable Long toTell(boolean asRelay) {
    Long offset = asRelay && (agreedOffset == null || isBehind()) ? toldOffset : agreedOffset;
    return offset == null ? null : offset + runningMillis();
  }

  @Override
  public void onTold(long round, long millis) {
    boolean wasBehind = isBehind();
    long offset = millis - runningMillis();
    toldOffset =
        round == toldRound && toldOffset instanceof Long told ? Math.max(told, offset) : offset;
    toldRound = round;
    if (isBehind() && !wasBehind) {
      behindAtNanos = context.nowNanos();
      heardSinceNanos = behindAtNanos;
      heard.clear();
      ask();
    }
  }

  @Override
  public void onEnded(long round) {
    if (round != toldRound) {
      toldOffset = null;
    }
  }

  /** The time, or in a dispute the earliest that it may be. */
  public Instant earliest() {
    return Instant.ofEpochMilli(
        dispute instanceof Dispute apart ? runningMillis() + apart.earliest : millis());
  }

  /** The time, or in a dispute the latest that it may be. */
  public Instant latest() {
    long own = dispute instanceof Dispute apart ? runningMillis() + apart.latest : millis();
    return Instant.ofEpochMilli(
        isBehind() && toldOffset instanceof Long told
            ? Math.max(own, runningMillis() + told)
            : own);
  }

  private long millis() {
    long ownMillis = context.env().wallClock().millis();
    long agreedMillis = agreedOffset instanceof Long offset ? runningMillis() + offset : ownMillis;
    return Math.abs(agreedMillis - ownMillis) > OFF_MILLIS ? agreedMillis : ownMillis;
  }

  /** Voters tell each other the time that they have kept. */
  public void onAsk(NodeId from, AskClock ask) {
    if (!started) {
      return;
    }
    if (isVoter() && agreedOffset == null) {
      agree();
    }
    Long kept = voters().contains(from) && isVoter() ? Long.valueOf(kept()) : agreedOffset;
    context.send(
        from,
        new TellClock(
            ask.askedAtNanos(),
            context.env().wallClock().millis(),
            kept == null ? null : kept + runningMillis(),
            (known || kept != null) && dispute instanceof Dispute apart
                ? apart.plus(runningMillis())
                : null));
  }

  public void onTell(NodeId from, TellClock tell) {
    long tookNanos = context.nowNanos() - tell.askedAtNanos();
    if (tookNanos < 0 || tookNanos > ASK_NANOS || tell.askedAtNanos() - heardSinceNanos < 0) {
      return;
    }
    Long theirs = tell.agreedMillis() instanceof Long millis ? millis - runningMillis() : null;
    if (isVoter()) {
      long own = tell.ownMillis() - runningMillis();
      heard.put(from, new Heard(own, theirs == null ? own : theirs));
      agree();
    } else if (tell.dispute() instanceof Dispute apart) {
      dispute = apart.plus(-runningMillis());
    } else if (theirs != null) {
      adopt(theirs);
    }
  }

  /** It asks at once when its own clock jumps, since all may have, as after a suspend. */
  private void tick() {
    boolean jumped = Math.abs(ownOffset() - ownOffsetWhenAsked) > OFF_MILLIS;
    if (jumped
        || agreedOffset == null
        || dispute != null
        || isBehind()
        || context.nowNanos() - askedAtNanos >= ASK_NANOS) {
      if (agreedOffset instanceof Long agreed && dispute == null) {
        correction.save(isNear(agreed, ownOffset()) ? 0 : agreed - ownOffset());
      }
      ask();
      asksInTouch = context.freshness().isInTouch() ? asksInTouch + 1 : 0;
      known |= asksInTouch > ASKS_IN_VAIN;
    }
  }

  private void ask() {
    askedAtNanos = context.nowNanos();
    ownOffsetWhenAsked = ownOffset();
    var ask = new AskClock(askedAtNanos);
    if (isVoter()) {
      voters().stream()
          .filter(voter -> !voter.equals(context.self()))
          .forEach(voter -> context.send(voter, ask));
      agree();
    } else if (!voters().isEmpty() && relays.parent() instanceof NodeId parent) {
      context.send(parent, ask);
    }
  }

  /**
   * Takes the time on which most voters' clocks agree. Failing that, it takes the one that they
   * have kept, if some clock shows it.
   */
  private void agree() {
    heard.keySet().retainAll(voters());
    var all = new ArrayList<>(List.of(new Heard(ownOffset(), kept())));
    all.addAll(heard.values());
    if (all.size() < Voters.majority(voters().size()) && agreedOffset != null && !isBehind()) {
      // The voters have just changed, and too few have been heard to dispute the time.
      return;
    }
    long[] clocks = all.stream().mapToLong(Heard::own).filter(this::isSet).sorted().toArray();
    if (clocks.length == 0) {
      dispute = new Dispute(ownOffset(), ownOffset());
    } else if (ofMost(clocks) instanceof Long most) {
      adopt(most);
    } else if (keptByAll(all) instanceof Long kept && near(kept, clocks) > 0) {
      adopt(kept);
    } else {
      dispute = new Dispute(clocks[0], clocks[clocks.length - 1]);
    }
  }

  /** Of an even number of clocks, either middle one may be among the most. */
  private @Nullable Long ofMost(long[] clocks) {
    return Stream.of(clocks[clocks.length / 2], clocks[(clocks.length - 1) / 2])
        .filter(middle -> near(middle, clocks) >= Voters.majority(voters().size()))
        .findFirst()
        .orElse(null);
  }

  /**
   * Null if any two have kept different times, as a clock that drifts or stands still takes its
   * machine's with it. Those that have none may make up a majority only once every voter is heard.
   */
  private @Nullable Long keptByAll(List<Heard> all) {
    long[] times = all.stream().mapToLong(Heard::kept).filter(this::isSet).toArray();
    int needed = all.size() == voters().size() ? 1 : Voters.majority(voters().size());
    return times.length >= needed && near(times[0], times) == times.length
        ? Long.valueOf(times[0])
        : null;
  }

  /**
   * The last agreed time that its own clock showed, or else its clock as corrected before its
   * start. A time that only outvoted a steady clock must not outlast its majority.
   */
  private long kept() {
    if (shownOffset instanceof Long shown) {
      return agreedOffset instanceof Long agreed && isNear(agreed, shown) ? agreed : shown;
    }
    if (agreedOffset instanceof Long agreed) {
      return agreed;
    }
    return isSet(ownOffset()) ? ownOffset() + correction.millis() : ownOffset();
  }

  private void adopt(long offset) {
    if (agreedOffset instanceof Long before && offset - before > OFF_MILLIS) {
      behindAtNanos = context.nowNanos();
    }
    agreedOffset = offset;
    if (isNear(offset, ownOffset())) {
      shownOffset = offset;
    }
    dispute = null;
    known = true;
  }

  private boolean isSet(long offset) {
    return !isUnset(offset + runningMillis());
  }

  private static long near(long offset, long[] clocks) {
    return Arrays.stream(clocks).filter(clock -> isNear(clock, offset)).count();
  }

  private static boolean isNear(long offset, long otherOffset) {
    return Math.abs(offset - otherOffset) <= OFF_MILLIS;
  }

  private List<NodeId> voters() {
    return context.map().header().voters().current();
  }

  private boolean isVoter() {
    return voters().contains(context.self());
  }

  private long ownOffset() {
    return context.env().wallClock().millis() - runningMillis();
  }

  private long runningMillis() {
    return context.nowNanos() / Tuning.MILLIS;
  }
}
