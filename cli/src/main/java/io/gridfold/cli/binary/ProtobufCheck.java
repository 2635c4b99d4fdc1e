package io.gridfold.cli.binary;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that bytes are one message of a type, also in the fields that nobody reads. */
final class ProtobufCheck {
  private static final int TAG_TYPE_BITS = 3;

  private ProtobufCheck() {}

  /** Gives where the message starts, which is after any prefix of a schema registry. */
  static int check(byte[] record, Descriptor type, MessageLayout layout) throws IOException {
    var in = CodedInputStream.newInstance(record);
    // No field's tag is zero.
    if (record.length > 0 && record[0] == 0) {
      in.skipRawBytes(SchemaRegistry.PREFIX_BYTES);
      requireIndex(in, type);
    }
    int start = in.getTotalBytesRead();
    checkFields(in, layout, 1, 0);
    return start;
  }

  /** The prefix ends in the message's place in its file. An empty list stands for the first. */
  private static void requireIndex(CodedInputStream in, Descriptor type) throws IOException {
    var own = new ArrayList<Integer>();
    for (Descriptor at = type; at != null; at = at.getContainingType()) {
      own.addFirst(at.getIndex());
    }
    int count = in.readSInt32();
    if (count < 0 || count > Decoder.MOST_DEPTH) {
      throw new InvalidProtocolBufferException("its prefix has no message index");
    }
    var found = new ArrayList<Integer>(count == 0 ? List.of(0) : List.of());
    while (found.size() < count) {
      found.add(in.readSInt32());
    }
    if (!found.equals(own)) {
      throw new InvalidProtocolBufferException(
          "its prefix has the message index " + found + ", not " + own);
    }
  }

  /** Reads up to the limit, or in a group up to its end tag. Unknown groups have no layout. */
  private static void checkFields(
      CodedInputStream in, @Nullable MessageLayout layout, int depth, int endTag)
      throws IOException {
    Decoder.requireShallow(depth);
    var seen = new BitSet();
    for (int tag = in.readTag(); tag != endTag; tag = in.readTag()) {
      int wireType = WireFormat.getTagWireType(tag);
      int number = WireFormat.getTagFieldNumber(tag);
      if (tag == 0 || wireType == WireFormat.WIRETYPE_END_GROUP) {
        throw new InvalidProtocolBufferException("a group has only one of its ends");
      }
      MessageLayout.Slot slot = layout == null ? null : layout.find(number);
      if (slot != null && slot.isWanted && !slot.isRepeated) {
        requireFirst(slot, seen);
      }
      if (slot != null && wireType != slot.type.getWireType()) {
        checkPacked(in, slot, wireType);
      } else if (wireType == WireFormat.WIRETYPE_START_GROUP) {
        checkFields(in, slot == null ? null : slot.inner(), depth + 1, endTag(number));
      } else if (slot != null && slot.isMessage) {
        int outer = in.pushLimit(in.readRawVarint32());
        checkFields(in, slot.inner(), depth + 1, 0);
        in.popLimit(outer);
      } else {
        in.skipField(tag);
      }
    }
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
