package io.gridfold.reading;

import io.gridfold.region.Extent;
import io.gridfold.region.Region;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which of a box's readings a question is about, as it travels. A store turns it into a {@code
 * RowFilter}, which alone judges rows.
 *
 * @param regions each is answered by itself; with none, the whole box is
 * @param minE6 the least value that counts
 * @param maxE6 the greatest
 * @param where the tags that count
 * @param wheresOfRegions for each region, the tags that count there besides; or empty
 * @param sensors null for all of them
 */
public record Selection(
    List<Region> regions,
    long minE6,
    long maxE6,
    Where where,
    List<Where> wheresOfRegions,
    @Nullable SensorSet sensors) {
  /** A search keeps a bit for each region. */
  public static final int MAX_REGIONS = Long.SIZE;

  public static final Selection ALL = new Selection(List.of(), Long.MIN_VALUE, Long.MAX_VALUE);

  public Selection {
    if (regions.size() > MAX_REGIONS) {
      throw new IllegalArgumentException(
          "a selection may have " + MAX_REGIONS + " regions, but has " + regions.size());
    }
  }

  public Selection(List<Region> regions, long minE6, long maxE6) {
    this(regions, minE6, maxE6, Where.ALL, List.of(), null);
  }

  /** How many answers it gives for each bucket. */
  public int places() {
    return Math.max(1, regions.size());
  }

  /** About how many the regions have together. */
  public long corners() {
    return regions.stream().mapToLong(region -> region.words().length / 2).sum();
  }

  public boolean selectsAll() {
    return equals(ALL);
  }

  public Selection in(List<Region> newRegions) {
    return in(newRegions, List.of());
  }

  public Selection in(List<Region> newRegions, List<Where> theirWheres) {
    return new Selection(newRegions, minE6, maxE6, where, theirWheres, sensors);
  }

  public Selection tagged(Where newWhere) {
    return new Selection(regions, minE6, maxE6, newWhere, wheresOfRegions, sensors);
  }

  public Selection ofSensors(@Nullable SensorSet chosen) {
    return new Selection(regions, minE6, maxE6, where, wheresOfRegions, chosen);
  }

  /** A box around all the regions, of which there is one at least, for all time. */
  public Box bounds() {
    return Box.of(regions.stream().map(Region::bounds).reduce(Extent::union).orElseThrow());
  }
}
