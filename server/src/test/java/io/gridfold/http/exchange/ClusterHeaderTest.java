package io.gridfold.http.exchange;

import static io.gridfold.http.TestNode.HEADER;
import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.gridfold.http.TestNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterHeaderTest {
  private static final String NAME = "Gridfold-Cluster";
  private static final String ROW = "bus-4,2027-01-05T07:00:00Z,48.1,11.5,31\n";

  private static TestNode.Reply write(TestNode node, String cluster) {
    return node.send(
        "POST", SPEED + "/readings", HEADER + ROW, "Content-Type", "text/csv", NAME, cluster);
  }

  @Test
  void everyReplyOfAMemberNamesItsCluster() {
    try (var node = new TestNode()) {
      assertEquals(node.service.clusterId, node.write(ROW).header(NAME));
      for (String path :
          List.of("/healthz", "/", "/nowhere", SPEED + "/readings", SPEED + "/aggregate?bbox=1")) {
        assertEquals(node.service.clusterId, node.get(path).header(NAME), path);
      }
    }
  }

  @Test
  void aRequestForAnotherClusterChangesNothing() {
    try (var node = new TestNode()) {
      write(node, "0123456789abcdef").refused(400, "is in cluster " + node.service.clusterId);
      assertEquals(Map.of(), node.service.readings);

      write(node, node.service.clusterId).ok();
      node.send("DELETE", SPEED, "", NAME, node.service.clusterId, NAME, "0123456789abcdef")
          .refused(400, "0123456789abcdef");
      assertEquals(1, node.service.readings.get("speed").size());
    }
  }

  @Test
  void aNodeInNoClusterTakesNoRequestThatNamesOne() {
    try (var node = new TestNode()) {
      node.service.clusterId = null;
      TestNode.Reply reply = write(node, "0123456789abcdef");
      reply.refused(503, "joined none");
      assertNull(reply.header(NAME));
      assertEquals(Map.of(), node.service.readings);
    }
  }
}
