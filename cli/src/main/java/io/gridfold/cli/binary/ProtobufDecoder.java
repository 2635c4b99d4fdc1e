package io.gridfold.cli.binary;

import static io.gridfold.input.text.BadInputException.printable;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.WireFormat;
import io.gridfold.cli.binary.MessageLayout.Slot;
import io.gridfold.input.row.Field;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Times;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Walks a Protobuf message where it lies. A {@code DynamicMessage} would take many times its size,
 * and cannot tell a plain 0 that is on the wire from one that is not. It writes nothing of a
 * message that cannot be decoded. One thread uses it.
 */
final class ProtobufDecoder implements Decoder {
  /** From the year 1 to 9999, as a Timestamp's own rules have it. */
  private static final long MOST_SECONDS = 253_402_300_799L;

  private static final int COORDINATES = Field.LAT.bit() | Field.LON.bit();

  /** The bytes of a value, without its tag or length. */
  private record Span(byte[] bytes, int from, int until) {
    private static final Span EMPTY = new Span(new byte[0], 0, 0);
    private static final Span ZERO = new Span(new byte[Long.BYTES], 0, Long.BYTES);

    CodedInputStream open() {
      return CodedInputStream.newInstance(bytes, from, length());
    }

    int length() {
      return until - from;
    }
  }

  /**
   * What a message has of a field.
   *
   * @param rest the message from that field's first value on
   */
  private record Found(Span last, Span rest) {}

  private interface Visitor {
    void visit(Slot slot, int tagAt, Span value) throws IOException;
  }

  private interface Values {
    void accept(Span value) throws IOException;
  }

  private final Shape.OfMessage shape;
  private final MessageIndexes indexes;
  private final Place whole;
  private final MessageLayout outermost;

  /** The mask of the row's fields so far that are plain numbers, and not on the wire. */
  private int unsent;

  ProtobufDecoder(Shape.OfMessage shape, MessageIndexes indexes, Place whole) {
    this.shape = shape;
    this.indexes = indexes;
    this.whole = whole;
    outermost = MessageLayout.of(shape.type(), new HashMap<>());
  }

  @Override
  public Shape write(byte[] record, Origin origin, JsonGenerator out) {
    try {
      int start = ProtobufCheck.check(record, outermost, whole);
      writeMessage(outermost, whole, new Span(record, start, record.length), out);
      return shape;
    } catch (IOException e) {
      throw undecodable(e);
    }
  }

  @Override
  public @Nullable String doubt(byte[] record) {
    try {
      return indexes.doubt(record);
    } catch (IOException e) {
      throw undecodable(e);
    }
  }

  private BadInputException undecodable(IOException fault) {
    // The library's first sentence is the cause.
    String cause = String.valueOf(fault.getMessage()).replaceFirst("\\.(\\s.*)?$", "");
    return new BadInputException(
        "this is not one " + shape.type().getFullName() + " of Protobuf: " + printable(cause, 160));
  }

  private void writeMessage(MessageLayout layout, Place place, Span message, JsonGenerator out)
      throws IOException {
    @Nullable Found[] found = find(layout, message);
    switch (layout.kind) {
      case OBJECT -> writeObject(layout, place, found, out);
      case WRAPPER -> Scalars.write(held(layout, found, 0), place, out);
      case TIMESTAMP ->
          out.writeString(instant((Long) held(layout, found, 0), (Long) held(layout, found, 1)));
      case DECIMAL -> Scalars.write(decimal(found[0], (Long) held(layout, found, 2)), place, out);
    }
  }

  private void writeObject(
      MessageLayout layout, Place place, @Nullable Found[] found, JsonGenerator out)
      throws IOException {
    int unsentAround = unsent;
    unsent = place.isRow ? 0 : unsent;
    Place[] places = layout.placesIn(place);
    out.writeStartObject();
    for (Slot slot : layout.slots) {
      Found field = found[slot.index];
      Place own = places[slot.index];
      if (field == null && slot.isPlain && completesNoPosition(own)) {
        out.writeStringProperty(
            slot.name, "unset, as is " + (own.holds(Field.LAT) ? "lon" : "lat"));
      } else if (own.isRead) {
        writeField(layout, slot, own, field, out.writeName(slot.name));
      } else if ((slot.type == WireFormat.FieldType.STRING
              || slot.type == WireFormat.FieldType.ENUM)
          && !slot.isRepeated
          && (field == null ? slot.isPlain : field.last.length() <= Scalars.SHORT_BYTES)) {
        Scalars.writeUnread(slot.name, held(layout, found, slot.index).toString(), out);
      }
    }
    out.writeEndObject();
    unsent = place.isRow ? unsentAround : unsent;
  }

  /**
   * Takes a plain number that is not on the wire. One coordinate may be 0 that way, but not both.
   */
  private boolean completesNoPosition(Place place) {
    unsent |= place.fields;
    return (place.fields & COORDINATES) != 0 && (unsent & COORDINATES) == COORDINATES;
  }

  private void writeField(
      MessageLayout layout, Slot slot, Place place, @Nullable Found field, JsonGenerator out)
      throws IOException {
    if (slot.isRepeated && slot.field.isMapField()) {
      out.writeStartObject();
      eachValue(layout, slot, field, entry -> writeEntry(slot.inner(), place, entry, out));
      out.writeEndObject();
    } else if (slot.isRepeated) {
      out.writeStartArray();
      eachValue(layout, slot, field, value -> writeElements(slot, place, value, out));
      out.writeEndArray();
    } else if (field == null && !slot.isPlain) {
      out.writeNull();
    } else if (field == null || !slot.isMessage) {
      Scalars.write(scalar(slot, field == null ? zero(slot) : field.last), place, out);
    } else {
      writeMessage(slot.inner(), place, field.last, out);
    }
  }

  private void writeEntry(MessageLayout entry, Place map, Span bytes, JsonGenerator out)
      throws IOException {
    @Nullable Found[] found = find(entry, bytes);
    String key = held(entry, found, 0).toString();
    Slot value = entry.slots.get(1);
    Place place = map.inside(key);
    if (place.isRead) {
      writeField(entry, value, place, found[1], out.writeName(key));
    } else if (value.type == WireFormat.FieldType.STRING) {
      Scalars.writeUnread(key, held(entry, found, 1).toString(), out);
    }
  }

  /** A value that may be packed is a run of them, if only of one. */
  private void writeElements(Slot slot, Place array, Span value, JsonGenerator out)
      throws IOException {
    if (slot.isMessage) {
      writeMessage(slot.inner(), nextIn(array, out), value, out);
    } else if (slot.isPackable) {
      for (CodedInputStream in = value.open(); !in.isAtEnd(); ) {
        Scalars.write(number(slot, in), nextIn(array, out), out);
      }
    } else {
      Scalars.write(scalar(slot, value), nextIn(array, out), out);
    }
  }

  private static Place nextIn(Place array, JsonGenerator out) {
    return array.element(out.streamWriteContext().getEntryCount());
  }

  private static @Nullable Found[] find(MessageLayout layout, Span message) throws IOException {
    @Nullable Found[] found = new @Nullable Found[layout.slots.size()];
    scan(
        layout,
        message,
        (slot, tagAt, value) -> {
          for (int rival : slot.rivals) {
            found[rival] = null;
          }
          Found before = found[slot.index];
          found[slot.index] =
              before == null
                  ? new Found(value, new Span(message.bytes, tagAt, message.until))
                  : new Found(value, before.rest);
        });
    return found;
  }

  private static void eachValue(MessageLayout layout, Slot slot, @Nullable Found field, Values each)
      throws IOException {
    scan(
        layout,
        field == null ? Span.EMPTY : field.rest,
        (met, _, value) -> {
          if (met.index == slot.index) {
            each.accept(value);
          }
        });
  }

  /** Visits the values of a checked message's known fields, in the order of the wire. */
  private static void scan(MessageLayout layout, Span message, Visitor visitor) throws IOException {
    CodedInputStream in = message.open();
    while (!in.isAtEnd()) {
      int tagAt = message.from + in.getTotalBytesRead();
      int tag = in.readTag();
      int number = WireFormat.getTagFieldNumber(tag);
      int wireType = WireFormat.getTagWireType(tag);
      int from = message.from + in.getTotalBytesRead();
      if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        int length = in.readRawVarint32();
        from = message.from + in.getTotalBytesRead();
        in.skipRawBytes(length);
      } else {
        in.skipField(tag);
      }
      int until = message.from + in.getTotalBytesRead();
      if (wireType == WireFormat.WIRETYPE_START_GROUP) {
        until -= CodedOutputStream.computeTagSize(number);
      }
      if (layout.find(number) instanceof Slot slot) {
        visitor.visit(slot, tagAt, new Span(message.bytes, from, until));
      }
    }
  }

  /** A scalar field's last value, or else its zero. */
  private static Object held(MessageLayout layout, @Nullable Found[] found, int index)
      throws IOException {
    Slot slot = layout.slots.get(index);
    return scalar(slot, found[index] instanceof Found field ? field.last : zero(slot));
  }

  private static Span zero(Slot slot) {
    return isText(slot) ? Span.EMPTY : Span.ZERO;
  }

  private static boolean isText(Slot slot) {
    return slot.type.getWireType() == WireFormat.WIRETYPE_LENGTH_DELIMITED;
  }

  /** What is not UTF-8 becomes U+FFFD, which no field of a reading takes. */
  private static Object scalar(Slot slot, Span value) throws IOException {
    return isText(slot)
        ? new String(value.bytes, value.from, value.length(), UTF_8)
        : number(slot, value.open());
  }

  private static Object number(Slot slot, CodedInputStream in) throws IOException {
    return switch (slot.type) {
      case DOUBLE -> in.readDouble();
      case FLOAT -> in.readFloat();
      case INT32 -> (long) in.readInt32();
      case SINT32 -> (long) in.readSInt32();
      case SFIXED32 -> (long) in.readSFixed32();
      case UINT32 -> Integer.toUnsignedLong(in.readUInt32());
      case FIXED32 -> Integer.toUnsignedLong(in.readFixed32());
      case INT64 -> in.readInt64();
      case SINT64 -> in.readSInt64();
      case SFIXED64 -> in.readSFixed64();
      case UINT64 -> unsigned(in.readUInt64());
      case FIXED64 -> unsigned(in.readFixed64());
      case BOOL -> in.readBool();
      case ENUM -> {
        int number = in.readEnum();
        yield slot.field.getEnumType().findValueByNumber(number) instanceof EnumValueDescriptor one
            ? one.getName()
            : (Object) (long) number;
      }
      case STRING, BYTES, MESSAGE, GROUP -> throw new IllegalStateException(slot.name);
    };
  }

  private static Object unsigned(long bits) {
    return bits < 0 ? new BigDecimal(Long.toUnsignedString(bits)) : (Object) bits;
  }

  private static String instant(long seconds, long nanos) {
    return seconds > MOST_SECONDS || seconds < -MOST_SECONDS || nanos < 0 || nanos > 999_999_999
        ? "a Timestamp out of range"
        : Times.format(seconds * 1000 + nanos / 1_000_000);
  }

  private static Object decimal(@Nullable Found digits, long scale) {
    Span span = digits == null ? Span.EMPTY : digits.last;
    return Scalars.decimal(span.bytes, span.from, span.length(), (int) scale);
  }
}
