package io.gridfold.http.query;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.region.Stroke;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GeoJsonObjectTest {
  @Test
  void aRadiusIsReadOnceForAllPoints() {
    var feature = new GeoJsonObject();
    feature.radius = "5";
    var points = new GeoJsonObject();
    points.type = "MultiPoint";
    points.coordinates = new GeoJsonObject.Nest(2, new long[6], List.of());
    var strokes = new ArrayList<Stroke>();
    points.forEachStroke(
        feature,
        stroke -> {
          feature.radius = "unreadable";
          strokes.add(stroke);
        });
    assertEquals(3, strokes.size());
  }
}
