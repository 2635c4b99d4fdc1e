package io.gridfold.http.query;

import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.gridfold.api.Service;
import io.gridfold.http.TestNode;
import io.gridfold.reading.Box;
import java.util.List;
import org.junit.jupiter.api.Test;

class HomesHeaderTest {
  private static final String NAME = "Gridfold-Homes";

  @Test
  void onlyAQueryThatAsksIsToldWhereItsBoxIsHeld() {
    try (var node = new TestNode()) {
      node.write("bus-4,2027-01-05T07:00:00Z,48.1,11.5,31\n").ok();
      String path = SPEED + "/aggregate?bbox=11,48,12,49";
      assertEquals("a", node.send("GET", path, "", NAME, "1").header(NAME));

      var place = new Box(-5, 115_000_001, 480_000_000, 900_000_001, 0, Box.FOREVER);
      node.service.homes = List.of(new Service.Home(place, List.of("b", "c")));
      assertEquals(
          "a; -0.0000005,48,11.5,90 b c", node.send("GET", path, "", NAME, "1").header(NAME));
      assertNull(node.get(path).header(NAME));
    }
  }
}
