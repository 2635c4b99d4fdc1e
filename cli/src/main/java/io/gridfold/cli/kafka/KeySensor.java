package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.SensorText;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import org.jspecify.annotations.Nullable;

/** Gives a record's readings its key as their sensor. */
final class KeySensor {
  private KeySensor() {}

  /** A record with no reading needs no key. */
  static Parsed give(byte @Nullable [] key, Parsed read) {
    if (read.readings() == 0) {
      return read;
    }
    try {
      byte[] sensor = checked(key);
      return read.with(read.shares().stream().map(share -> give(sensor, share)).toList());
    } catch (BadInputException e) {
      return Parsed.bad(
          read.shares().size(),
          read.rejected() + read.goodRows(),
          new Parsed.BadRow(1, e.reason()));
    }
  }

  private static byte[] checked(byte @Nullable [] key) {
    if (key == null || key.length == 0) {
      throw new BadInputException("the record has no key to take its sensor from");
    }
    // So begins a key that a schema registry's serializer wrote, and most binary numbers.
    if (key[0] == 0) {
      throw new BadInputException("the record's key begins with a zero byte, so it is no text");
    }
    char[] text = new String(key, UTF_8).toCharArray();
    var _ = SensorText.encode(text, 0, text.length, new byte[Rows.MAX_SENSOR_BYTES]);
    return key;
  }

  private static Parsed.Share give(byte[] sensor, Parsed.Share share) {
    Rows rows = share.rows();
    var named = new RowsBuilder(rows.size());
    for (int row = 0; row < rows.size(); row++) {
      named.add(
          sensor,
          0,
          sensor.length,
          rows.timeMillis()[row],
          rows.latE7()[row],
          rows.lonE7()[row],
          rows.valueE6()[row]);
      named.tagLast(rows.tag(row));
    }
    return new Parsed.Share(named.build(), share.missing(), share.zeros(), share.quantity());
  }
}
