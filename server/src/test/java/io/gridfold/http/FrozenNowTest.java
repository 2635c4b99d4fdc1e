package io.gridfold.http;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrozenNowTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "?on_error=skip"})
  void noRowIsCalledEarlyByATimeThatWasBehind(String options) {
    try (var node = new TestNode()) {
      node.service.wasFrozen = true;
      String old = "a,2027-01-05T08:00:00Z,52.5,13.5,7\n";
      node.write(old).ok();
      for (String before : new String[] {"", old}) {
        String body = TestNode.HEADER + before + "a,2027-01-07T08:00:00Z,52.5,13.5,7\n";
        node.send("POST", TestNode.SPEED + "/readings" + options, body, "Content-Type", "text/csv")
            .refused(503, "behind");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "aggregate?from=now-10s",
        "grid?bbox=13,52,14,53&cols=2&rows=2&from=now-10s",
        "pieces?level=20&pieces=0_0&window=1m",
        "pieces?level=20&pieces=0_0&to=now",
        "readings?from=now-10s",
        "watch?window=10s"
      })
  void aQueryWhoseRoundShowsThatItsNowWasBehindIsRefused(String question) {
    try (var node = new TestNode()) {
      node.write("a,2027-01-05T08:00:00Z,52.5,13.5,7\n").ok();
      node.service.wasFrozen = true;
      node.get(TestNode.SPEED + "/" + question).refused(503, "behind");
      node.get(TestNode.SPEED + "/aggregate?from=2027-01-05T00:00:00Z").ok();
    }
  }
}
