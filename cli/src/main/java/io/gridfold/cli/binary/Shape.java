package io.gridfold.cli.binary;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/** What a schema lets a value hold, once it is spelt as JSON. */
interface Shape {
  /** Begins the path of each place within a row. */
  String ROW = "[]";

  Shape SCALAR = new Shape() {};

  Shape ANYTHING =
      new Shape() {
        @Override
        public Stream<Shape> elements() {
          return Stream.of(this);
        }

        @Override
        public boolean hasAnyKey() {
          return true;
        }
      };

  /** The members that it has, if it is a record. */
  default Stream<Map.Entry<String, Shape>> members() {
    return Stream.empty();
  }

  /** Its elements, if it is an array. */
  default Stream<Shape> elements() {
    return Stream.empty();
  }

  /** The same for one that a path names by its number. */
  default Stream<Shape> element(String number) {
    return elements();
  }

  /** Whether it is a map, whose keys only the records know. */
  default boolean hasAnyKey() {
    return false;
  }

  /**
   * The branch that a value of a union has. Two places may have the same union.
   *
   * @param path the keys that lead to it, each after a dot
   */
  record Choice(String path, Schema branch) {}

  /**
   * A union has what its chosen branches have, or all if none is chosen. A field goes by its
   * aliases too.
   */
  record OfAvro(Schema schema, String path, Set<Choice> choices) implements Shape {
    OfAvro(Schema schema) {
      this(schema, "", Set.of());
    }

    @Override
    public Stream<Map.Entry<String, Shape>> members() {
      return branches(Schema.Type.RECORD)
          .filter(record -> !AvroScalars.isDecimal(record))
          .flatMap(record -> record.getFields().stream())
          .flatMap(field ->
              Stream.concat(Stream.of(field.name()), field.aliases().stream())
                  .map(name ->
                      Map.entry(name, new OfAvro(field.schema(), path + "." + name, choices))));
    }

    @Override
    public Stream<Shape> elements() {
      return elementsAt(ROW);
    }

    @Override
    public Stream<Shape> element(String number) {
      return elementsAt(path + "." + number);
    }

    private Stream<Shape> elementsAt(String place) {
      return branches(Schema.Type.ARRAY)
          .map(array -> new OfAvro(array.getElementType(), place, choices));
    }

    @Override
    public boolean hasAnyKey() {
      return branches(Schema.Type.MAP).findAny().isPresent();
    }

    private Stream<Schema> branches(Schema.Type type) {
      List<Schema> all = schema.isUnion() ? schema.getTypes() : List.of(schema);
      List<Schema> chosen =
          all.stream().filter(one -> choices.contains(new Choice(path, one))).toList();
      return (chosen.isEmpty() ? all : chosen).stream().filter(branch -> branch.getType() == type);
    }
  }

  record OfMessage(Descriptor type) implements Shape {
    @Override
    public Stream<Map.Entry<String, Shape>> members() {
      return type.getFields().stream()
          .map(field ->
              Map.entry(field.getName(), field.isRepeated() ? new OfRepeated(field) : one(field)));
    }

    private static Shape one(FieldDescriptor field) {
      return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
              && MessageLayout.Kind.of(field.getMessageType()) == MessageLayout.Kind.OBJECT
          ? new OfMessage(field.getMessageType())
          : SCALAR;
    }
  }

  record OfRepeated(FieldDescriptor field) implements Shape {
    @Override
    public Stream<Shape> elements() {
      return field.isMapField() ? Stream.empty() : Stream.of(OfMessage.one(field));
    }

    @Override
    public boolean hasAnyKey() {
      return field.isMapField();
    }
  }
}
