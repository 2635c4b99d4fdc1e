package io.gridfold.input.csv;

import io.gridfold.input.export.CsvExport;
import io.gridfold.input.row.ColumnNames;
import io.gridfold.input.row.Field;
import io.gridfold.input.row.FurtherDrafts;
import io.gridfold.input.row.Hemispheres;
import io.gridfold.input.row.InputKey;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.KeyChoice;
import io.gridfold.input.text.PointText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What each column of a CSV input holds.
 *
 * @param fields for each column, the mask of the fields that it holds
 * @param columns for each field, the column that holds it, or -1
 * @param named the columns up to the last that has a name
 * @param missing the mask of the needed fields that no column holds
 * @param repeated the mask of the fields that two columns match equally well
 * @param padded whether the header has blanks around its names, so that those in rows are layout
 *     too
 * @param noHemispheres the unread columns whose letters mean something else
 * @param further what they hold for each dataset after the first of a list
 */
public record CsvLayout(
    char separator,
    int[] fields,
    int[] columns,
    int named,
    int missing,
    int repeated,
    boolean padded,
    BitSet noHemispheres,
    List<CsvLayout> further) {
  /** An export's. Working it out would be a third of the cost of a request with one row. */
  static final CsvLayout USUAL =
      of(',', CsvLines.split(CsvExport.HEADER, ','), InputOptions.DEFAULTS);

  public static CsvLayout of(char separator, List<String> names, InputOptions options) {
    return of(separator, names, options, true);
  }

  /** Only the first dataset of a list reads the position. */
  private static CsvLayout of(
      char separator, List<String> names, InputOptions options, boolean isFirst) {
    int[] columns = new int[Field.ALL.size()];
    var choice = new KeyChoice();
    int named = 0;
    boolean padded = false;
    for (int column = 0; column < names.size(); column++) {
      String name = names.get(column);
      ColumnNames.Match match =
          column == 0 ? options.names.matchFirst(name) : options.names.match(name);
      named = name.isBlank() ? named : column + 1;
      padded |= match.fields() != 0 && name.strip().length() < name.length();
      for (int won = choice.offer(InputKey.of(match)); won != 0; won &= won - 1) {
        columns[Field.first(won).index()] = column;
      }
    }
    int[] fields = new int[names.size()];
    int unused = 0;
    for (Field whole : Field.JOINED) {
      unused |= (choice.seen() & whole.bit()) != 0 ? whole.parts() : 0;
    }
    int found = choice.seen() & ~unused;
    for (Field field : Field.ALL) {
      if ((found & field.bit()) != 0) {
        fields[columns[field.index()]] |= field.bit();
      } else {
        columns[field.index()] = -1;
      }
    }
    int missing = options.missingBeside(found);
    int repeated = choice.tied() & ~unused;
    BitSet noHemispheres = isFirst ? noHemispheres(names, fields, columns) : new BitSet();
    var further = new ArrayList<CsvLayout>(0);
    for (InputOptions own : options.further) {
      CsvLayout layout = of(separator, names, own, false);
      further.add(layout);
      missing |= layout.missing;
      repeated |= layout.repeated;
      padded |= layout.padded;
      IntStream.range(0, fields.length)
          .filter(at -> layout.fields[at] != 0)
          .forEach(noHemispheres::set);
    }
    return new CsvLayout(
        separator, fields, columns, named, missing, repeated, padded, noHemispheres, further);
  }

  /** Why the options that it was made with cannot read rows by it, if so. */
  public @Nullable String fault(InputOptions options) {
    int lacked = options.missingBeside(held());
    if (lacked != 0) {
      return options.names.missing(Field.first(lacked), "column");
    }
    for (int at = 0; at < further.size(); at++) {
      if (further.get(at).fault(options.further.get(at)) instanceof String fault) {
        return fault;
      }
    }
    if (repeated != 0) {
      return options.names.repeated(Field.first(repeated), "column");
    }
    boolean twoValues = options.constantE6 != null && column(Field.VALUE) >= 0;
    return twoValues ? InputOptions.CONSTANT_AND_VALUE : null;
  }

  /** Gives a column's cell to each further dataset that reads it. */
  public void readFurther(int column, FurtherDrafts drafts, FurtherDrafts.Cell cell) {
    for (int at = 0; at < further.size() && column < fields.length; at++) {
      drafts.read(at, further.get(at).fields[column], cell);
    }
  }

  /** The mask of the fields that a column holds for any dataset. */
  public int fieldsOfAny(int column) {
    int mask = fields[column];
    for (CsvLayout layout : further) {
      mask |= layout.fields[column];
    }
    return mask;
  }

  private static BitSet noHemispheres(List<String> names, int[] fields, int[] columns) {
    var others = new BitSet();
    for (int column = 0; column < fields.length; column++) {
      others.set(column, fields[column] == 0 && !Hemispheres.mayBeUnder(names.get(column)));
    }
    int lat = columns[Field.LAT.index()];
    int lon = columns[Field.LON.index()];
    if (Math.abs(lat - lon) == 2) {
      // This is a receiver's own order, whatever its columns are called.
      others.clear(lat + 1);
      others.clear(lon + 1);
    }
    return others;
  }

  /** Whether it is an export's: the usual header, perhaps followed by tags. */
  boolean isOfExport() {
    int usual = USUAL.fields.length;
    return equals(USUAL)
        || (fields.length > usual
            && Arrays.equals(fields, 0, usual, USUAL.fields, 0, usual)
            && Arrays.stream(fields, usual, fields.length)
                .allMatch(mask -> (mask & Field.TAGS) != 0));
  }

  /** The decimal mark, until a position shows another. */
  char likelyMark() {
    return separator == ';' ? ',' : '.';
  }

  /** The mask of the fields that some column holds. */
  public int held() {
    int held = 0;
    for (int mask : fields) {
      held |= mask;
    }
    return held;
  }

  /** The column that holds a field, or -1. */
  public int column(Field field) {
    return columns[field.index()];
  }

  /** Whether a line's cells have numbers where the position belongs. */
  boolean fits(List<String> cells) {
    int position = column(Field.POSITION);
    if (position >= 0) {
      return position < cells.size() && PointText.isPair(cells.get(position));
    }
    return isNumber(cells, column(Field.LAT)) && isNumber(cells, column(Field.LON));
  }

  private static boolean isNumber(List<String> cells, int column) {
    return column < cells.size() && CsvLines.isNumber(cells.get(column));
  }

  /** Whether rows mean the same under another header. */
  boolean readsLike(CsvLayout other) {
    return separator == other.separator
        && Arrays.equals(fields, other.fields)
        && repeated == other.repeated
        && padded == other.padded
        && IntStream.range(0, further.size())
            .allMatch(at -> further.get(at).readsLike(other.further.get(at)));
  }

  boolean movesAFieldOf(CsvLayout other) {
    return Field.ALL.stream()
            .anyMatch(field ->
                column(field) >= 0
                    && other.column(field) >= 0
                    && column(field) != other.column(field))
        || IntStream.range(0, further.size())
            .anyMatch(at -> further.get(at).movesAFieldOf(other.further.get(at)));
  }
}
