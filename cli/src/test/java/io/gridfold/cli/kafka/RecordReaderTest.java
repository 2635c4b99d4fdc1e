package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.cli.binary.Origin;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecordReaderTest {
  private static final long NOW_MILLIS = 1_700_000_000_000L;
  private static final String BROKEN =
      """
      {"type":"FeatureCollection","features":[{"type":"Feature","geometry":{"type":"Point",
      "coordinates":[2,1]},"properties":{"sensor":"s","time":1600000000000,"value":1}},{"a":NaN}]
      """;

  @Test
  void aFaultDoesNotHideACrsThatFollowsIt() {
    assertEquals(1, read(BROKEN + "}").rows().size());
    Parsed foreign = read(BROKEN + ",\"crs\":{\"properties\":{\"name\":\"EPSG:4301\"}}}");
    assertEquals(0, foreign.rows().size());
    assertEquals(1, foreign.rejected());
  }

  private static Parsed read(String value) {
    return new RecordReader(InputOptions.of(Map.of("on_error", "skip")), null)
        .read(value.getBytes(UTF_8), new Origin("cars", NOW_MILLIS), NOW_MILLIS);
  }
}
