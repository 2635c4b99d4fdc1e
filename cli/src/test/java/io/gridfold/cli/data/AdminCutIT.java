package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class AdminCutIT {
  @Test
  void aRequestThatDropsReadingsGets428AndIsShownWhatToSend(@TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.start(dir, 1)) {
      cluster.write(0, "speed", Samples.csv(0, 3));
      String shorter =
          shownFor(cluster, "-X PUT $URL/v1/datasets/speed/retention -d '{\"retention\":\"1d\"}'");
      Samples.assertHolds(3, cluster, 0, "speed");
      carryOut(cluster, shorter);
      Samples.assertHolds(0, cluster, 0, "speed");

      String deletion = shownFor(cluster, "-X DELETE $URL/v1/datasets/speed");
      carryOut(cluster, deletion);
      assertEquals(404, cluster.get(0, "/v1/datasets/speed/aggregate").statusCode());

      cluster.write(0, "speed", Samples.csv(0, 2));
      assertTrue(shell(cluster, deletion + " -sS").contains("\"outdated\""));
      Samples.assertHolds(2, cluster, 0, "speed");
    }
  }

  private static String shownFor(TestCluster cluster, String request) throws Exception {
    var lines =
        shell(cluster, "curl -sS -w '\\n%{http_code} %header{gridfold-admin-cut}' " + request)
            .lines()
            .toList();
    JsonNode error = JsonMapper.shared().readTree(lines.getFirst()).get("error");
    assertEquals("admin_cut_required", error.get("code").asString());
    String shown = error.get("message").asString().replaceFirst(".*send: ", "");
    long shownCut = Long.parseLong(shown.replaceFirst(".*Admin-Cut: (\\d+).*", "$1"));
    String[] statusAndCut = lines.getLast().split(" ", -1);
    assertEquals("428", statusAndCut[0]);
    // A cut may pass between the making of the message and of the header.
    assertTrue(shownCut <= Long.parseLong(statusAndCut[1]), lines::toString);
    return shown;
  }

  /** A busy machine may stall the node, whose 503 then asks for the request again. */
  private static void carryOut(TestCluster cluster, String request) throws Exception {
    Gridfold.await(
        "a node that has not just stood still",
        () -> {
          Gridfold.Result result = run(cluster, request + " --fail-with-body -sS");
          if (result.err().contains("error: 503") && result.out().contains("stood still")) {
            return false;
          }
          result.succeeded();
          return true;
        });
  }

  private static String shell(TestCluster cluster, String line) throws Exception {
    return run(cluster, line).succeeded();
  }

  private static Gridfold.Result run(TestCluster cluster, String line) throws Exception {
    var command = new ProcessBuilder("sh", "-c", line + " --noproxy '*'");
    command.environment().put("URL", cluster.url(0));
    return Gridfold.run(command, "");
  }
}
