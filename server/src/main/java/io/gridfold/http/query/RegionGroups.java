package io.gridfold.http.query;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.reading.Where;
import io.gridfold.region.Extent;
import io.gridfold.region.Region;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.locationtech.jts.shape.fractal.HilbertCode;

/**
 * A request's regions, as parts of one question. Neighbours share a part, so that one search reads
 * the leaves that they share once, and the parts are enough to keep many cores busy. Immutable.
 */
final class RegionGroups {
  private static final int FEWEST_PARTS = 16;
  private static final int CURVE_BITS = 15;

  private record Group(List<Region> regions, List<Where> wheres, Box bounds) {}

  private final List<Group> groups = new ArrayList<>();
  private final int groupSize;

  /** Each region's position along the curve. */
  private final int[] ranks;

  /**
   * Boxes that hold all the regions, and about how many regions hold each of their readings. Many
   * regions get one box, since their groups' boxes overlap.
   */
  final List<Box> around;

  final double layers;

  /** There is a where for each region, or none at all. */
  RegionGroups(List<Region> regions, List<Where> wheres) {
    long[] order = new long[regions.size()];
    Arrays.setAll(order, at -> (long) alongCurve(regions.get(at).bounds()) << Integer.SIZE | at);
    Arrays.sort(order);
    ranks = new int[order.length];
    groupSize = Math.clamp(Math.ceilDiv(order.length, FEWEST_PARTS), 1, Selection.MAX_REGIONS);
    for (int first = 0; first < order.length; first += groupSize) {
      var members = new ArrayList<Region>(groupSize);
      var theirs = new ArrayList<Where>(0);
      for (int rank = first; rank < Math.min(order.length, first + groupSize); rank++) {
        ranks[(int) order[rank]] = rank;
        members.add(regions.get((int) order[rank]));
        if (!wheres.isEmpty()) {
          theirs.add(wheres.get((int) order[rank]));
        }
      }
      groups.add(new Group(members, theirs, Selection.ALL.in(members).bounds()));
    }
    if (groups.isEmpty()) {
      groups.add(new Group(List.of(), List.of(), new Box(0, 0, 0, 0, 0, 0)));
    }
    if (groupSize < Selection.MAX_REGIONS) {
      around = groups.stream().map(Group::bounds).toList();
      layers = groupSize;
    } else {
      Extent all = regions.stream().map(Region::bounds).reduce(Extent::union).orElseThrow();
      around = List.of(Box.of(all));
      layers =
          Math.max(1, regions.stream().mapToDouble(one -> area(one.bounds())).sum() / area(all));
    }
  }

  private static double area(Extent place) {
    return (1.0 + place.east() - place.west()) * (1.0 + place.north() - place.south());
  }

  private static int alongCurve(Extent place) {
    int shift = Integer.SIZE - CURVE_BITS;
    return HilbertCode.encode(
        CURVE_BITS,
        (place.middleLon() ^ Integer.MIN_VALUE) >>> shift,
        (place.middleLat() + Extent.POLE) >>> shift);
  }

  List<Buckets> parts(Selection values, long[] timeEdgesMillis) {
    var parts = new ArrayList<Buckets>(groups.size());
    for (Group group : groups) {
      Buckets place = Buckets.of(group.bounds);
      parts.add(
          new Buckets(place.lonEdgesE7(), place.latEdgesE7(), timeEdgesMillis)
              .selecting(values.in(group.regions, group.wheres)));
    }
    return parts;
  }

  int partOf(int region) {
    return ranks[region] / groupSize;
  }

  /** A region's number within its part. */
  int placeOf(int region) {
    return ranks[region] % groupSize;
  }

  /** One region's share of the parts' totals, with a bucket for each span of time. */
  Totals spans(List<Totals> parts, int region, int spans) {
    var own = new Totals(spans);

    for (int span = 0; span < spans; span++) {
      own.add(span, parts.get(partOf(region)), placeOf(region) * spans + span);
    }
    return own;
  }
}
