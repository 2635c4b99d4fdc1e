package io.gridfold.bench.load;

import io.gridfold.bench.oracle.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What the writes and queries of one load machine share: the target, the tallies that are open, and
 * the highest cut that any reply has shown. Any thread may use it.
 */
public final class Traffic {
  private static final long TROUBLE_NANOS = 2_000_000_000;
  private static final long WRITE_WAIT_NANOS = 30_000_000_000L;

  /**
   * How long things may take.
   *
   * @param query a query that fails counts as having taken this long
   * @param write after this long a live write is sent to another node
   * @param slowWrite a write that takes this long may count before its cut without saying so
   */
  public record Patience(Duration query, Duration write, Optional<Duration> slowWrite) {}

  private final Target target;
  private final Patience patience;
  private final Balancer balancer;
  private final List<Tally> open = new CopyOnWriteArrayList<>();
  private final Set<Write> unfinished = ConcurrentHashMap.newKeySet();
  private final AtomicLong highestCut;
  private final AtomicLong lastAckNanos = new AtomicLong(Clock.nanos());
  private final AtomicReference<Verdict> violations;
  private final boolean late;
  private volatile long troubledUntilNanos;
  private volatile String lastFailure = "none";

  public Traffic(Target target, Patience patience) {
    this(target, patience, new AtomicLong(), new AtomicReference<>(Verdict.NONE), false);
  }

  private Traffic(
      Target target,
      Patience patience,
      AtomicLong highestCut,
      AtomicReference<Verdict> violations,
      boolean late) {
    this.highestCut = highestCut;
    this.violations = violations;
    this.late = late;
    this.target = target;
    this.patience = patience;
    this.balancer = new Balancer(target.nodes());
    target.onRetry(failure -> {
      failed(0, failure);
      retried(true);
    });
  }

  /**
   * Traffic for late writes. It has connections and tallies of its own, so that no live request
   * waits behind it here or shares its figures. The cuts of both are checked against each other.
   */
  public Traffic forLateWrites(Target other) {
    return new Traffic(other, patience, highestCut, violations, true);
  }

  /** Whether this reply only puts a write off. A store may do that to late writes alone. */
  boolean putsOff(Reply.Failed reply) {
    return late && reply.overloaded() && reply.retryAfterSeconds() > 0;
  }

  public Target target() {
    return target;
  }

  public Patience patience() {
    return patience;
  }

  public Balancer balancer() {
    return balancer;
  }

  /** A tally of the requests that are due from now until it is closed, whenever they end. */
  public Tally openTally() {
    var tally = new Tally();
    open.add(tally);
    return tally;
  }

  public void closeTally(Tally tally) {
    open.remove(tally);
    tally.time(Clock.nanos() - lastAckNanos.get(), Tally.ACK_GAPS);
  }

  List<Tally> tallies() {
    return List.copyOf(open);
  }

  /** Whether every write has ended. */
  public boolean idle() {
    return unfinished.isEmpty();
  }

  /** How long the oldest write has been waiting. */
  public Duration oldestWrite() {
    long now = Clock.nanos();
    return Duration.ofNanos(
        now - unfinished.stream().mapToLong(Write::sentNanos).min().orElse(now));
  }

  /** Whether a request that went to this node at this time counts, or met a drill's victim. */
  boolean counts(int node, long sentNanos) {
    return target.choosesNodes() || balancer.healthySince(node, sentNanos);
  }

  void retried(boolean counts) {
    for (Tally tally : open) {
      tally.add(Tally.RETRIES, 1);
      tally.add(Tally.REFUSED_WRITES, counts ? 1 : 0);
    }
  }

  Set<Write> unfinished() {
    return unfinished;
  }

  /**
   * Waits for older writes, so that the slowest are in their tallies too. One that takes longer
   * still is counted with the time that it has taken so far.
   */
  public void awaitWritesSentBefore(long nanos) throws InterruptedException {
    while (unfinished.stream().anyMatch(write -> write.sentNanos() < nanos)
        && Clock.nanos() - nanos < WRITE_WAIT_NANOS) {
      Thread.sleep(20);
    }
    unfinished.stream()
        .filter(write -> write.sentNanos() < nanos)
        .forEach(write -> write.timeSince(write.sentNanos()));
  }

  void acknowledged(int rows) {
    long now = Clock.nanos();
    long gapNanos = now - lastAckNanos.getAndSet(now);
    for (Tally tally : open) {
      tally.time(gapNanos, Tally.ACK_GAPS);
      tally.add(Tally.ROWS, rows);
    }
  }

  /** A request that starts now must get this cut or a later one. */
  public long highestCut() {
    return highestCut.get();
  }

  /** Checks the cut of every reply against {@link #highestCut} as it was before the request. */
  public void sawCut(String what, int node, long floorCut, long cut) {
    highestCut.accumulateAndGet(cut, Math::max);
    if (cut < floorCut) {
      violated(
          "stale: %s on node %d got cut %d, after an earlier request had ended with cut %d"
              .formatted(what, node, cut, floorCut));
    }
  }

  public void violated(String why) {
    violations.accumulateAndGet(Verdict.wrong(why), Verdict::plus);
  }

  public Verdict violations() {
    return violations.get();
  }

  void failed(int node, Reply.Failed failure) {
    if (!target.choosesNodes()) {
      balancer.failed(node, failure);
    }
    lastFailure = (target.choosesNodes() ? "" : "node " + node + ": ") + failure.cause().strip();
    trouble();
  }

  public String lastFailure() {
    return lastFailure;
  }

  /** Has more of the next answers checked. */
  public void trouble() {
    troubledUntilNanos = Clock.nanos() + TROUBLE_NANOS;
  }

  boolean troubled() {
    return Clock.nanos() < troubledUntilNanos;
  }
}
