package io.gridfold.input;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.read;
import static io.gridfold.input.row.InputFormat.GEOJSON;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class GeoJsonInputTest {
  private static final String POINT = "{\"type\":\"Point\",\"coordinates\":[-13.4,52.52,34]}";
  private static final String FEATURE =
      "{\"type\":\"Feature\",\"id\":7,\"geometry\":"
          + POINT
          + ",\"properties\":{\"time\":\"2027-01-05T08:00:00Z\",\"lat\":0,\"value\":47.5}}";
  private static final String CLEAN = "7 2027-01-05T08:00:00Z 525200000 -134000000 47500000";

  private static String collection(String... features) {
    return "{\"type\":\"FeatureCollection\",\"id\":1.5,\"features\":["
        + String.join(",", features)
        + "],\"properties\":{\"time\":\"never\"}}";
  }

  @Test
  void thePositionComesFromTheGeometryAlone() {
    assertEquals(List.of(CLEAN, CLEAN), read(GEOJSON, collection(FEATURE, FEATURE)));
    assertEquals(List.of(CLEAN, CLEAN), read(GEOJSON, collection(FEATURE) + "\n" + FEATURE));
    assertEquals(List.of(), read(GEOJSON, collection()));
    assertRefused(0, "lat= does not apply", GEOJSON, FEATURE, "lat=y");
  }

  @Test
  void theIdIsTheSensorOnlyIfNoPropertyIs() {
    String named = FEATURE.replace("\"lat\":0", "\"sensor\":\"a\",\"car\":{\"plate\":\"b\"}");
    List<String> sensors =
        read(GEOJSON, collection(named, named, FEATURE)).stream()
            .map(row -> row.substring(0, 1))
            .toList();
    assertEquals(List.of("a", "a", "7"), sensors);
    assertEquals(List.of("b" + CLEAN.substring(1)), read(GEOJSON, named, "sensor=car.plate"));
    assertEquals(List.of(CLEAN), read(GEOJSON, named, "sensor=id"));
    assertRefused(1, "no property is named \"cart\"", GEOJSON, named, "sensor=cart");
  }

  @Test
  void onlyAPointIsAReading() {
    for (String geometry :
        List.of(
            "null",
            "{\"type\":\"Point\",\"coordinates\":[13.4]}",
            "{\"type\":\"MultiPoint\",\"coordinates\":[[1,2],[3,4]]}",
            "{\"type\":\"GeometryCollection\",\"geometries\":[" + POINT + "]}")) {
      assertRefused(
          2, "is a Point", GEOJSON, collection(FEATURE, FEATURE.replace(POINT, geometry)));
    }
    assertRefused(1, "is a Point", GEOJSON, POINT);
    assertRefused(0, "FeatureCollection", GEOJSON, "[" + FEATURE + "]");
    assertRefused(1, "swapped", GEOJSON, FEATURE.replace("-13.4,52.52", "35.68,139.77"));
  }

  @Test
  void anotherReferenceSystemIsRefused() {
    String stated =
        "{\"crs\":{\"type\":\"name\",\"properties\":{\"name\":\"%s\"}},\"features\":[%s]}";
    for (String wgs84 : List.of("urn:ogc:def:crs:OGC:1.3:CRS84", "EPSG:4326")) {
      assertEquals(List.of(CLEAN), read(GEOJSON, stated.formatted(wgs84, FEATURE)));
    }
    assertEquals(List.of(CLEAN), read(GEOJSON, "{\"crs\":null," + FEATURE.substring(1)));
    assertRefused(
        0, "not WGS 84", GEOJSON, stated.formatted("EPSG:4267", FEATURE), "on_error=skip");
  }

  @Test
  void aFeatureOrGeometryInAnotherReferenceSystemIsABadRow() {
    String crs = "\"crs\":{\"type\":\"name\",\"properties\":{\"name\":\"%s\"}},";
    for (String key : List.of("\"geometry\"", "\"coordinates\"")) {
      // The first feature is read in the general way, and later ones are offered to the quick one.
      String body =
          "{\"features\":["
              + FEATURE
              + ","
              + FEATURE.replace(key, crs + key)
              + ","
              + FEATURE
              + "]}";
      assertRefused(2, "\"EPSG:4803\" is not WGS 84", GEOJSON, body.formatted("EPSG:4803"));
      assertEquals(
          List.of(CLEAN, CLEAN), read(GEOJSON, body.formatted("EPSG:4803"), "on_error=skip"));
      assertEquals(List.of(CLEAN, CLEAN, CLEAN), read(GEOJSON, body.formatted("EPSG:4326")));
    }
  }
}
