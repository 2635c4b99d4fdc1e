package io.gridfold.http.query;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.api.Service;
import io.gridfold.http.client.MemoryBudget;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.KnownTags;
import io.gridfold.http.exchange.ServerState;
import io.gridfold.http.text.Area;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Parameters;
import io.gridfold.http.text.Place;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Decimals;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.reading.SensorSet;
import io.gridfold.region.Region;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which readings a query is about, whatever their time.
 *
 * @param area the {@code bbox}, or a box around the URL's region
 * @param selection the range of values, the tags, the sensors, and that region
 * @param where the URL's
 * @param features the regions of a body, which stand in for the area
 */
public record Scope(
    Area area,
    Selection selection,
    @Nullable Features features,
    KnownTags tags,
    @Nullable String where)
    implements Place {
  private static final List<String> PLACES = List.of("bbox", "polygon", "circle");

  /** An endpoint's own parameters, and those that narrow it to a range of values. */
  static List<String> withValues(List<String> own) {
    return Stream.concat(own.stream(), Stream.of("min_value", "max_value")).toList();
  }

  /** The parameters of an endpoint that takes a box, and so any other place in its URL. */
  public static List<String> withRegions(List<String> own) {
    return withValues(
        Stream.concat(own.stream(), Stream.of("polygon", "circle", "where", "sensor")).toList());
  }

  /** Those that are left when the places are in the body. */
  public static List<String> withoutPlaces(List<String> all) {
    return all.stream().filter(name -> !PLACES.contains(name)).toList();
  }

  public static Scope parse(Exchange exchange, Service service, Parameters parameters) {
    var tags = KnownTags.of(exchange, service, parameters.name());
    String where = parameters.get("where");
    String polygon = parameters.get("polygon");
    String circle = parameters.get("circle");
    Selection values = values(parameters);
    if (where != null) {
      values = values.tagged(tags.where(where));
    }
    if (SensorChoice.of(parameters.sensors()) instanceof SensorSet chosen) {
      values = values.ofSensors(chosen);
    }
    if (polygon == null && circle == null) {
      return new Scope(Area.parse(parameters.get("bbox")), values, null, tags, where);
    }
    List<String> given = PLACES.stream().filter(name -> parameters.get(name) != null).toList();
    if (given.size() > 1) {
      throw HttpError.badRequest("give only one of " + String.join(" and ", given));
    }
    Region region =
        read(parameters, given.getFirst(), polygon != null ? Outlines::polygon : Outlines::circle);
    return new Scope(Area.of(region.bounds()), values.in(List.of(region)), null, tags, where);
  }

  static Selection values(Parameters parameters) {
    String least = parameters.get("min_value");
    String greatest = parameters.get("max_value");
    if (least == null && greatest == null) {
      return Selection.ALL;
    }
    Function<String, Long> value = text -> Decimals.parseBound(text, Decimals.VALUE_SCALE);
    long minE6 = least == null ? Long.MIN_VALUE : read(parameters, "min_value", value);
    long maxE6 = greatest == null ? Long.MAX_VALUE : read(parameters, "max_value", value);
    if (minE6 > maxE6) {
      throw HttpError.badRequest(
          "min_value "
              + quote(parameters.require("min_value"))
              + " is above max_value "
              + quote(parameters.require("max_value")));
    }
    return new Selection(List.of(), minE6, maxE6);
  }

  private static <T> T read(Parameters parameters, String name, Function<String, T> reader) {
    try {
      return reader.apply(parameters.require(name));
    } catch (BadInputException e) {
      throw HttpError.badRequest(name + ": " + e.getMessage());
    }
  }

  /**
   * Leases for the URL's region, unless it is small. A body's regions are leased as they are read.
   */
  public void lease(MemoryBudget.Lease lease) {
    for (Region region : selection.regions()) {
      long bytes = region.heapBytes();
      lease.grow(bytes > ServerState.INLINE_BYTES ? bytes : 0);
    }
  }

  Scope of(Features body) {
    return new Scope(area, selection, body, tags, where);
  }

  Scope of(SensorSet chosen) {
    return new Scope(area, selection.ofSensors(chosen), features, tags, where);
  }

  @Override
  public boolean namesSensors() {
    return selection.sensors() != null;
  }

  /** The same question, by other tags. */
  Scope under(KnownTags now) {
    return new Scope(
        area,
        where == null ? selection : selection.tagged(now.where(where)),
        features == null ? null : features.under(now),
        now,
        where);
  }

  @Override
  public boolean isInside(Area outer) {
    if (features != null) {
      return features.all.stream().allMatch(feature -> outer.holds(feature.region()));
    }
    return selection.regions().isEmpty()
        ? outer.holds(area)
        : outer.holds(selection.regions().getFirst());
  }

  /** How many answers it has for each window. */
  int places() {
    return features == null ? 1 : features.all.size();
  }

  /** One bucket for each place and span of time. */
  List<Buckets> during(long[] timeEdgesMillis) {
    return features == null
        ? divide(1, 1, timeEdgesMillis)
        : features.groups.parts(selection, timeEdgesMillis);
  }

  /** See {@link Area#divide}. */
  List<Buckets> divide(int columns, int rows, long[] timeEdgesMillis) {
    List<Buckets> parts = area.divide(columns, rows, timeEdgesMillis);
    return selection.selectsAll()
        ? parts
        : parts.stream().map(part -> part.selecting(selection)).toList();
  }

  /** Plain boxes that hold all its places, with a bucket for each span of time. */
  List<Buckets> around(long[] timeEdgesMillis) {
    if (features == null) {
      return area.divide(1, 1, timeEdgesMillis);
    }
    return features.groups.around.stream()
        .map(Buckets::of)
        .map(place -> new Buckets(place.lonEdgesE7(), place.latEdgesE7(), timeEdgesMillis))
        .toList();
  }

  /** About how many times its places hold each reading of those boxes. */
  double layers() {
    return features == null ? 1 : features.groups.layers;
  }
}
