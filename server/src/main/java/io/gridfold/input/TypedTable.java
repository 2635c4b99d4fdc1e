package io.gridfold.input;

import io.gridfold.input.csv.CsvLayout;
import io.gridfold.input.row.Batches;
import io.gridfold.input.row.Field;
import io.gridfold.input.row.FurtherDrafts;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.row.RowDraft;
import io.gridfold.input.text.BadInputException;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Makes readings of a Parquet table, whose cells the caller spells out one by one. They are judged
 * by the same rules as a CSV's, so a table and its copy as text give the same readings. One thread
 * uses it.
 */
public final class TypedTable {
  private final CsvLayout layout;

  /** For each column, the mask of the fields that it holds for any dataset. */
  private final int[] fields;

  private final int heldFields;
  private final Batches batches;

  private final InputOptions options;
  private final BitSet noHemispheres;
  private final RowDraft draft;
  private char[] chars = new char[64];
  private long row;

  /** Throws {@link BadInputException} unless the options find each field in one of the columns. */
  public TypedTable(
      List<String> columns,
      InputOptions options,
      LongSupplier clockMillis,
      int batchRows,
      Consumer<Parsed> sink) {
    options.requireSuit(InputFormat.PARQUET);
    layout = CsvLayout.of(',', columns, options);
    if (layout.fault(options) instanceof String fault) {
      throw new BadInputException(fault);
    }
    this.options = options;
    noHemispheres = layout.noHemispheres();
    fields = IntStream.range(0, columns.size()).map(layout::fieldsOfAny).toArray();
    heldFields = layout.held();
    batches = new Batches(InputFormat.PARQUET, options, batchRows, batchRows, sink);
    draft = new RowDraft(options.forTypedInput(), '.', clockMillis, batches);
  }

  /** Whether each row needs a call of {@link #set} or {@link #fail} for this column. */
  public boolean needs(int column, boolean holdsText) {
    return fields[column] != 0
        || (holdsText && options.checksHemispheres && !noHemispheres.get(column));
  }

  public boolean holdsOnlyTags(int column) {
    return (fields[column] & ~Field.TAGS) == 0;
  }

  public boolean holdsSensor(int column) {
    return (fields[column] & (Field.SENSOR.bit() | Field.SENSOR.parts())) != 0;
  }

  /**
   * Sets a cell.
   *
   * @param isNumber whether its type is a number's, so that a point in it never groups thousands
   */
  public void set(int column, StringBuilder text, boolean isNumber) {
    if (chars.length < text.length()) {
      chars = new char[text.length()];
    }
    text.getChars(0, text.length(), chars, 0);
    if (fields[column] == 0) {
      draft.passUnread(chars, 0, text.length());
    }
    each(
        column,
        (own, field) -> {
          if (isNumber) {
            own.setNumber(field, chars, 0, text.length());
          } else {
            own.set(field, chars, 0, text.length());
          }
        });
  }

  /** Takes a null, which only a tag or a value may be. */
  public void setNull(int column) {
    each(column, (own, field) -> own.setNull(field, "is null"));
  }

  /** Makes the row bad, for a fault such as "is not UTF-8". */
  public void fail(int column, String fault) {
    each(column, (own, field) -> own.fail(field, own.options.names.title(field) + " " + fault));
  }

  private void each(int column, FurtherDrafts.Cell cell) {
    for (int mask = layout.fields()[column]; mask != 0; mask &= mask - 1) {
      cell.read(draft, Field.first(mask));
    }
    layout.readFurther(column, draft.further, cell);
  }

  /** Throws {@link BadInputException} for a bad row, unless those are skipped. */
  public void endRow() {
    draft.complete(heldFields);
    draft.end(++row);
    batches.handOnIfFull();
  }

  /** How many have ended. */
  public long rows() {
    return row;
  }

  /** Hands on the last rows. */
  public void end() {
    batches.end();
  }
}
