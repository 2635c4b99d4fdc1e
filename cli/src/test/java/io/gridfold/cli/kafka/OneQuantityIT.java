package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No way in lets line protocol add a second quantity to a dataset. */
class OneQuantityIT extends KafkaFixture {
  @Test
  void aTemperatureNeverJoinsTheSpeeds() throws Exception {
    String coolant = line("coolant", 90);
    assertEquals(204, post(line("speed", 0)));
    assertEquals(400, post(coolant));
    live.kill(0);
    live.restart(0);
    assertEquals(400, post(coolant));

    Path speeds = Files.writeString(dir.resolve("speeds"), line("speed", 1));
    Path others = Files.writeString(dir.resolve("others"), coolant);
    String url = "--url=" + live.urls();
    Gridfold.run("import", url, "--dataset=fleet", speeds).succeeded();
    assertFails("its own dataset", Gridfold.run("import", url, "--dataset=fleet", others));
    assertFails(
        "its own dataset", Gridfold.run("import", "--dry-run", "--dataset=new", speeds, others));

    createTopic("fleet");
    send(
        "fleet",
        Stream.of(coolant, line("speed", 2), coolant + "m a=\"", line("speed", 3))
            .map(text -> text.getBytes(UTF_8))
            .toList());
    assertEquals(
        "Ingested 2 readings from 4 records; 2 bad records.\n", toEnd(live, "fleet").succeeded());
    Samples.assertHolds(4, live, 0, "fleet");

    Path mixed =
        Files.writeString(dir.resolve("mixed"), line("vans", 4) + coolant + line("speed", 5));
    Gridfold.run("measurements", "fleet", "speed", "vans", url).succeeded();
    Gridfold.run("import", url, "--dataset=fleet", "--on-error=skip", mixed).succeeded();
    send("fleet", List.of((line("vans", 6) + line("speed", 7)).getBytes(UTF_8)));
    toEnd(live, "fleet").succeeded();
    Samples.assertHolds(8, live, 0, "fleet");
  }

  private int post(String lines) throws Exception {
    try (var http = HttpClient.newHttpClient()) {
      var request = HttpRequest.newBuilder(URI.create(live.url(0) + "/write?db=fleet"));
      return http.send(
              request.POST(HttpRequest.BodyPublishers.ofString(lines)).build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }

  private static String line(String measurement, int value) {
    return measurement + ",id=a lat=1,lon=2,value=" + value + " 1767600000000000000\n";
  }
}
