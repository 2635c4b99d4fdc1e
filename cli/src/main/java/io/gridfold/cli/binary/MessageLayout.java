package io.gridfold.cli.binary;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.WireFormat;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a walk needs to know of one type of message, worked out once. One thread uses it. */
final class MessageLayout {
  /** How a message is spelt. */
  enum Kind {
    OBJECT,
    TIMESTAMP,
    /** As its only field. */
    WRAPPER,
    /** That of the schema registry's serializers: digits, precision and scale. */
    DECIMAL;

    static Kind of(Descriptor type) {
      return switch (type.getFullName()) {
        case "google.protobuf.Timestamp" -> TIMESTAMP;
        case "google.type.Decimal" -> WRAPPER;
        case "confluent.type.Decimal" -> DECIMAL;
        default ->
            type.getFile().getName().equals("google/protobuf/wrappers.proto") ? WRAPPER : OBJECT;
      };
    }
  }

  /** One field. A descriptor takes a while to answer each of these. */
  final class Slot {
    final FieldDescriptor field;
    final int index;
    final String name;
    final WireFormat.FieldType type;
    final boolean isRepeated;
    final boolean isPackable;
    final boolean isMessage;

    /** Whether its absence stands for 0, or for the like of its type. */
    final boolean isPlain;

    /** The fields that it replaces, being of one {@code oneof}. */
    final int[] rivals;

    private @Nullable MessageLayout inner;

    private Slot(FieldDescriptor field) {
      this.field = field;
      index = field.getIndex();
      name = field.getName();
      type = field.getLiteType();
      isRepeated = field.isRepeated();
      isPackable = field.isPackable();
      isMessage = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
      isPlain = !isRepeated && !field.hasPresence();
      rivals =
          field.getRealContainingOneof() instanceof OneofDescriptor oneof
              ? oneof.getFields().stream()
                  .mapToInt(FieldDescriptor::getIndex)
                  .filter(other -> other != index)
                  .toArray()
              : new int[0];
    }

    /** That of its messages. */
    MessageLayout inner() {
      if (inner == null) {
        inner = of(field.getMessageType(), known);
      }
      return inner;
    }
  }

  final Kind kind;
  final List<Slot> slots = new ArrayList<>();

  private final @Nullable Slot[] byLowNumber = new @Nullable Slot[64];
  private final IdentityHashMap<Place, Place[]> places = new IdentityHashMap<>();
  private final Descriptor type;
  private final Map<Descriptor, MessageLayout> known;

  private MessageLayout(Descriptor type, Map<Descriptor, MessageLayout> known) {
    this.type = type;
    this.known = known;
    kind = Kind.of(type);
    type.getFields().forEach(field -> slots.add(new Slot(field)));
    slots.stream()
        .filter(slot -> slot.field.getNumber() < byLowNumber.length)
        .forEach(slot -> byLowNumber[slot.field.getNumber()] = slot);
  }

  static MessageLayout of(Descriptor type, Map<Descriptor, MessageLayout> known) {
    return known.computeIfAbsent(type, _ -> new MessageLayout(type, known));
  }

  /** Those of its fields, by their indexes, in a message that stands at some place. */
  Place[] placesIn(Place place) {
    return places.computeIfAbsent(
        place, at -> slots.stream().map(slot -> at.inside(slot.name)).toArray(Place[]::new));
  }

  /** Null for a field that a later version of the message has added. */
  @Nullable Slot find(int number) {
    if (number < byLowNumber.length) {
      return byLowNumber[number];
    }
    return type.findFieldByNumber(number) instanceof FieldDescriptor field
        ? slots.get(field.getIndex())
        : null;
  }
}
