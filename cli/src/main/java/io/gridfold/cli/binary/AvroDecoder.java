package io.gridfold.cli.binary;

import static io.gridfold.input.text.BadInputException.printable;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Times;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.UUID;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Walks an Avro record by its writer's schema. Avro's own readers make room for whatever a record
 * claims, and nest as deep as it likes. One thread uses it.
 */
final class AvroDecoder {
  /** Nulls and empty records take no bytes, so a short record may hold this many more values. */
  private static final int FREE_VALUES = 10_000;

  private static final long DAY_MILLIS = 86_400_000;

  private final WantedNames wanted;
  private final IdentityHashMap<Schema, boolean[]> wantedFields = new IdentityHashMap<>();
  private BinaryDecoder in = DecoderFactory.get().binaryDecoder(new byte[0], null);
  private long itemsLeft;
  private long valuesLeft;

  AvroDecoder(WantedNames wanted) {
    this.wanted = wanted;
  }

  /** The last of some schemas, each of which may name those before it. */
  static Schema parse(List<String> texts) {
    // Writers in other languages allow names and defaults that Java's would not, and neither is
    // used.
    var parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    try {
      texts.subList(0, texts.size() - 1).forEach(parser::parse);
      return parser.parse(texts.getLast().replaceFirst("^\ufeff", ""));
    } catch (RuntimeException e) {
      throw new BadInputException(
          "this is no schema of Avro: " + printable(String.valueOf(e.getMessage()), 200));
    }
  }

  /** See {@link Decoder#write}. */
  void write(Schema schema, byte[] bytes, int from, JsonGenerator out) {
    in = DecoderFactory.get().binaryDecoder(bytes, from, bytes.length - from, in);
    itemsLeft = (long) bytes.length + FREE_VALUES;
    valuesLeft = (long) bytes.length * Decoder.MOST_DEPTH + FREE_VALUES;
    try {
      walk(schema, 0, out);
      if (bytesLeft() > 0) {
        throw undecodable(bytesLeft() + " of its bytes are left over");
      }
    } catch (EOFException _) {
      throw undecodable("it ends early");
    } catch (IOException | AvroRuntimeException | UnsupportedOperationException e) {
      throw undecodable(printable(String.valueOf(e.getMessage()), 160));
    }
  }

  /** Only checks the value if there is nowhere to write it. */
  private void walk(Schema declared, int depth, @Nullable JsonGenerator out) throws IOException {
    Schema schema = branch(declared);
    switch (schema.getType()) {
      case RECORD -> walkRecord(schema, depth + 1, out);
      case ARRAY -> walkArray(schema.getElementType(), depth + 1, out);
      case MAP -> walkMap(schema.getValueType(), depth + 1, out);
      case NULL -> {
        if (out != null) {
          out.writeNull();
        }
      }
      case STRING, BYTES, FIXED -> {
        int length = length(schema);
        if (out == null) {
          in.skipFixed(length);
        } else {
          Scalars.write(ofBytes(schema, take(length)), out);
        }
      }
      default -> {
        Object value = plain(schema);
        if (out != null) {
          Scalars.write(value instanceof Long whole ? ofWhole(schema, whole) : value, out);
        }
      }
    }
  }

  private Schema branch(Schema schema) throws IOException {
    if (--valuesLeft < 0) {
      throw claimsTooMuch();
    }
    return schema.isUnion() ? choose(schema.getTypes(), in.readIndex(), "a union") : schema;
  }

  private void walkRecord(Schema schema, int depth, @Nullable JsonGenerator out)
      throws IOException {
    Decoder.requireShallow(depth);
    List<Schema.Field> fields = schema.getFields();
    if (out == null) {
      for (Schema.Field field : fields) {
        walk(field.schema(), depth, null);
      }
      return;
    }
    boolean[] isWanted = wantedFields.computeIfAbsent(schema, this::wantedOf);
    out.writeStartObject();
    for (Schema.Field field : fields) {
      walkMember(field.name(), isWanted[field.pos()], field.schema(), depth, out);
    }
    out.writeEndObject();
  }

  private boolean[] wantedOf(Schema schema) {
    var isWanted = new boolean[schema.getFields().size()];
    schema.getFields().forEach(field -> isWanted[field.pos()] = wanted.has(field.name()));
    return isWanted;
  }

  private void walkMember(
      String name, boolean isWanted, Schema declared, int depth, JsonGenerator out)
      throws IOException {
    if (isWanted) {
      walk(declared, depth, out.writeName(name));
      return;
    }
    Schema schema = branch(declared);
    switch (schema.getType()) {
      case ENUM -> Scalars.writeUnread(name, plain(schema).toString(), out);
      case STRING -> {
        int length = length(schema);
        if (length <= Scalars.SHORT_BYTES) {
          Scalars.writeUnread(name, text(take(length)), out);
        } else {
          in.skipFixed(length);
        }
      }
      default -> walk(schema, depth, null);
    }
  }

  private void walkArray(Schema element, int depth, @Nullable JsonGenerator out)
      throws IOException {
    Decoder.requireShallow(depth);
    if (out != null) {
      out.writeStartArray();
    }
    for (long count = in.readArrayStart(); count > 0; count = in.arrayNext()) {
      claim(count);
      for (long at = 0; at < count; at++) {
        walk(element, depth, out);
      }
    }
    if (out != null) {
      out.writeEndArray();
    }
  }

  private void walkMap(Schema value, int depth, @Nullable JsonGenerator out) throws IOException {
    Decoder.requireShallow(depth);
    if (out != null) {
      out.writeStartObject();
    }
    for (long count = in.readMapStart(); count > 0; count = in.mapNext()) {
      claim(count);
      for (long at = 0; at < count; at++) {
        String key = text(take(fitting(in.readLong())));
        if (out == null) {
          walk(value, depth, null);
        } else {
          walkMember(key, wanted.has(key), value, depth, out);
        }
      }
    }
    if (out != null) {
      out.writeEndObject();
    }
  }

  private void claim(long items) {
    itemsLeft -= items;
    if (itemsLeft < 0) {
      throw claimsTooMuch();
    }
  }

  private Object plain(Schema schema) throws IOException {
    return switch (schema.getType()) {
      case INT -> (long) in.readInt();
      case LONG -> in.readLong();
      case FLOAT -> in.readFloat();
      case DOUBLE -> in.readDouble();
      case ENUM -> choose(schema.getEnumSymbols(), in.readEnum(), "an enum");
      case BOOLEAN -> choose(List.of(false, true), take(1)[0], "a boolean");
      default -> throw new IllegalStateException(schema.getType().toString());
    };
  }

  private static Object ofWhole(Schema schema, long value) {
    return switch (schema.getLogicalType() instanceof LogicalType type ? type.getName() : "") {
      case "timestamp-millis" -> Times.format(value);
      case "timestamp-micros" -> Times.format(Math.floorDiv(value, 1_000));
      case "timestamp-nanos" -> Times.format(Math.floorDiv(value, 1_000_000));
      case "local-timestamp-millis" -> local(value);
      case "local-timestamp-micros" -> local(Math.floorDiv(value, 1_000));
      case "local-timestamp-nanos" -> local(Math.floorDiv(value, 1_000_000));
      case "date" -> LocalDate.ofEpochDay(value);
      case "time-millis" -> clock(value);
      case "time-micros" -> clock(Math.floorDiv(value, 1_000));
      default -> value;
    };
  }

  private static String local(long millis) {
    String utc = Times.format(millis);
    return utc.substring(0, utc.length() - "Z".length());
  }

  private static String clock(long millis) {
    return millis < 0 || millis >= DAY_MILLIS
        ? "no time of day"
        : local(millis).substring("1970-01-01T".length());
  }

  private static Object ofBytes(Schema schema, byte[] bytes) {
    boolean fits = bytes.length > 0 && bytes.length <= Scalars.MOST_DECIMAL_BYTES;
    return switch (schema.getLogicalType()) {
      case LogicalTypes.Decimal decimal when fits ->
          new BigDecimal(new BigInteger(bytes), decimal.getScale());
      case LogicalTypes.BigDecimal _ when fits -> bigDecimal(bytes);
      case LogicalTypes.Decimal _, LogicalTypes.BigDecimal _ -> "a decimal out of range";
      case LogicalTypes.Uuid _ when schema.getType() == Schema.Type.FIXED -> {
        var halves = ByteBuffer.wrap(bytes);
        yield new UUID(halves.getLong(), halves.getLong());
      }
      case null, default -> text(bytes);
    };
  }

  /** Its bytes hold the digits and then the scale. */
  private static Object bigDecimal(byte[] bytes) {
    var parts = DecoderFactory.get().binaryDecoder(bytes, null);
    try {
      long length = parts.readLong();
      if (length < 1 || length > bytes.length) {
        throw claimsTooMuch();
      }
      var digits = new byte[(int) length];
      parts.readFixed(digits);
      return new BigDecimal(new BigInteger(digits), parts.readInt());
    } catch (IOException _) {
      throw undecodable("a decimal ends early");
    }
  }

  /** What is not UTF-8 becomes U+FFFD, which no field of a reading takes. */
  private static String text(byte[] bytes) {
    return new String(bytes, UTF_8);
  }

  private int length(Schema schema) throws IOException {
    return fitting(schema.getType() == Schema.Type.FIXED ? schema.getFixedSize() : in.readLong());
  }

  private int fitting(long length) throws IOException {
    if (length < 0 || length > bytesLeft()) {
      throw claimsTooMuch();
    }
    return (int) length;
  }

  private byte[] take(int length) throws IOException {
    var bytes = new byte[length];
    in.readFixed(bytes);
    return bytes;
  }

  private int bytesLeft() throws IOException {
    return in.inputStream().available();
  }

  private static <T> T choose(List<T> choices, int index, String what) {
    if (index < 0 || index >= choices.size()) {
      throw undecodable(what + " has no choice " + index);
    }
    return choices.get(index);
  }

  private static BadInputException claimsTooMuch() {
    return undecodable("it claims more than its bytes can hold");
  }

  private static BadInputException undecodable(String cause) {
    return new BadInputException("the record is not Avro of its schema: " + cause);
  }
}
