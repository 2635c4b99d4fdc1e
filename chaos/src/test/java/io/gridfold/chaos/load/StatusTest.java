package io.gridfold.chaos.load;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class StatusTest {
  private static final String BODY =
      """
      {"fresh": true,
       "nodes": [{"name": "a", "health": "up", "ledger": "leader"},
                 {"name": "b", "health": "up", "ledger": "member"},
                 {"name": "c", "health": "up", "ledger": "member"},
                 {"name": "d", "health": "up", "ledger": "none"}],
       "tiles": [{"replicas": ["a", "b", "c", "d"], "healthy": ["a", "b", "c"]}]}
      """;

  @Test
  void aFourthReplicaMustBeHealthyToo() {
    var status = new Status(JsonMapper.shared().readTree(BODY));
    assertTrue(status.isWhole(List.of("a", "b", "c")));
    assertFalse(status.isWhole(List.of("a", "b", "c", "d")));
  }
}
