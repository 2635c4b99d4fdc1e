package io.gridfold.ledger;

import io.gridfold.api.Refusal;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.LedgerMessage.AskClock;
import io.gridfold.ledger.LedgerMessage.TellClock;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The time for clients' requests: this node's clock, unless that is far from the one on which most
 * voters agree. Voters ask each other, and any other node asks its parent. A time is kept as its
 * distance from this node's monotonic clock, so a jump of the node's own changes no answer. Where
 * the voters' clocks have no majority, and they have kept no time or different ones, it knows only
 * bounds. Owned by the main loop, but any thread may read the time.
 */
public final class ClusterClock {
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

  /** The offsets of a voter's clock, and of the time that it has kept. */
  private record Heard(long own, @Nullable Long agreed) {}

  /** The earliest and the latest of the voters' clocks, as times or as offsets. */
  public record Dispute(long earliest, long latest) {
    Dispute plus(long millis) {
      return new Dispute(earliest + millis, latest + millis);
    }
  }

  /** From the other voters. A silent one's is still good. */
  private final Map<NodeId, Heard> heard = new HashMap<>();

  private long askedAtNanos;
  private long ownOffsetWhenAsked;
  private int asksInTouch;
  private volatile @Nullable Long agreedOffset;
  private volatile @Nullable Dispute dispute;
  private volatile boolean known;

  public ClusterClock(Context context, Relays relays) {
    this.context = context;
    this.relays = relays;
    correction = new ClockCorrection(context.env());
  }

  /** Whether a clock has lost the time, as that of a machine without a battery has at its start. */
  public static boolean isUnset(long millis) {
    return millis < LEAST_MILLIS;
  }

  public void start() {
    correction.load(() -> context.loop().every(TICK_NANOS, this::tick));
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
    return Instant.ofEpochMilli(millis());
  }

  /** The time, or in a dispute the earliest that it may be. */
  public Instant earliest() {
    return Instant.ofEpochMilli(
        dispute instanceof Dispute apart ? runningMillis() + apart.earliest : millis());
  }

  /** The time, or in a dispute the latest that it may be. */
  public Instant latest() {
    return Instant.ofEpochMilli(
        dispute instanceof Dispute apart ? runningMillis() + apart.latest : millis());
  }

  private long millis() {
    long ownMillis = context.env().wallClock().millis();
    long agreedMillis = agreedOffset instanceof Long offset ? runningMillis() + offset : ownMillis;
    return Math.abs(agreedMillis - ownMillis) > OFF_MILLIS ? agreedMillis : ownMillis;
  }

  public void onAsk(NodeId from, AskClock ask) {
    context.send(
        from,
        new TellClock(
            ask.askedAtNanos(),
            context.env().wallClock().millis(),
            agreedOffset == null ? null : millis(),
            known && dispute instanceof Dispute apart ? apart.plus(runningMillis()) : null));
  }

  public void onTell(NodeId from, TellClock tell) {
    long tookNanos = context.nowNanos() - tell.askedAtNanos();
    if (tookNanos < 0 || tookNanos > ASK_NANOS) {
      return;
    }
    Long theirs = tell.agreedMillis() instanceof Long millis ? millis - runningMillis() : null;
    if (isVoter()) {
      heard.put(from, new Heard(tell.ownMillis() - runningMillis(), theirs));
      agree(theirs);
    } else if (tell.dispute() instanceof Dispute apart) {
      dispute = apart.plus(-runningMillis());
    } else if (theirs != null) {
      agreedOffset = theirs;
      dispute = null;
    }
    known |= agreedOffset != null;
  }

  /** It asks at once when its own clock jumps, since all may have, as after a suspend. */
  private void tick() {
    boolean jumped = Math.abs(ownOffset() - ownOffsetWhenAsked) > OFF_MILLIS;
    if (!jumped && agreedOffset != null && context.nowNanos() - askedAtNanos < ASK_NANOS) {
      return;
    }
    askedAtNanos = context.nowNanos();
    ownOffsetWhenAsked = ownOffset();
    if (agreedOffset instanceof Long agreed) {
      correction.save(isNear(agreed, ownOffsetWhenAsked) ? 0 : agreed - ownOffsetWhenAsked);
    }
    var ask = new AskClock(askedAtNanos);
    if (isVoter()) {
      voters().stream()
          .filter(voter -> !voter.equals(context.self()))
          .forEach(voter -> context.send(voter, ask));
      agree(null);
    } else if (!voters().isEmpty() && relays.parent() instanceof NodeId parent) {
      context.send(parent, ask);
    }
    asksInTouch = context.freshness().isInTouch() ? asksInTouch + 1 : 0;
    known |= agreedOffset != null || asksInTouch > ASKS_IN_VAIN;
  }

  /**
   * Takes the time on which most voters' clocks agree. Failing that, it keeps the one that was
   * agreed before, here or by another voter, unless all their clocks speak against it.
   */
  private void agree(@Nullable Long othersOffset) {
    heard.keySet().retainAll(voters());
    long[] clocks =
        LongStream.concat(heard.values().stream().mapToLong(Heard::own), LongStream.of(ownOffset()))
            .sorted()
            .toArray();
    long middle = clocks[clocks.length / 2];
    Long before = agreedOffset == null ? othersOffset : agreedOffset;
    before = before == null ? recalledOffset(clocks) : before;
    if (near(middle, clocks) >= Voters.majority(voters().size())) {
      agreedOffset = middle;
      dispute = null;
    } else {
      boolean refuted =
          clocks.length == voters().size() && before != null && near(before, clocks) == 0;
      agreedOffset = refuted ? null : before;
      dispute =
          agreedOffset instanceof Long kept && allKept(kept)
              ? null
              : new Dispute(clocks[0], clocks[clocks.length - 1]);
    }
  }

  /** A clock that drifts or stands still takes the time that its machine has kept with it. */
  private boolean allKept(long offset) {
    return heard.values().stream()
        .allMatch(other -> other.agreed == null || isNear(other.agreed, offset));
  }

  /** The time on which most voters agree, once this node allows for what it knows of its clock. */
  private @Nullable Long recalledOffset(long[] clocks) {
    boolean unset = isUnset(context.env().wallClock().millis());
    return Arrays.stream(clocks)
        .filter(other -> !isNear(other, ownOffset()))
        .filter(other -> unset || isNear(other, ownOffset() + correction.millis()))
        .filter(other -> near(other, clocks) + 1 >= Voters.majority(voters().size()))
        .boxed()
        .findFirst()
        .orElse(null);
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
