package io.gridfold.input.row;

import io.gridfold.input.row.ColumnNames.Match;
import io.gridfold.input.row.ColumnNames.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a key of JSON or of line protocol means where it stands: the fields that its value holds,
 * and what the keys inside that value mean. An array's keys are 0, 1 and so on. Immutable.
 *
 * @param nested whether a path names it, so that a key of exactly that name is preferred
 * @param inner null if nothing inside its value is read
 * @param further what it means to each of the {@link FurtherDrafts}, or empty if nothing to any
 */
public record InputKey(
    Match match,
    boolean nested,
    @Nullable Function<String, InputKey> inner,
    List<InputKey> further) {
  /** So many keys, at all depths together, are worked out only once for a list of datasets. */
  private static final int MOST_KNOWN = 512;

  static final InputKey IGNORED = new InputKey(Match.NONE, false, null);

  /** GeoJSON's {@code crs}, which holds no field but must be checked. */
  public static final InputKey CRS = holding(_ -> IGNORED);

  private static final int SENSOR = Field.SENSOR.bit();
  private static final int TIME = Field.TIME.bit();
  private static final int VALUE = Field.VALUE.bit();
  private static final int PLACE = Field.LAT.bit() | Field.LON.bit();

  private static final InputKey FEATURE_ID = new InputKey(new Match(0, 0, SENSOR), true, null);
  private static final InputKey COORDINATES =
      holding(index ->
          switch (index) {
            case "0" -> of(new Match(0, Field.LON.bit(), 0));
            case "1" -> of(new Match(0, Field.LAT.bit(), 0));
            default -> IGNORED;
          });

  /** Only a Point has numbers directly in its coordinates. */
  private static final InputKey GEOMETRY =
      holding(key -> key.equals("coordinates") ? COORDINATES : key.equals("crs") ? CRS : IGNORED);

  private InputKey(Match match, boolean nested, @Nullable Function<String, InputKey> inner) {
    this(match, nested, inner, List.of());
  }

  /** What a key means to all the datasets of some options. For a list, one thread uses it. */
  public static InputKey forAll(InputOptions options, Function<InputOptions, InputKey> key) {
    return options.further.isEmpty()
        ? key.apply(options)
        : joined(key.apply(options), options.further.stream().map(key).toList(), new ArrayList<>());
  }

  /** The list has, for each key that is remembered, the map that holds it. */
  private static InputKey joined(
      InputKey first, List<InputKey> further, List<Map<String, InputKey>> filled) {
    boolean leadsOn = further.stream().anyMatch(key -> key.inner != null);
    if (first.equals(CRS)
        || (!leadsOn && further.stream().allMatch(key -> (key.match.fields() & Field.OWN) == 0))) {
      return first;
    }
    var known = new HashMap<String, InputKey>();
    Function<String, InputKey> inner =
        name -> {
          if (known.get(name) instanceof InputKey key) {
            return key;
          }
          if (filled.size() == MOST_KNOWN) {
            filled.forEach(Map::clear);
            filled.clear();
          }
          List<InputKey> others = further.stream().map(key -> key.inside(name)).toList();
          InputKey key = joined(first.inside(name), others, filled);
          known.put(name, key);
          filled.add(known);
          return key;
        };
    return new InputKey(first.match, first.nested, leadsOn ? inner : first.inner, further);
  }

  /** An object that is one reading. */
  public static InputKey row(ColumnNames names) {
    return holding(key -> along(names.paths(), key, names.match(key), false));
  }

  /** A GeoJSON feature. Its id never stands in for a misspelt {@code sensor=}. */
  public static InputKey feature(ColumnNames names) {
    InputKey properties =
        holding(key -> along(names.paths(), key, names.match(key).without(PLACE), false));
    boolean idIsSensor = !names.isGiven(Field.SENSOR) || (names.match("id").fields() & SENSOR) != 0;
    return holding(key ->
        switch (key) {
          case "geometry" -> GEOMETRY;
          case "crs" -> CRS;
          case "properties" -> properties;
          case "id" -> idIsSensor ? FEATURE_ID : IGNORED;
          default -> IGNORED;
        });
  }

  /** The tags of a line. */
  public static InputKey tags(InputOptions options) {
    ColumnNames names = options.names;
    return holding(key -> {
      Match match = names.match(key).without(TIME | (options.namesValue ? 0 : VALUE));
      boolean id = !names.isGiven(Field.SENSOR) && key.equalsIgnoreCase("id");
      return of(id ? match.and(FEATURE_ID.match) : match);
    });
  }

  /** The fields of a line. */
  public static InputKey fields(ColumnNames names, String dataset) {
    return holding(key -> {
      Match match = names.match(key).without(TIME | (names.isGiven(Field.SENSOR) ? 0 : SENSOR));
      if (names.isGiven(Field.VALUE)) {
        return of(match);
      }
      int exact = key.equals(dataset) ? VALUE : 0;
      int named = key.equalsIgnoreCase(dataset) ? VALUE : 0;
      return of(match.without(VALUE).and(new Match(exact, named, match.fields() & VALUE)));
    });
  }

  /** Takes each of the paths one key further. */
  private static InputKey along(List<Path> paths, String key, Match flat, boolean nested) {
    Match match = flat;
    List<Path> further = new ArrayList<>(0);
    for (Path path : paths) {
      if (path.keys().leadsInto(key)) {
        further.add(new Path(path.field(), path.keys().after(key)));
      } else if (path.keys().endsWith(key)) {
        int field = path.field().bit();
        match = match.and(new Match(path.keys().after(key).exact() ? field : 0, field, 0));
      }
    }
    return new InputKey(
        match, nested, further.isEmpty() ? null : next -> along(further, next, Match.NONE, true));
  }

  /** A key or a column with nothing inside. */
  public static InputKey of(Match match) {
    return new InputKey(match, false, null);
  }

  private static InputKey holding(Function<String, InputKey> inner) {
    return new InputKey(Match.NONE, false, inner);
  }

  public InputKey inside(String key) {
    return inner == null ? IGNORED : inner.apply(key);
  }

  /** Of the keys that could hold a field, the one with the highest rank does. */
  int rank(Field field) {
    return 2 * match.rank(field) + (nested ? 0 : 1);
  }
}
