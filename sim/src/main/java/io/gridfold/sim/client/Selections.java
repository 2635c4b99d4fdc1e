package io.gridfold.sim.client;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.region.Region;
import io.gridfold.region.Stroke;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.check.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Makes regions whose corners are readings, and ranges between readings' values. It draws nothing
 * from the world, so that it leaves the rest of a seed as it is.
 */
final class Selections {
  private static final int SAVED = 3;

  private final SplittableRandom random;
  private final List<Selection> saved = new ArrayList<>();

  Selections(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Now and then one more part, over the times of the first. */
  List<Buckets> besides(List<Buckets> parts, Dataset dataset) {
    if (random.nextInt(4) > 0 || dataset.readings().isEmpty()) {
      return parts;
    }
    Selection selection = next(dataset, random.nextInt(4));
    Buckets like = parts.getFirst();
    Buckets place = selection.regions().isEmpty() ? like : Buckets.of(selection.bounds());
    var part = new Buckets(place.lonEdgesE7(), place.latEdgesE7(), like.timeEdgesMillis());
    return Stream.concat(parts.stream(), Stream.of(part.selecting(selection))).toList();
  }

  /** An export of everything stays one, since it shows which batches its cut holds. */
  Selection forExport(List<Box> boxes, Dataset dataset) {
    return boxes.contains(Box.ALL) || random.nextBoolean() || dataset.readings().isEmpty()
        ? Selection.ALL
        : fresh(dataset, random.nextInt(2));
  }

  private Selection next(Dataset dataset, int regions) {
    if (saved.size() == SAVED && random.nextBoolean()) {
      return saved.get(random.nextInt(SAVED));
    }
    Selection selection = fresh(dataset, regions);
    if (saved.size() < SAVED) {
      saved.add(selection);
    }
    return selection;
  }

  private Selection fresh(Dataset dataset, int regions) {
    long one = pick(dataset).valueE6();
    long other = pick(dataset).valueE6();
    return new Selection(
        Stream.generate(() -> region(dataset)).limit(regions).toList(),
        regions > 0 && random.nextBoolean() ? Long.MIN_VALUE : Math.min(one, other),
        random.nextBoolean() ? Long.MAX_VALUE : Math.max(one, other));
  }

  private Region region(Dataset dataset) {
    if (random.nextBoolean()) {
      double metres = StrictMath.pow(10, random.nextDouble(0, 7.3));
      return Region.of(List.of(stroke(Stroke.Kind.LINE, metres, random.nextInt(1, 3), dataset)));
    }
    Stroke shell = stroke(Stroke.Kind.SHELL, 0, random.nextInt(3, 9), dataset);
    Stroke hole = stroke(Stroke.Kind.HOLE, 0, 3, dataset);
    return Region.of(random.nextBoolean() ? List.of(shell) : List.of(shell, hole));
  }

  private Stroke stroke(Stroke.Kind kind, double metres, int corners, Dataset dataset) {
    long[] cornersE7 = new long[2 * corners];
    for (int at = 0; at < cornersE7.length; at += 2) {
      Reading corner = pick(dataset);
      cornersE7[at] = corner.lonE7();
      cornersE7[at + 1] = corner.latE7();
    }
    return new Stroke(kind, metres, cornersE7);
  }

  private Reading pick(Dataset dataset) {
    return dataset.readings().get(random.nextInt(dataset.readings().size()));
  }
}
