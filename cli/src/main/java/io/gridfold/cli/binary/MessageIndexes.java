package io.gridfold.cli.binary;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The place of one type of message in each schema of a registry. A record's prefix names its type
 * only by that place, and a later schema may have moved it. Immutable.
 */
final class MessageIndexes {
  private final String name;
  private final List<Integer> usual = new ArrayList<>();
  private final Map<Integer, List<Integer>> bySchema;

  /** In any schema that is not listed, it is expected where its descriptor has it. */
  MessageIndexes(Descriptor type, Map<Integer, List<Integer>> bySchema) {
    this.bySchema = bySchema;
    name = type.getFullName();
    for (Descriptor at = type; at != null; at = at.getContainingType()) {
      usual.addFirst(at.getIndex());
    }
  }

  /** No field's tag is zero. */
  static boolean hasPrefix(byte[] record) {
    return record.length > 0 && record[0] == 0;
  }

  /** Reads a prefix, and gives its index. An empty list stands for the first message. */
  static List<Integer> read(CodedInputStream in) throws IOException {
    in.skipRawBytes(SchemaRegistry.PREFIX_BYTES);
    int count = in.readSInt32();
    if (count < 0 || count > Decoder.MOST_DEPTH) {
      throw new InvalidProtocolBufferException("its prefix has no message index");
    }
    var found = new ArrayList<Integer>(count == 0 ? List.of(0) : List.of());
    while (found.size() < count) {
      found.add(in.readSInt32());
    }
    return found;
  }

  /** See {@link Decoder#doubt}. It throws for a record that is surely of another type. */
  @Nullable String doubt(byte[] record) throws IOException {
    if (!hasPrefix(record)) {
      return null;
    }
    List<Integer> found = read(CodedInputStream.newInstance(record));
    int id = ByteBuffer.wrap(record).getInt(1);
    List<Integer> expected = bySchema.getOrDefault(id, usual);
    if (found.equals(expected)) {
      return null;
    }
    String fault = "its prefix has the message index " + found + ", not " + expected;
    if (bySchema.containsKey(id)) {
      throw new InvalidProtocolBufferException(fault);
    }
    return "%s. Say where schema %d has %s: give --schema-index %d=%s if it has moved there, or %d=%s if this is another message"
        .formatted(fault, id, name, id, dotted(found), id, dotted(usual));
  }

  private static String dotted(List<Integer> index) {
    return index.stream().map(String::valueOf).collect(Collectors.joining("."));
  }
}
