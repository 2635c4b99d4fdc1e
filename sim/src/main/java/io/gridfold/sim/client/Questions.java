package io.gridfold.sim.client;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** Makes boxes, series and grids whose edges lie on, just beside and between real readings. */
public final class Questions {
  private static final int SAVED = 4;

  private final World world;
  private final List<Buckets> saved = new ArrayList<>();

  public Questions(World world) {
    this.world = world;
  }

  /** A new question, or now and then an earlier one, as a dashboard would ask. */
  public Buckets next(Dataset dataset) {
    if (saved.size() == SAVED && world.chance(0.3)) {
      return world.pick(saved);
    }
    Buckets question =
        switch (world.random().nextInt(4)) {
          case 0 -> divide(dataset, 1, 1, world.random().nextInt(2, 12));
          case 1 -> divide(dataset, world.random().nextInt(1, 6), world.random().nextInt(1, 6), 1);
          default -> divide(dataset, 1, 1, 1);
        };
    if (saved.size() < SAVED) {
      saved.add(question);
    }
    return question;
  }

  /** One box, or two that do not overlap. */
  List<Box> boxes(Dataset dataset) {
    Buckets thirds = divide(dataset, 3, 1, 1);
    Box all = thirds.bounds();
    int[] lon = thirds.lonEdgesE7();
    return world.chance(0.7)
        ? List.of(all)
        : List.of(strip(all, lon[0], lon[1]), strip(all, lon[2], lon[3]));
  }

  private static Box strip(Box box, int lonFromE7, int lonUntilE7) {
    return new Box(
        lonFromE7,
        lonUntilE7,
        box.latFromE7(),
        box.latUntilE7(),
        box.fromMillis(),
        box.untilMillis());
  }

  private Buckets divide(Dataset dataset, int columns, int rows, int spans) {
    Box all = Box.ALL;
    return new Buckets(
        narrow(edges(dataset, columns, Reading::lonE7, all.lonFromE7(), all.lonUntilE7())),
        narrow(edges(dataset, rows, Reading::latE7, all.latFromE7(), all.latUntilE7())),
        edges(dataset, spans, Reading::timeMillis, all.fromMillis(), all.untilMillis()));
  }

  private long[] edges(
      Dataset dataset, int intervals, ToLongFunction<Reading> axis, long least, long most) {
    List<Reading> readings = dataset.readings();
    long[] edges =
        LongStream.generate(
                () -> readings.isEmpty() ? 0 : axis.applyAsLong(world.pick(readings)) + nudge())
            .limit(intervals + 1L)
            .map(edge -> Math.clamp(edge, least, most))
            .sorted()
            .toArray();
    edges[0] = world.chance(0.45) ? least : edges[0];
    edges[intervals] = world.chance(0.45) ? most : edges[intervals];
    return edges;
  }

  private int nudge() {
    return world.chance(0.7) ? world.random().nextInt(2) : world.random().nextInt(-1_000, 1_000);
  }

  private static int[] narrow(long[] edges) {
    return Arrays.stream(edges).mapToInt(Math::toIntExact).toArray();
  }
}
