package io.gridfold.cli.kafka;

import io.gridfold.input.BadInputException;
import io.gridfold.input.Input;
import io.gridfold.input.InputFormat;
import io.gridfold.input.InputOptions;
import io.gridfold.input.Parsed;
import io.gridfold.reading.Rows;
import java.nio.ByteBuffer;
import java.util.List;

/** Reads one Kafka record's value: what a file may hold, or one JSON object. Immutable. */
record RecordReader(InputOptions options) {
  /** A record that cannot be read at all counts as one bad row. */
  Parsed read(byte[] value, long nowMillis) {
    try {
      InputFormat format = InputFormat.ofContent(value, options);
      if (format == InputFormat.NDJSON && !firstLineEndsAnObject(value)) {
        var array =
            ByteBuffer.allocate(value.length + 2).put((byte) '[').put(value).put((byte) ']');
        return Input.parse(InputFormat.JSON, options, array.array(), nowMillis);
      }
      return Input.parse(format, options, value, nowMillis);
    } catch (BadInputException e) {
      return new Parsed(Rows.NONE, 1, List.of(new Parsed.BadRow(e.line(), e.reason())));
    }
  }

  /** If not, the record is one object printed over several lines. */
  private static boolean firstLineEndsAnObject(byte[] value) {
    byte last = 0;
    for (int at = 0; at < value.length; at++) {
      if (last != 0 && (value[at] == '\n' || value[at] == '\r')) {
        break;
      }
      last = value[at] > ' ' ? value[at] : last;
    }
    return last == '}';
  }
}
