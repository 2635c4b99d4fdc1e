package io.gridfold.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.binary.Records;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.Gridfold.Result;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.client.WriteResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Reports with several values, and a transit feed, through import and the client. */
public class FleetFeedsIT {
  public static final String REPORTS =
      """
      {"sensor":"a","time":"2026-01-05T08:00:00Z","lat":52.5,"lon":13.4,"speed":10,"soc":80,"temp":21.5}
      {"sensor":"a","time":"2026-01-05T08:00:05Z","lat":52.5,"lon":13.4,"speed":14}
      {"sensor":"b","time":"2026-01-05T08:00:00Z","lat":52.5,"lon":13.4,"soc":15,"temp":null}
      """;

  private static final String TRANSIT =
      "--format protobuf --message transit_realtime.FeedMessage --rows entity --missing zero"
          + " --sensor vehicle.vehicle.id --time vehicle.timestamp --time-unit s"
          + " --lat vehicle.position.latitude --lon vehicle.position.longitude --descriptor "
          + Records.file("transit.desc");
  private static final String SPEED = " --value vehicle.position.speed ";

  @TempDir static Path dir;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(dir.resolve("one"), 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aPipeIsReadOnceForAllItsDatasets() throws Exception {
    String said = load("--dataset speed,soc,temp -", REPORTS).succeeded();
    assertTrue(
        said.startsWith("Imported 5 readings") && said.contains("2 rows had no value for temp"),
        said);
    assertEquals(
        List.of("2 24", "2 95", "1 21.5"),
        List.of(totals("speed", ""), totals("soc", ""), totals("temp", "")));
  }

  @Test
  void aLargeFileGivesEachDatasetItsRows() throws Exception {
    String rows =
        IntStream.range(0, 30_000)
            .mapToObj(n ->
                "car-%d,1767600000000,1,2,%s,%s\n"
                    .formatted(n, n < 29_990 ? "" : 2, n % 3 == 0 ? "" : 1))
            .collect(Collectors.joining("", "sensor,time,lat,lon,rare,usual\n", ""));
    Path file = Files.writeString(dir.resolve("large.csv"), rows);
    assertTrue(
        load("--dataset rare,usual --dry-run " + file, "")
            .succeeded()
            .startsWith("Checked 20,010"));
    load("--dataset rare,usual " + file, "").succeeded();
    load("--dataset late --value rare --missing zero " + file, "").succeeded();
    assertEquals("30000 20", totals("late", ""));
    assertEquals(List.of("10 20", "20000 20000"), List.of(totals("rare", ""), totals("usual", "")));
  }

  @Test
  void aTablesColumnsAndNullsAreReadSoToo() throws Exception {
    new Trucks(cluster)
        .client()
        .request("PUT", "/v1/datasets/table/tags", "{\"heading\": \"angle\"}");
    cluster.write(
        0,
        "table",
        "sensor,time,lat,lon,value,heading\na,1767600000000,1,2,3,40\nb,1767600000000,1,2,5,\n");
    Path file = dir.resolve("table.parquet");
    Gridfold.run("export", "--url", cluster.urls(), "--dataset", "table", "-o", file).succeeded();
    load("--dataset kmh,degrees --value value,heading " + file, "").succeeded();
    assertEquals(List.of("2 8", "1 40"), List.of(totals("kmh", ""), totals("degrees", "")));
  }

  @Test
  void aDatasetWithNoValueInAllTheInputFailsTheImport() throws Exception {
    for (String options :
        List.of("one,two --value speed,sox", "three --missing skip", "four --missing zero")) {
      Result result = load("--dataset " + options + " -", REPORTS);
      assertEquals(1, result.status(), result.err());
      assertTrue(result.err().contains("no row had a value for"), result.err());
    }
    new Trucks(cluster).assertMissing("four");
    assertEquals(2, load("--dataset one,one -", "").status());
  }

  @Test
  void theClientWritesToSeveralDatasets() throws Exception {
    var client = new Trucks(cluster).client();
    byte[] body = REPORTS.getBytes(UTF_8);
    String type = "application/x-ndjson";
    Map<String, WriteResult> results =
        client.write(List.of("x", "y"), type, body, Map.of("value", "speed,temp"));
    assertEquals(
        List.of("2 1", "1 2"),
        results.values().stream().map(one -> one.accepted() + " " + one.missing()).toList());
    assertEquals("1 21.5", totals("y", ""));
    assertEquals(
        1, client.write("x", type, body, Map.of("value", "speed", "missing", "skip")).missing());
    assertThrows(IllegalArgumentException.class, () -> client.write("x,y", type, body, Map.of()));
  }

  @Test
  void aTransitFeedLoadsWithOneCommandAndItsRoutesAreTags() throws Exception {
    new Trucks(cluster)
        .client()
        .request("PUT", "/v1/datasets/buses/tags", "{\"route_id\": [1, 2, 3]}");
    load(
            "--dataset buses --tag route_id=vehicle.trip.route_id "
                + TRANSIT
                + SPEED
                + Records.file("VehiclePositions.pb"),
            "")
        .succeeded();
    assertEquals("12 56.25", totals("buses", ""));
    assertEquals("4 18.75", totals("buses", "?where=route_id:2"));

    for (String name : List.of("buses.csv", "buses.ndjson", "buses.parquet")) {
      Gridfold.run("export", "--url", cluster.urls(), "--dataset", "buses", "-o", dir.resolve(name))
          .succeeded();
      new Trucks(cluster)
          .client()
          .request("PUT", "/v1/datasets/" + name + "/tags", "{\"route_id\": [3, 2, 1]}");
      load("--dataset " + name + " " + dir.resolve(name), "").succeeded();
      assertEquals("4 18.75", totals(name, "?where=route_id:2"));
    }
  }

  @Test
  void aWrongNameOrACutFeedStoresNothing() throws Exception {
    Path feed = Records.file("VehiclePositions.pb");
    byte[] bytes = Files.readAllBytes(feed);
    Path cut = Files.write(dir.resolve("cut.pb"), Arrays.copyOf(bytes, bytes.length - 3));
    var failures =
        Map.of(
            SPEED + cut, "cut.pb: this is not one transit_realtime.FeedMessage",
            " --value vehicle.speed " + feed, "no field \"speed\"");
    for (var failure : failures.entrySet()) {
      Result result = load("--dataset none --on-error skip " + TRANSIT + failure.getKey(), "");
      assertEquals(1, result.status(), result.err());
      assertTrue(result.err().contains(failure.getValue()), result.err());
    }
    new Trucks(cluster).assertMissing("none");
  }

  private static Result load(String options, String input) throws Exception {
    var words = new ArrayList<>(List.of("import", "--url", cluster.urls()));
    words.addAll(List.of(options.split(" ", -1)));
    return Gridfold.run(Gridfold.command(words.toArray()), input);
  }

  private static String totals(String dataset, String query) throws Exception {
    JsonNode window =
        new Trucks(cluster)
            .client()
            .request("GET", "/v1/datasets/" + dataset + "/aggregate" + query, null)
            .at("/windows/0");
    return window.get("count") + " " + window.get("sum");
  }
}
