package io.gridfold.http.exchange;

import static io.gridfold.http.TestNode.HEADER;
import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.api.Changes;
import io.gridfold.api.Sending;
import io.gridfold.http.TestNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AdminCutHeaderTest {
  private static final String NAME = "Gridfold-Admin-Cut";

  private static TestNode.Reply write(TestNode node, String seen) {
    String csv = HEADER + "bus-4,2027-01-05T07:00:00Z,48.1,11.5,31\n";
    return node.send("POST", SPEED + "/readings", csv, "Content-Type", "text/csv", NAME, seen);
  }

  @Test
  void anOutdatedChangeGets409AndTheCutToSendItAgainWith() {
    try (var node = new TestNode()) {
      node.service.adminCut = 41;
      assertEquals("41", node.get("/healthz").header(NAME));
      TestNode.Reply refused = write(node, "40");
      refused.refused(409, "has run since");
      write(node, "soon").refused(400, NAME);
      assertEquals(Map.of(), node.service.readings);

      write(node, refused.header(NAME)).ok();
      node.send("DELETE", SPEED, "", NAME, "40").refused(409, "has run since");
      assertEquals(1, node.service.readings.get("speed").size());
    }
  }

  @Test
  void aRequestCountsAsSentAtItsConnectionsLastReply() throws IOException {
    String csv = HEADER + "bus-4,2027-01-05T07:00:00Z,48.1,11.5,31\n";
    try (var node = new TestNode();
        var kept = node.connect()) {
      node.service.adminCut = 41;
      kept.get("/healthz").reply();
      node.service.adminCut = 42;
      for (long expected : List.of(41L, 42L)) {
        kept.post("Content-Length: " + csv.length()).send(csv).reply().ok();
        assertEquals(
            new Sending(Changes.ANY_ADMIN_CUT, expected, Changes.ANY_ADMIN_CUT),
            node.service.lastSending);
      }
      node.send("DELETE", SPEED, "", NAME, "42", "Gridfold-Meant-At", "40").ok();
      assertEquals(40, node.service.lastSending.meantAtCut());
    }
  }
}
