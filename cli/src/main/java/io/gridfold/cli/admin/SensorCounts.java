package io.gridfold.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvReader;
import io.gridfold.cli.data.Progress;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How many of a query's readings some sensors have.
 *
 * @param byId has only those with any. Null if the cluster cannot count them now
 */
record SensorCounts(@Nullable Map<String, Long> byId) {
  private static final int TOO_LARGE = 413;
  private static final int MOST_EXPORTS = 100;

  /** The ids go in a request's body, which no proxy logs, unless only exports can count them. */
  static SensorCounts of(Gridfold client, Query readings, List<String> ids) throws IOException {
    var byId = new HashMap<String, Long>();
    try {
      try {
        client
            .sensors(readings.ofSensors(ids))
            .sensors()
            .forEach(row -> byId.put(row.sensor(), row.count()));
      } catch (GridfoldException e) {
        if (e.status() != TOO_LARGE || ids.size() > MOST_EXPORTS) {
          throw e;
        }
        for (String id : ids) {
          byId.put(id, exportedRows(client, readings.ofSensors(id)));
        }
        byId.values().removeIf(rows -> rows == 0);
      }
      return new SensorCounts(byId);
    } catch (GridfoldException e) {
      if (!e.isTransient() && e.status() != TOO_LARGE) {
        throw e;
      }
      Progress.say("cannot count the readings: " + e.getMessage());
      return new SensorCounts(null);
    }
  }

  private static long exportedRows(Gridfold client, Query readings) throws IOException {
    try (var csv =
        CsvReader.builder().ofCsvRecord(new InputStreamReader(client.export(readings), UTF_8))) {
      return csv.stream().count() - 1;
    }
  }

  boolean has(String id) {
    return byId != null && byId.containsKey(id);
  }

  boolean lacks(String id) {
    return byId != null && !byId.containsKey(id);
  }

  String inWords(int sensors) {
    return byId == null
        ? "the readings of " + Progress.count(sensors, "sensor")
        : Progress.count(byId.values().stream().mapToLong(Long::longValue).sum(), "reading");
  }
}
