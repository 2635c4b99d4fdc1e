package io.gridfold.http.query;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.input.text.BadInputException;
import io.gridfold.region.Stroke;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The members of a GeoJSON object of any type, which {@link GeoJsonRegions} fills in, and what they
 * mean as a geometry. A fault is a {@link BadInputException}. One thread uses it.
 */
final class GeoJsonObject {
  /** The {@code coordinates} at some depth: a position at 1, a line at 2, and lists above. */
  record Nest(int depth, long[] cornersE7, List<Nest> inner) {}

  private static final Pattern NO_RADIUS = Pattern.compile(" *+(-?[0.]++([eE][-+]?\\d++)?)? *+");

  String type = "";
  @Nullable String id;
  boolean idIsText;
  @Nullable String radius;
  private @Nullable Double radiusMetres;
  @Nullable String where;
  @Nullable Nest coordinates;
  @Nullable GeoJsonObject geometry;
  @Nullable List<GeoJsonObject> geometries;
  boolean hasFeatures;

  /** Hands over this geometry's rings and lines. Points and lines need their feature's radius. */
  void forEachStroke(@Nullable GeoJsonObject feature, Consumer<Stroke> sink) {
    switch (type) {
      case "Point", "MultiPoint" -> {
        long[] centres = atDepth(coordinates, type.equals("Point") ? 1 : 2).cornersE7;
        for (int at = 0; at < centres.length; at += 2) {
          sink.accept(Outlines.line(Arrays.copyOfRange(centres, at, at + 2), metres(feature)));
        }
      }
      case "LineString", "MultiLineString" -> {
        for (Nest line : each(2)) {
          sink.accept(Outlines.line(line.cornersE7, metres(feature)));
        }
      }
      case "Polygon", "MultiPolygon" -> {
        for (Nest polygon : each(3)) {
          Stroke.Kind kind = Stroke.Kind.SHELL;
          for (Nest ring : polygon.inner) {
            sink.accept(Outlines.ring(kind, atDepth(ring, 2).cornersE7));
            kind = Stroke.Kind.HOLE;
          }
        }
      }
      case "GeometryCollection" ->
          nonEmpty(geometries).forEach(part -> part.forEachStroke(feature, sink));
      default ->
          throw new BadInputException(
              "the type must be that of a GeoJSON geometry, such as Polygon, but is "
                  + quote(type));
    }
  }

  /** The one piece of a geometry, or the several of its Multi kind. */
  private List<Nest> each(int depth) {
    if (!type.startsWith("Multi")) {
      return List.of(atDepth(coordinates, depth));
    }
    List<Nest> pieces = atDepth(coordinates, depth + 1).inner;
    pieces.forEach(piece -> atDepth(piece, depth));
    return pieces;
  }

  private Nest atDepth(@Nullable Nest nest, int depth) {
    if (nest == null || nest.depth != depth) {
      throw new BadInputException(
          "the coordinates of a " + type + " are missing, or nested to the wrong depth");
    }
    return nest;
  }

  /** The text may be long, so it is read once for all of a feature's strokes. */
  private double metres(@Nullable GeoJsonObject feature) {
    if (feature == null || feature.radius == null) {
      throw new BadInputException(
          "a " + type + " must be in a Feature with the property radius, in metres");
    }
    if (feature.radiusMetres == null) {
      feature.radiusMetres = Outlines.metres(feature.radius);
    }
    return feature.radiusMetres;
  }

  /**
   * A polygon's radius may ask for a margin, or be that of the circle which it already outlines.
   */
  void requireRadiusUsed() {
    if (radius != null && radiusMetres == null && !NO_RADIUS.matcher(radius).matches()) {
      throw new BadInputException(
          "a polygon takes no radius; remove that property. For a margin around it, put it in a"
              + " GeometryCollection with its outline as a LineString");
    }
  }

  static List<GeoJsonObject> nonEmpty(@Nullable List<GeoJsonObject> geometries) {
    if (geometries == null || geometries.isEmpty()) {
      throw new BadInputException("a GeometryCollection needs one geometry or more");
    }
    return geometries;
  }
}
