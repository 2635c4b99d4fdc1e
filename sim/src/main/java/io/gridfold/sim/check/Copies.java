package io.gridfold.sim.check;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Which machines have synced each batch, found by looking for its marker's sensor in the bytes that
 * each sync makes durable. It relies on chunks holding sensors as text. The world owns it.
 */
public final class Copies {
  private final Map<String, Set<String>> machinesBySensor = new HashMap<>();

  public void seeSynced(String machine, byte[] bytes) {
    var text = new String(bytes, StandardCharsets.ISO_8859_1);
    int at = text.indexOf(Markers.SENSOR_PREFIX);
    while (at >= 0 && at + Markers.SENSOR_LENGTH <= text.length()) {
      String sensor = text.substring(at, at + Markers.SENSOR_LENGTH);
      machinesBySensor.computeIfAbsent(sensor, _ -> new TreeSet<>()).add(machine);
      at = text.indexOf(Markers.SENSOR_PREFIX, at + 1);
    }
  }

  /** Checks a batch that has just been acknowledged. */
  public void check(Batch batch, int needed) {
    Set<String> machines = machinesBySensor.getOrDefault(batch.marker.sensor(), Set.of());
    if (machines.size() < needed) {
      throw Invariant.P1_SYNCED_TWICE.broken(batch + " is synced only on " + machines);
    }
  }
}
