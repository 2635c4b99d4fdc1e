package io.gridfold.reading;

import static io.gridfold.reading.ErasureRule.FINGERPRINT_BYTES;

import io.gridfold.env.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the readings that match any of some {@link ErasureRule}s. A row outside their bounds costs
 * a few comparisons, and one inside a CRC32C of its id and a binary search. Immutable.
 */
public final class ErasureFilter {
  public static final ErasureFilter NONE = new ErasureFilter(List.of());

  /** It holds nothing if there are no rules. */
  public final Box bounds;

  private final List<ErasureRule> rules;
  private final List<ErasureRule> ofAllSensors;

  /** For each sensor of each rule: its fingerprint, and the rule. */
  private final ByteBuffer fingerprints;

  private final List<ErasureRule> owners = new ArrayList<>();

  /** Sorted. Each has a fingerprint's CRC32C, and below that its number. */
  private final long[] index;

  public ErasureFilter(List<ErasureRule> rules) {
    this.rules = rules;
    ofAllSensors = rules.stream().filter(rule -> rule.sensorCount() == 0).toList();
    bounds =
        rules.stream().map(ErasureRule::bounds).reduce(Box::union).orElse(Box.ALL.during(0, 0));
    index = new long[rules.stream().mapToInt(ErasureRule::sensorCount).sum()];
    fingerprints = ByteBuffer.allocate(FINGERPRINT_BYTES * index.length);
    for (ErasureRule rule : rules) {
      fingerprints.put(rule.fingerprints());
      while (FINGERPRINT_BYTES * owners.size() < fingerprints.position()) {
        owners.add(rule);
      }
    }
    Arrays.setAll(index, at -> key(fingerprints.getInt(FINGERPRINT_BYTES * at)) | at);
    Arrays.sort(index);
  }

  private static long key(int crc32c) {
    return (long) crc32c << Integer.SIZE;
  }

  /** Whether some reading in a box may match. */
  public boolean overlaps(Box box) {
    return rules.stream().anyMatch(rule -> rule.overlaps(box));
  }

  /** Whether one may match whatever its sensor is. */
  public boolean overlapsForAllSensors(Box box) {
    return ofAllSensors.stream().anyMatch(rule -> rule.overlaps(box));
  }

  /** Whether every reading in a box is sure to match. */
  public boolean covers(Box box) {
    return ofAllSensors.stream().anyMatch(rule -> rule.covers(box));
  }

  /** A range that holds the values of all matches. */
  public Selection values() {
    return new Selection(
        List.of(),
        rules.stream().mapToLong(ErasureRule::minE6).min().orElse(0),
        rules.stream().mapToLong(ErasureRule::maxE6).max().orElse(0));
  }

  /** The rules that name a sensor. */
  public List<ErasureRule> naming(byte[] id, int from, int length) {
    long key = key(Checksums.crc32c(id, from, length));
    int found = Arrays.binarySearch(index, key);
    int at = found < 0 ? -found - 1 : found;
    if (at == index.length || index[at] >> Integer.SIZE != key >> Integer.SIZE) {
      return List.of();
    }
    var sought = ByteBuffer.wrap(ErasureRule.fingerprint(id, from, length));
    var named = new ArrayList<ErasureRule>(1);
    for (; at < index.length && index[at] >> Integer.SIZE == key >> Integer.SIZE; at++) {
      int number = (int) index[at];
      if (fingerprints.slice(FINGERPRINT_BYTES * number, FINGERPRINT_BYTES).equals(sought)) {
        named.add(owners.get(number));
      }
    }
    return named;
  }

  /** Whether a reading matches, given the rules {@link #naming} its sensor. */
  public boolean matches(
      List<ErasureRule> named, long timeMillis, int lonE7, int latE7, long valueE6) {
    return anyTakes(named, timeMillis, lonE7, latE7, valueE6)
        || anyTakes(ofAllSensors, timeMillis, lonE7, latE7, valueE6);
  }

  private static boolean anyTakes(
      List<ErasureRule> some, long timeMillis, int lonE7, int latE7, long valueE6) {
    for (int at = 0; at < some.size(); at++) {
      if (some.get(at).takes(timeMillis, lonE7, latE7, valueE6)) {
        return true;
      }
    }
    return false;
  }

  /** The numbers of the rows that match. */
  public BitSet matching(Rows rows) {
    var found = new BitSet(0);
    for (int row = 0; !rules.isEmpty() && row < rows.size(); row++) {
      long time = rows.timeMillis()[row];
      int lon = rows.lonE7()[row];
      int lat = rows.latE7()[row];
      if (bounds.contains(lon, lat, time)) {
        var named = naming(rows.sensorBytes(), rows.sensorOffsets()[row], rows.sensorLength(row));
        found.set(row, matches(named, time, lon, lat, rows.valueE6()[row]));
      }
    }
    return found;
  }

  /** The rows that do not match. They are not copied if that is all of them. */
  public Rows others(Rows rows) {
    return without(rows, matching(rows));
  }

  /** The same, given those that match. */
  public static Rows without(Rows rows, BitSet matching) {
    return matching.isEmpty()
        ? rows
        : StoredRows.of(rows, 0).keep(row -> !matching.get(row)).rows();
  }
}
