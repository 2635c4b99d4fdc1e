package io.gridfold.http.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.http.text.Parameters;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UsageTest {
  @ParameterizedTest
  @ValueSource(strings = {"sensor", "%73ensor", "=sensor", "s%65nso%72"})
  void theLogLeavesOutASensorHoweverItsParameterIsSpelt(String name) {
    String target = "/v1/datasets/speed/readings?from=now-1m&%s&format=csv";
    var request =
        new DefaultHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.GET, target.formatted(name + "=B;XY?1"));
    assertEquals(List.of("B;XY?1"), Parameters.decoder(request.uri()).parameters().get("sensor"));
    assertEquals("GET " + target.formatted("sensor=..."), Usage.describe(request));
  }

  @ParameterizedTest
  @ValueSource(strings = {"bbox", "polygon", "circle"})
  void itLeavesOutThePlaceOnlyBesideASensor(String name) {
    String place = "/v1/datasets/speed/readings?" + name + "=";
    assertEquals("GET " + place + "...&sensor=...", describe(place + "13.41,52.51&sensor=2217"));
    assertEquals("GET " + place + "13.41,52.51", describe(place + "13.41,52.51"));
  }

  private static String describe(String target) {
    return Usage.describe(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, target));
  }
}
