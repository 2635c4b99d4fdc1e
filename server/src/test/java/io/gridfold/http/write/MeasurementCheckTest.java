package io.gridfold.http.write;

import static io.gridfold.http.TestNode.HEADER;
import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.http.TestNode;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MeasurementCheckTest {
  private static final String OWN = SPEED + "/readings";
  private static final String INFLUX = "/api/v2/write?bucket=speed";
  private static final String ROW = "bus-4,2027-01-05T07:00:00Z,48.1,11.5,31\n";

  private final TestNode node = new TestNode();

  @AfterEach
  void close() {
    node.close();
  }

  @Test
  void windNeverJoinsTheCarsThatMadeADatasetUntilItIsDeclared() {
    send(OWN, "cars").ok();
    assertEquals(400, send(OWN, "wind").status());
    assertEquals(400, send(OWN, "speed").status());
    assertEquals(400, send(INFLUX, "wind").status());
    assertEquals(422, send(INFLUX, "wind", "cars").status());
    assertEquals(List.of("cars"), sensors());
    assertEquals(List.of(), node.service.undeclaredLines);

    node.send("PUT", SPEED + "/measurements", "[\"cars\", \"Wind\"]").ok();
    assertEquals(204, send(INFLUX, "wind", "cars").status());
  }

  @Test
  void twoMeasurementsMakeNoDataset() {
    assertEquals(400, send(OWN + "?on_error=skip", "cars", "wind").status());
    assertEquals(503, send(INFLUX, "cars", "wind").status());
    assertEquals(400, asCommand("cars,wind").status());
    assertEquals(Map.of(), node.service.readings);
  }

  @Test
  void aDatasetThatWasMadeEmptyTakesItsFirstFeedIfThatHasOneMeasurement() {
    node.send("PUT", SPEED, "").ok();
    assertEquals(503, send(INFLUX, "cars", "wind").status());
    assertEquals(503, send(INFLUX, "cars", "speed").status());
    assertEquals(Map.of(), node.service.measurementTexts);
    assertEquals(204, send(INFLUX, "cars").status());
    assertEquals(400, send(INFLUX, "wind").status());
    assertEquals(List.of("cars"), sensors());
  }

  @Test
  void aDatasetWithNoDeclarationPutsOffAllButItsOwnName() {
    node.write(ROW).ok();
    send(OWN, "cars").refused(503, "gridfold measurements speed cars");
    assertEquals(503, send(INFLUX, "speed", "cars").status());
    assertEquals(503, asCommand("cars").status());
    assertEquals(List.of("bus-4"), sensors());
    assertEquals(List.of("speed", "speed", "speed"), node.service.undeclaredLines);
    send(OWN, "speed").ok();
    assertEquals(503, send(OWN, "cars").status());
  }

  @Test
  void aDatasetThatAStrayWriteLeftEmptyCostsAnInfluxClientNoBatch() {
    node.send("POST", OWN, HEADER, "Content-Type", "text/csv; quantity=wind").ok();
    assertEquals(503, send(INFLUX, "cars").status());
    assertEquals(400, send(OWN, "cars").status());
    assertEquals(400, asCommand("wind,cars").status());
    assertEquals(List.of(), sensors());
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", "[1]", "[\"\"]", "{\"a\": \"cars\"}", "\"cars\"", ""})
  void aDeclarationIsAListOfNames(String body) {
    assertEquals(400, node.send("PUT", SPEED + "/measurements", body).status());
  }

  private List<String> sensors() {
    return node.service.readings.get("speed").stream().map(one -> one.sensor()).toList();
  }

  private TestNode.Reply asCommand(String quantity) {
    return node.send("POST", OWN, HEADER + ROW, "Content-Type", "text/csv; quantity=" + quantity);
  }

  private TestNode.Reply send(String path, String... measurements) {
    String lines =
        Stream.of(measurements)
            .map(name -> name + ",sensor=" + name + " lat=1,lon=2,speed=3 1799136000000000000\n")
            .collect(Collectors.joining());
    return node.send("POST", path, lines, "Content-Type", "text/x-line-protocol");
  }
}
