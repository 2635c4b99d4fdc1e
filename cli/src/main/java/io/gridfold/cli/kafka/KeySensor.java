package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.SensorText;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.math.BigInteger;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Gives a record's readings its key as their sensor. One thread uses it. */
final class KeySensor {
  /** With so many more binary keys than others, the others are text only by chance. */
  private static final int MOST_BINARY = 10;

  private static final String ADVICE =
      "If the keys are whole numbers of 4 or 8 bytes, give --integer-keys";

  private final boolean areIntegers;

  /** By how many the latest binary keys outnumber the others. */
  private long binary;

  KeySensor(boolean areIntegers) {
    this.areIntegers = areIntegers;
  }

  /** Looks at records before any is stored, and fails if their topic's keys are no text. */
  void requireText(List<ConsumerRecord<byte[], byte[]>> records) {
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (!areIntegers && record.key() != null) {
        binary = Math.max(0, binary + (isText(record.key()) ? -1 : 1));
      }
    }
    if (binary >= MOST_BINARY) {
      throw new IllegalStateException(
          "stopped without committing, since most records' keys are no text. "
              + ADVICE
              + ". Otherwise name the sensor with --sensor, or give --keep-going if the records are"
              + " at fault");
    }
  }

  /** A record with no reading needs no key. */
  Parsed give(byte @Nullable [] key, Parsed read) {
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

  private byte[] checked(byte @Nullable [] key) {
    if (key == null || key.length == 0) {
      throw new BadInputException("the record has no key to take its sensor from");
    }
    if (areIntegers) {
      if (key.length != Integer.BYTES && key.length != Long.BYTES) {
        throw new BadInputException("the record's key is no whole number of 4 or 8 bytes");
      }
      return new BigInteger(key).toString().getBytes(UTF_8);
    }
    if (!isText(key)) {
      throw new BadInputException("the record's key is no text in UTF-8. " + ADVICE);
    }
    char[] text = new String(key, UTF_8).toCharArray();
    var _ = SensorText.encode(text, 0, text.length, new byte[Rows.MAX_SENSOR_BYTES]);
    return key;
  }

  /** A registry's prefix, and most binary numbers, have a control character that no text has. */
  private static boolean isText(byte[] key) {
    return new String(key, UTF_8)
        .chars()
        .noneMatch(c -> (Character.isISOControl(c) && "\t\r\n".indexOf(c) < 0) || c == 0xfffd);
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
