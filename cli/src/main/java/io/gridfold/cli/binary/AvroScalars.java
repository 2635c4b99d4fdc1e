package io.gridfold.cli.binary;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.input.row.Field;
import io.gridfold.input.text.Times;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.DecoderFactory;

/** What Avro's numbers and bytes mean, by their logical types and by those of Debezium. */
final class AvroScalars {
  /** Debezium names its types in {@code connect.name}. Its timestamps count a local clock. */
  private static final Map<String, String> OF_DEBEZIUM =
      Map.of(
          "io.debezium.time.Timestamp", "local-timestamp-millis",
          "io.debezium.time.MicroTimestamp", "local-timestamp-micros",
          "io.debezium.time.NanoTimestamp", "local-timestamp-nanos",
          "io.debezium.time.Date", "date",
          "io.debezium.time.Time", "time-millis",
          "io.debezium.time.MicroTime", "time-micros",
          "io.debezium.time.NanoTime", "time-nanos");

  private static final List<Schema.Type> SCALE_AND_DIGITS =
      List.of(Schema.Type.INT, Schema.Type.BYTES);

  private AvroScalars() {}

  /** Whether a record is one number, as Debezium writes a {@code numeric} with no fixed scale. */
  static boolean isDecimal(Schema record) {
    return record.getFullName().equals("io.debezium.data.VariableScaleDecimal")
        && record.getFields().stream()
            .map(field -> field.schema().getType())
            .toList()
            .equals(SCALE_AND_DIGITS);
  }

  static Object ofWhole(Schema schema, long value, Place place) {
    return switch (typeOf(schema, place)) {
      case "timestamp-millis" -> Times.format(value);
      case "timestamp-micros" -> Times.format(Math.floorDiv(value, 1_000));
      case "timestamp-nanos" -> Times.format(Math.floorDiv(value, 1_000_000));
      case "local-timestamp-millis" -> local(value);
      case "local-timestamp-micros" -> local(Math.floorDiv(value, 1_000));
      case "local-timestamp-nanos" -> local(Math.floorDiv(value, 1_000_000));
      case "date" -> value == (int) value ? LocalDate.ofEpochDay(value) : "no date";
      case "time-millis" -> clock(value);
      case "time-micros" -> clock(Math.floorDiv(value, 1_000));
      case "time-nanos" -> clock(Math.floorDiv(value, 1_000_000));
      default -> value;
    };
  }

  private static String typeOf(Schema schema, Place place) {
    if (schema.getLogicalType() instanceof LogicalType type) {
      return type.getName();
    }
    return place.holds(Field.TIME) && schema.getProp("connect.name") instanceof String name
        ? OF_DEBEZIUM.getOrDefault(name, "")
        : "";
  }

  private static String local(long millis) {
    String utc = Times.format(millis);
    return utc.substring(0, utc.length() - "Z".length());
  }

  private static String clock(long millis) {
    return millis < 0 || millis >= Times.DAY_MILLIS
        ? "no time of day"
        : local(millis).substring("1970-01-01T".length());
  }

  static Object ofBytes(Schema schema, byte[] bytes) {
    return switch (schema.getLogicalType()) {
      case LogicalTypes.Decimal decimal ->
          Scalars.decimal(bytes, 0, bytes.length, decimal.getScale());
      case LogicalTypes.BigDecimal _ -> bigDecimal(bytes);
      case LogicalTypes.Uuid _ when schema.getType() == Schema.Type.FIXED -> {
        var halves = ByteBuffer.wrap(bytes);
        yield new UUID(halves.getLong(), halves.getLong());
      }
      case null, default ->
          // The library drops a decimal's type if its precision is wrong, but the digits are sound.
          schema.getType() != Schema.Type.STRING && "decimal".equals(schema.getProp("logicalType"))
              ? looseDecimal(schema, bytes)
              : text(bytes);
    };
  }

  private static Object looseDecimal(Schema schema, byte[] bytes) {
    return schema.getObjectProp("scale", 0) instanceof Integer scale
        ? Scalars.decimal(bytes, 0, bytes.length, scale)
        : "a decimal with no scale";
  }

  /** Its bytes hold the digits and then the scale. */
  private static Object bigDecimal(byte[] bytes) {
    var parts = DecoderFactory.get().binaryDecoder(bytes, null);
    try {
      long length = parts.readLong();
      if (length < 1 || length > bytes.length) {
        throw AvroDecoder.claimsTooMuch();
      }
      var digits = new byte[(int) length];
      parts.readFixed(digits);
      return Scalars.decimal(digits, 0, digits.length, parts.readInt());
    } catch (IOException _) {
      throw AvroDecoder.undecodable("a decimal ends early");
    }
  }

  /** What is not UTF-8 becomes U+FFFD, which no field of a reading takes. */
  static String text(byte[] bytes) {
    return new String(bytes, UTF_8);
  }
}
