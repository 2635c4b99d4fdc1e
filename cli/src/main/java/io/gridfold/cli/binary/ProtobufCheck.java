package io.gridfold.cli.binary;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Checks that bytes are one message of a type, also in the fields that nobody reads. */
final class ProtobufCheck {
  private static final int TAG_TYPE_BITS = 3;

  private ProtobufCheck() {}

  /** Gives where the message starts, which is after any prefix of a schema registry. */
  static int check(byte[] record, MessageLayout layout, Place whole) throws IOException {
    var in = CodedInputStream.newInstance(record);
    if (MessageIndexes.hasPrefix(record)) {
      var _ = MessageIndexes.read(in);
    }
    int start = in.getTotalBytesRead();
    checkFields(in, layout, whole, 1, 0);
    return start;
  }

  /**
   * Reads up to the limit, or in a group up to its end tag. Unknown groups have no layout.
   *
   * @param place null if any of its fields may be read
   */
  private static void checkFields(
      CodedInputStream in,
      @Nullable MessageLayout layout,
      @Nullable Place place,
      int depth,
      int endTag)
      throws IOException {
    Decoder.requireShallow(depth);
    var seen = new BitSet();
    Place[] places = layout == null || place == null ? null : layout.placesIn(place);
    for (int tag = in.readTag(); tag != endTag; tag = in.readTag()) {
      int wireType = WireFormat.getTagWireType(tag);
      int number = WireFormat.getTagFieldNumber(tag);
      if (tag == 0 || wireType == WireFormat.WIRETYPE_END_GROUP) {
        throw new InvalidProtocolBufferException("a group has only one of its ends");
      }
      MessageLayout.Slot slot = layout == null ? null : layout.find(number);
      Place own = slot == null || places == null ? place : places[slot.index];
      if (slot != null && !slot.isRepeated && (own == null || own.isRead)) {
        requireFirst(slot, seen);
      }
      if (slot != null && wireType != slot.type.getWireType()) {
        checkPacked(in, slot, wireType);
      } else if (wireType == WireFormat.WIRETYPE_START_GROUP) {
        checkFields(
            in, slot == null ? null : slot.inner(), inside(slot, own), depth + 1, endTag(number));
      } else if (slot != null && slot.isMessage) {
        int outer = in.pushLimit(in.readRawVarint32());
        checkFields(in, slot.inner(), inside(slot, own), depth + 1, 0);
        in.popLimit(outer);
      } else {
        in.skipField(tag);
      }
    }
  }

  /** That of a field's messages. It knows neither an element's number nor an entry's key. */
  private static @Nullable Place inside(MessageLayout.@Nullable Slot slot, @Nullable Place own) {
    if (slot == null || own == null || !own.isRead || (!slot.isRepeated && own.fields == 0)) {
      return own;
    }
    return slot.isRepeated ? own.eachElement : null;
  }

  /** Protobuf's own readers merge messages that were joined, into a reading that never was. */
  private static void requireFirst(MessageLayout.Slot slot, BitSet seen) throws IOException {
    if (seen.get(slot.index)) {
      throw new InvalidProtocolBufferException(
          "its field "
              + slot.field.getFullName()
              + " comes twice, as in messages that were joined");
    }
    seen.set(slot.index);
  }

  /** Protobuf's own readers pass over a field of another type, so a plain number would be 0. */
  private static void checkPacked(CodedInputStream in, MessageLayout.Slot slot, int wireType)
      throws IOException {
    if (!slot.isPackable || wireType != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
      throw new InvalidProtocolBufferException(
          "its field " + slot.field.getFullName() + " was written with another type");
    }
    int outer = in.pushLimit(in.readRawVarint32());
    while (!in.isAtEnd()) {
      in.skipField(tag(slot));
    }
    in.popLimit(outer);
  }

  /** That of one value which is not packed. */
  private static int tag(MessageLayout.Slot slot) {
    return slot.field.getNumber() << TAG_TYPE_BITS | slot.type.getWireType();
  }

  private static int endTag(int number) {
    return number << TAG_TYPE_BITS | WireFormat.WIRETYPE_END_GROUP;
  }
}
