package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Writes at a steady rate, whatever becomes of them, and a record of how they fared. Time-outs are
 * those of production. Rows, and the sizes that are measured in them, are a hundredth.
 */
final class Feed {
  static final int USUAL_ROWS_PER_SECOND = 4_000;

  private static final int ROWS = 10;

  private final Rig rig;
  private final World world;
  private final Dataset dataset;
  private final List<Member> gateways;
  private final int rowsPerSecond;
  private final long ageMillis;
  private final List<Long> tookMillis = new ArrayList<>();
  private int refused;
  private int open;
  private boolean stopped;

  /** Starts at once. */
  Feed(Rig rig, String dataset, List<Member> gateways, int rowsPerSecond, long ageMillis) {
    this.rig = rig;
    this.dataset = rig.history().dataset(dataset);
    this.gateways = gateways;
    this.rowsPerSecond = rowsPerSecond;
    this.ageMillis = ageMillis;
    world = rig.world();
    send();
  }

  /** Each dataset keeps to one tile. */
  static Settings settings() {
    return Settings.standard(32 << 20)
        .with("electionNanos", 300 * MILLIS)
        .with("behindNanos", 120 * MILLIS)
        .with("pageBytes", 10 << 10)
        .with("bufferBytes", 40L << 20)
        .with("leafRows", 64)
        .with("tailRows", 128)
        .with("segmentRows", 16_384);
  }

  private void send() {
    if (stopped) {
      return;
    }
    var random = world.random();
    // The batch adds its marker.
    Batch batch =
        dataset.newBatch(
            Stream.generate(() ->
                    new Reading(
                        "car-000000000" + random.nextInt(1_000, 10_000),
                        world.nowMillis() - ageMillis,
                        random.nextInt(1_000_000),
                        random.nextInt(1_000_000),
                        random.nextInt(1_000)))
                .limit(ROWS - 1)
                .toList());
    long sentAtNanos = world.nowNanos();
    open++;
    rig.client()
        .write(
            world.pick(gateways),
            batch,
            acknowledged -> {
              open--;
              if (acknowledged) {
                tookMillis.add((world.nowNanos() - sentAtNanos) / MILLIS);
              } else {
                refused++;
              }
            });
    world.after(SECONDS * ROWS / rowsPerSecond, this::send);
  }

  /** Forgets how the writes have fared so far. */
  void startCounting() {
    tookMillis.clear();
    refused = 0;
  }

  /** Stops, and waits for the last replies. */
  void stop() {
    stopped = true;
    world.runUntil(() -> open == 0, 5 * SECONDS);
  }

  int refused() {
    return refused;
  }

  long acknowledgedRows() {
    return (long) ROWS * tookMillis.size();
  }

  /** The time within which this share of the acknowledgements came. */
  long millis(double share) {
    return tookMillis.stream()
        .sorted()
        .skip((long) (share * Math.max(0, tookMillis.size() - 1)))
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  @Override
  public String toString() {
    return "%d rows acknowledged, %d writes refused; median %d ms, p99 %d, most %d"
        .formatted(acknowledgedRows(), refused, millis(0.5), millis(0.99), millis(1));
  }
}
