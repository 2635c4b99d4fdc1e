package io.gridfold.http.query;

import static io.gridfold.input.text.BadInputException.quote;
import static io.gridfold.region.Region.HEAP_BYTES_A_CORNER;

import io.gridfold.http.client.MemoryBudget;
import io.gridfold.http.exchange.KnownTags;
import io.gridfold.http.exchange.ServerState;
import io.gridfold.http.query.Features.Feature;
import io.gridfold.http.query.GeoJsonObject.Nest;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Json;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.ReferenceSystem;
import io.gridfold.reading.Where;
import io.gridfold.region.Region;
import io.gridfold.region.Stroke;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Reads regions from GeoJSON in one pass, with an object's members in any order, and stops at the
 * first feature or corner too many. One thread uses it, once.
 */
final class GeoJsonRegions {
  static final int MOST_CORNERS = 500_000;

  /** A MultiPolygon's coordinates nest deepest. */
  private static final int MOST_DEPTH = 4;

  /** For a geometry within another, and for a list of lists. */
  private static final int HEAP_BYTES_AN_OBJECT = 160;

  private static final Set<String> MEMBERS =
      Set.of(
          "type", "id", "crs", "properties", "coordinates", "geometry", "geometries", "features");

  /** What each text of a feature's {@code where} means. */
  final Map<String, Where> wheres = new HashMap<>();

  private final KnownTags tags;
  private final int windows;
  private final MemoryBudget.Lease lease;
  private final List<Feature> features = new ArrayList<>();
  private long[] line = new long[16];
  private int corners;

  /** How many objects are open. Those down to a feature's geometry last only until it ends. */
  private int depth;

  private boolean inFeature;
  private long owedBytes;

  GeoJsonRegions(int windows, KnownTags tags, MemoryBudget.Lease lease) {
    this.tags = tags;
    this.lease = lease;
    this.windows = Math.max(1, windows);
  }

  List<Feature> read(byte[] text) {
    try (JsonParser in = Json.parser(text)) {
      in.nextToken();
      GeoJsonObject top = object(in, true);
      if (in.nextToken() != null) {
        throw new BadInputException("more follows its object; put them in a FeatureCollection");
      }
      if (top.type.equals("FeatureCollection") != top.hasFeatures) {
        throw new BadInputException("a FeatureCollection, and nothing else, has \"features\"");
      }
      if (!top.hasFeatures) {
        add(top);
      }
      lease.grow(owedBytes);
      return features;
    } catch (BadInputException e) {
      String where = inFeature ? "the feature at index " + features.size() : "the GeoJSON body";
      throw HttpError.badRequest(where + ": " + e.getMessage());
    } catch (JacksonException e) {
      throw Json.refusal(e);
    }
  }

  /** Each change of a lease takes a lock and sorts the clients, so small ones wait for more. */
  private void charge(long bytes) {
    owedBytes += bytes;
    if (owedBytes >= ServerState.INLINE_BYTES) {
      lease.grow(owedBytes);
      owedBytes = 0;
    }
  }

  private GeoJsonObject object(JsonParser in, boolean top) {
    expect(in, JsonToken.START_OBJECT, "an object");
    var members = new GeoJsonObject();
    var seen = new HashSet<String>();
    if (++depth > 3) {
      charge(HEAP_BYTES_AN_OBJECT);
    }
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      JsonToken value = in.nextToken();
      requireOnce(!MEMBERS.contains(name) || seen.add(name), name);
      if (value == JsonToken.VALUE_NULL) {
        continue;
      }
      switch (name) {
        case "type" -> members.type = scalar(in, name);
        case "id" -> {
          members.id = scalar(in, name);
          members.idIsText = !in.currentToken().isNumeric();
        }
        case "crs" -> ReferenceSystem.requireWgs84(in);
        case "properties" -> properties(in, members);
        case "coordinates" -> members.coordinates = coordinates(in);
        case "geometry" -> members.geometry = object(in, false);
        case "geometries" -> members.geometries = geometries(in);
        case "features" -> members.hasFeatures = top && features(in);
        default -> {}
      }
      in.skipChildren();
    }
    depth--;
    return members;
  }

  private static void requireOnce(boolean isFirst, String name) {
    if (!isFirst) {
      throw new BadInputException("Duplicate member " + quote(name));
    }
  }

  private boolean features(JsonParser in) {
    expect(in, JsonToken.START_ARRAY, "an array of features");
    inFeature = true;
    while (in.nextToken() != JsonToken.END_ARRAY) {
      add(object(in, false));
    }
    inFeature = false;
    return true;
  }

  private List<GeoJsonObject> geometries(JsonParser in) {
    expect(in, JsonToken.START_ARRAY, "an array of geometries");
    var geometries = new ArrayList<GeoJsonObject>();
    while (in.nextToken() != JsonToken.END_ARRAY) {
      GeoJsonObject geometry = object(in, false);
      charge(depth < 3 ? HEAP_BYTES_AN_OBJECT : 0);
      if (geometry.coordinates == null && geometry.geometries == null) {
        throw new BadInputException("a geometry has no coordinates");
      }
      geometries.add(geometry);
    }
    return GeoJsonObject.nonEmpty(geometries);
  }

  private void properties(JsonParser in, GeoJsonObject feature) {
    boolean seenRadius = false;
    boolean seenWhere = false;
    if (in.currentToken() == JsonToken.START_OBJECT) {
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        JsonToken value = in.nextToken();
        if (name.equals("radius")) {
          requireOnce(!seenRadius, name);
          seenRadius = true;
          feature.radius = value == JsonToken.VALUE_NULL ? null : text(in);
        } else if (name.equals("where")) {
          requireOnce(!seenWhere, name);
          seenWhere = true;
          feature.where = value == JsonToken.VALUE_NULL ? null : scalar(in, name);
        }
        in.skipChildren();
      }
    }
  }

  private Nest coordinates(JsonParser in) {
    expect(in, JsonToken.START_ARRAY, "an array of coordinates");
    if (in.nextToken() != JsonToken.START_ARRAY) {
      position(in, 0);
      return new Nest(1, corners(1), List.of());
    }
    in.nextToken();
    return list(in, 2);
  }

  /** Reads a list from the first token inside its first element, so many brackets deep. */
  private Nest list(JsonParser in, int brackets) {
    if (in.currentToken() != JsonToken.START_ARRAY) {
      int count = 0;
      do {
        position(in, count++);
      } while (entersNext(in));
      return new Nest(2, corners(count), List.of());
    }
    if (brackets == MOST_DEPTH) {
      throw new BadInputException("its coordinates are nested to the wrong depth");
    }
    charge(HEAP_BYTES_AN_OBJECT);
    var inner = new ArrayList<Nest>();
    do {
      expect(in, JsonToken.START_ARRAY, "an array of coordinates");
      in.nextToken();
      inner.add(list(in, brackets + 1));
    } while (entersNext(in));
    return new Nest(inner.getFirst().depth() + 1, new long[0], inner);
  }

  /** Moves to the first token inside a list's next element, if it has one. */
  private static boolean entersNext(JsonParser in) {
    if (in.nextToken() == JsonToken.END_ARRAY) {
      return false;
    }
    expect(in, JsonToken.START_ARRAY, "an array of coordinates");
    in.nextToken();
    return true;
  }

  /** Reads from a position's first number to its end, past any height. */
  private void position(JsonParser in, int index) {
    // A ring's last corner may only repeat its first, and is then not counted.
    requireRoomFor(index);
    if (2 * index == line.length) {
      line = Arrays.copyOf(line, 4 * index);
    }
    line[2 * index] = Outlines.longitude(number(in));
    in.nextToken();
    line[2 * index + 1] = Outlines.latitude(number(in));
    while (in.nextToken() != JsonToken.END_ARRAY) {
      in.skipChildren();
    }
  }

  private long[] corners(int count) {
    boolean closed = count > 2 && Arrays.equals(line, 0, 2, line, 2 * count - 2, 2 * count);
    corners += closed ? count - 1 : count;
    requireRoomFor(0);
    charge((long) HEAP_BYTES_A_CORNER * count);
    return Arrays.copyOf(line, 2 * count);
  }

  private void requireRoomFor(int more) {
    if (corners + more > MOST_CORNERS) {
      throw HttpError.badRequest(
          "a request may have " + MOST_CORNERS + " corners, but this has more; send it in parts");
    }
  }

  private void add(GeoJsonObject feature) {
    if ((features.size() + 1L) * windows > Features.MOST_FIGURES) {
      throw HttpError.badRequest(
          "a request may have "
              + Features.MOST_FIGURES
              + " features times windows, but this has over "
              + features.size()
              + " times "
              + windows
              + "; send it in parts");
    }
    GeoJsonObject geometry = feature.type.equals("Feature") ? feature.geometry : feature;
    if (geometry == null) {
      throw new BadInputException("it has no geometry");
    }
    var strokes = new ArrayList<Stroke>();
    geometry.forEachStroke(feature, stroke -> strokes.add(leased(stroke)));
    feature.requireRadiusUsed();
    // A name such as "Mitte" is the file's own property, unless there are tags that it may
    // misspell.
    if (feature.where != null
        && feature.where.chars().noneMatch(c -> ":=<>".indexOf(c) >= 0)
        && tags.use().isEmpty()) {
      feature.where = null;
    }
    if (feature.where != null) {
      wheres.computeIfAbsent(feature.where, this::where);
    }
    String id = Objects.requireNonNullElseGet(feature.id, () -> Integer.toString(features.size()));
    features.add(
        new Feature(
            id,
            feature.idIsText,
            !feature.type.equals("Feature"),
            Region.of(strokes),
            feature.where));
  }

  private Where where(String text) {
    Where where = tags.where(text);
    charge(
        HEAP_BYTES_AN_OBJECT + 20L * (where.angleEdges().size() + where.combinationEdges().size()));
    return where;
  }

  /** Its corners have been leased once, as they were read. */
  private Stroke leased(Stroke stroke) {
    charge(stroke.heapBytes() - (long) HEAP_BYTES_A_CORNER * stroke.cornersE7().length / 2);
    return stroke;
  }

  private static String number(JsonParser in) {
    if (!in.currentToken().isNumeric()) {
      throw unexpected(in, "a longitude and a latitude as numbers");
    }
    return in.getString();
  }

  private String scalar(JsonParser in, String name) {
    if (!in.currentToken().isScalarValue()) {
      throw unexpected(in, "text or a number as the " + name);
    }
    return text(in);
  }

  private String text(JsonParser in) {
    charge(2L * in.getStringLength());
    return in.getString();
  }

  private static void expect(JsonParser in, JsonToken token, String what) {
    if (in.currentToken() != token) {
      throw unexpected(in, what);
    }
  }

  private static BadInputException unexpected(JsonParser in, String what) {
    return new BadInputException(
        "expected "
            + what
            + " but got "
            + (in.hasCurrentToken() ? quote(in.getString()) : "nothing"));
  }
}
