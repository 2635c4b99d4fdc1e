package io.gridfold.input.row;

import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An input, or one batch of it.
 *
 * @param shares one for each of its datasets, in their order
 * @param rejected the bad rows that {@code on_error=skip} left out
 * @param errors those of them that are among the input's first {@link #MAX_ERRORS}
 * @param passedOver the lines of CSV that were taken for titles or comments, or that {@code skip=}
 *     covers
 * @param hasColumns whether it is CSV with a header or a row that shows its columns
 * @param valueFields the mask of the datasets whose value has a field that is there to be empty: a
 *     column, a key that holds null, or a field of the schema
 * @param valuelessKeys the mask of the fields that rows with no value at all had a key for
 */
public record Parsed(
    List<Share> shares,
    long rejected,
    List<BadRow> errors,
    long passedOver,
    boolean hasColumns,
    int valueFields,
    int valuelessKeys) {
  public static final int MAX_ERRORS = 100;

  /** The code of a rejected row that {@link Batches#keepsBadTags} hands on. No tags have it. */
  public static final int BAD_TAGS = Character.MAX_VALUE;

  /**
   * What the good rows give one dataset.
   *
   * @param missing the rows that gave it no reading, under {@code missing=skip}
   * @param zeros the readings whose value {@code missing=zero} has supplied
   * @param quantity the {@link Quantity} of all its rows
   */
  public record Share(Rows rows, long missing, long zeros, String quantity) {
    /** How many values the input itself had. */
    public long values() {
      return rows.size() - zeros;
    }
  }

  /** Input for so many datasets that is bad as a whole. */
  public static Parsed bad(int datasets, long rejected, BadRow fault) {
    var none = Collections.nCopies(datasets, new Share(Rows.NONE, 0, 0, Quantity.UNNAMED));
    return new Parsed(none, rejected, List.of(fault), 0, false, 0, 0);
  }

  /** One batch or more of one input. */
  public static Parsed join(List<Parsed> batches) {
    Parsed last = batches.getLast();
    if (batches.size() == 1) {
      return last;
    }
    List<Share> shares =
        IntStream.range(0, last.shares.size())
            .mapToObj(at -> batches.stream().map(batch -> batch.shares.get(at)).toList())
            .map(parts ->
                new Share(
                    Rows.join(parts.stream().map(Share::rows).toList()),
                    parts.stream().mapToLong(Share::missing).sum(),
                    parts.stream().mapToLong(Share::zeros).sum(),
                    parts.getLast().quantity))
            .toList();
    return new Parsed(
        shares,
        batches.stream().mapToLong(Parsed::rejected).sum(),
        batches.stream().flatMap(batch -> batch.errors.stream()).toList(),
        batches.stream().mapToLong(Parsed::passedOver).sum(),
        batches.stream().anyMatch(Parsed::hasColumns),
        batches.stream().mapToInt(Parsed::valueFields).reduce(0, (some, more) -> some | more),
        batches.stream().mapToInt(Parsed::valuelessKeys).reduce(0, (some, more) -> some | more));
  }

  /** Those of its first dataset, which mostly is its only one. */
  public Rows rows() {
    return shares.getFirst().rows;
  }

  /** The same input with other shares, such as one of its own. */
  public Parsed with(List<Share> others) {
    return new Parsed(others, rejected, errors, passedOver, hasColumns, valueFields, valuelessKeys);
  }

  /** Those of each dataset. */
  public List<Rows> allRows() {
    return shares.size() == 1 ? List.of(rows()) : shares.stream().map(Share::rows).toList();
  }

  /** For all its datasets together. */
  public long readings() {
    long readings = 0;
    for (Share share : shares) {
      readings += share.rows.size();
    }
    return readings;
  }

  /** Those that gave a reading, and those that had no value. */
  public long goodRows() {
    return rows().size() + shares.getFirst().missing;
  }

  /** Leaves out the rows that have {@link #BAD_TAGS}. */
  public Parsed withoutBadTags() {
    return with(shares.stream().map(Parsed::withoutBadTags).toList());
  }

  private static Share withoutBadTags(Share share) {
    Rows rows = share.rows;
    if (IntStream.range(0, rows.size()).noneMatch(row -> rows.tag(row) == BAD_TAGS)) {
      return share;
    }
    var kept = new RowsBuilder(rows.size());
    IntStream.range(0, rows.size())
        .filter(row -> rows.tag(row) != BAD_TAGS)
        .forEach(row -> kept.add(rows, row));
    return new Share(
        kept.build(), share.missing, Math.min(share.zeros, kept.size()), share.quantity);
  }

  /** A row's line, or its number in a JSON array, from 1, and what is wrong with it. */
  public record BadRow(long line, String message) {}
}
