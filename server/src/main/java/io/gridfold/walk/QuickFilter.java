package io.gridfold.walk;

import io.gridfold.kernel.TagSet;
import io.gridfold.region.Digest;

/**
 * Conditions that a structure can test and add up in one pass: a range of values, and a set of
 * tags. Only {@link RowFilter#quick} makes one, so it always stands for all of a filter's
 * conditions. Any thread may use it.
 */
public final class QuickFilter {
  public final ValueRange values;
  public final TagSet tags;

  /** Equal for equal conditions, and for no others. */
  public final Digest key;

  QuickFilter(ValueRange values, TagSet tags, Digest key) {
    this.values = values;
    this.tags = tags;
    this.key = key;
  }
}
