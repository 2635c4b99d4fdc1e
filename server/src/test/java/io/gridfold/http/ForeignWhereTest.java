package io.gridfold.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.reading.Tags;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ForeignWhereTest {
  @AutoClose private final TestNode node = new TestNode();

  @Test
  void aPlaceNameIsNoFilterInADatasetWithNoTags() {
    node.service.create("speed").join();
    assertEquals(200, ask("Mitte, Berlin").status());
    ask("class:truck").refused(400, "declared none");
    ask("class=truck").refused(400, "does not look like");
    node.service.declare("speed", Tags.parse("class:truck")).join();
    ask("truck").refused(400, "does not look like");
  }

  private TestNode.Reply ask(String where) {
    String feature =
        """
        {"type": "Feature", "properties": {"radius": 15, "where": "%s"},
         "geometry": {"type": "Point", "coordinates": [13.4, 52.5]}}
        """
            .formatted(where);
    return node.send(
        "POST", "/v1/datasets/speed/aggregate", feature, "Content-Type", "application/geo+json");
  }
}
