package io.gridfold.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class TableExportTest {
  /** Releases before 0.4.1 printed every sensor as it is. */
  @ParameterizedTest
  @ValueSource(strings = {"\"Alpha\"", "\"a\\nb\"", "\"a\\u0041\"", "\"", "\"a\" b", "car \"7\""})
  void aSensorWithQuotesComesBackFromOldTablesAndNew(String sensor) throws IOException {
    assertEquals(sensor, sensorOf(sensor));
    assertEquals(sensor, sensorOf(TableExport.cell(sensor)));
  }

  private static String sensorOf(String cell) throws IOException {
    byte[] row = (cell + "  2024-03-05T08:00:00.000Z  52.5  13.4  1\n").getBytes(UTF_8);
    try (var table = new TableExport(new BufferedInputStream(new ByteArrayInputStream(row)))) {
      return JsonMapper.shared().readTree(table.readAllBytes()).get("sensor").asString();
    }
  }
}
