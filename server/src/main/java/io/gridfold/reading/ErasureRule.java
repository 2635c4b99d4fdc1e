package io.gridfold.reading;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.Checksums;
import io.gridfold.region.Digest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/**
 * Which readings an erasure is about. It holds no sensor's id, since it is stored in files that
 * must not. Someone who can guess an id can confirm it, as with any list that stops resends.
 *
 * @param boxes one, or two across the antimeridian
 * @param minE6 the least value that matches
 * @param maxE6 the greatest
 * @param sensors the sorted {@link #fingerprint}s in Base64, or empty for every sensor
 */
public record ErasureRule(
    @JsonProperty("boxes") List<Box> boxes,
    @JsonProperty("minE6") long minE6,
    @JsonProperty("maxE6") long maxE6,
    @JsonProperty("sensors") String sensors) {
  static final int FINGERPRINT_BYTES = 16;

  private static final Pattern TEXT =
      Pattern.compile("(-?\\d{1,19},){8}((-?\\d{1,19},){6})?[A-Za-z0-9+/]*+");

  /** Reads what {@link #text} gave, or throws {@link IllegalArgumentException}. */
  public static ErasureRule parse(String text) {
    if (!TEXT.matcher(text).matches()) {
      throw new IllegalArgumentException("this is no erasure's rule");
    }
    String[] words = text.split(",", -1);
    var boxes = new ArrayList<Box>();
    for (int at = 2; at < words.length - 1; at += 6) {
      boxes.add(
          new Box(
              Integer.parseInt(words[at]),
              Integer.parseInt(words[at + 1]),
              Integer.parseInt(words[at + 2]),
              Integer.parseInt(words[at + 3]),
              Long.parseLong(words[at + 4]),
              Long.parseLong(words[at + 5])));
    }
    var rule =
        new ErasureRule(
            List.copyOf(boxes),
            Long.parseLong(words[0]),
            Long.parseLong(words[1]),
            words[words.length - 1]);
    if (rule.fingerprints().length != FINGERPRINT_BYTES * rule.sensorCount()
        || !boxes.stream()
            .allMatch(box -> Box.ALL.contains(box) && box.fromMillis() < box.untilMillis())) {
      throw new IllegalArgumentException("this is no erasure's rule");
    }
    return rule;
  }

  /** As backups hold it: the values, each box's six numbers and the sensors, between commas. */
  public String text() {
    var words = new StringJoiner(",").add(minE6 + "," + maxE6);
    for (Box box : boxes) {
      words.add(box.lonFromE7() + "," + box.lonUntilE7() + "," + box.latFromE7());
      words.add(box.latUntilE7() + "," + box.fromMillis() + "," + box.untilMillis());
    }
    return words.add(sensors).toString();
  }

  /** With no ids it takes every sensor. */
  public static ErasureRule of(List<Box> boxes, long minE6, long maxE6, Collection<String> ids) {
    var all = ByteBuffer.allocate(FINGERPRINT_BYTES * ids.size());
    ids.stream()
        .distinct()
        .map(id -> id.getBytes(UTF_8))
        .map(id -> fingerprint(id, 0, id.length))
        .sorted(Arrays::compare)
        .forEach(all::put);
    String text =
        Base64.getEncoder()
            .withoutPadding()
            .encodeToString(Arrays.copyOf(all.array(), all.position()));
    return new ErasureRule(List.copyOf(boxes), minE6, maxE6, text);
  }

  /** An id's CRC32C, by which most others are passed over, and then 96 bits of a SHA-256. */
  static byte[] fingerprint(byte[] id, int from, int length) {
    long[] words = new long[length];
    Arrays.setAll(words, at -> id[from + at]);
    Digest digest = Digest.of(words);
    return ByteBuffer.allocate(FINGERPRINT_BYTES)
        .putInt(Checksums.crc32c(id, from, length))
        .putLong(digest.high())
        .putInt((int) digest.low())
        .array();
  }

  byte[] fingerprints() {
    return Base64.getDecoder().decode(sensors);
  }

  /** 0 if it takes every sensor. */
  public int sensorCount() {
    return sensors.length() * 3 / 4 / FINGERPRINT_BYTES;
  }

  /** A box around its own. */
  public Box bounds() {
    return boxes.stream().reduce(Box::union).orElseThrow();
  }

  public boolean overlaps(Box box) {
    return boxes.stream().anyMatch(box::overlaps);
  }

  /** Whether it matches every reading in a box. */
  boolean covers(Box box) {
    return sensors.isEmpty()
        && minE6 == Long.MIN_VALUE
        && maxE6 == Long.MAX_VALUE
        && boxes.stream().anyMatch(own -> own.contains(box));
  }

  /** Whether it matches a reading of one of its sensors. */
  boolean takes(long timeMillis, int lonE7, int latE7, long valueE6) {
    for (Box box : boxes) {
      if (box.contains(lonE7, latE7, timeMillis)) {
        return valueE6 >= minE6 && valueE6 <= maxE6;
      }
    }
    return false;
  }
}
