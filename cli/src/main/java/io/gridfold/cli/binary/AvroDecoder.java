package io.gridfold.cli.binary;

import static io.gridfold.input.text.BadInputException.printable;

import io.gridfold.cli.binary.Shape.Choice;
import io.gridfold.input.text.BadInputException;
import java.io.EOFException;
import java.io.IOException;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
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
final class AvroDecoder implements Decoder {
  /** Nulls and empty records take no bytes, so a short record may hold this many more values. */
  private static final int FREE_VALUES = 10_000;

  /** A record's field where it stands, under the name or the alias by which it is read. */
  private record Member(String name, Place place, Schema schema) {}

  private final Place whole;
  private final BiFunction<byte[], Origin, Shape.OfAvro> schemas;
  private final int from;
  private final AvroBranches branches = new AvroBranches();
  private final IdentityHashMap<Place, IdentityHashMap<Schema, List<Member>>> members =
      new IdentityHashMap<>();
  private BinaryDecoder in = DecoderFactory.get().binaryDecoder(new byte[0], null);
  private long itemsLeft;
  private long valuesLeft;
  private List<Part> parts = List.of();

  /** Says of each row in turn whether it is written. Null if all are. */
  private @Nullable Iterator<Boolean> wantedRows;

  /** Takes what finds a record's schema, and how many of its bytes come before its values. */
  AvroDecoder(Place whole, BiFunction<byte[], Origin, Shape.OfAvro> schemas, int from) {
    this.whole = whole;
    this.schemas = schemas;
    this.from = from;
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

  @Override
  public Shape write(byte[] record, Origin origin, JsonGenerator out) {
    Shape.OfAvro shape = schemas.apply(record, origin);
    write(shape.schema(), record, null, out);
    List<Set<Choice>> rows = List.copyOf(branches.ofRows());
    Set<Choice> first = rows.isEmpty() ? Set.of() : rows.getFirst();
    parts =
        Collections.frequency(rows, first) == rows.size()
            ? List.of()
            : rows.stream()
                .distinct()
                .map(kind ->
                    new Part(
                        branches.shape(shape, kind),
                        to ->
                            write(
                                shape.schema(),
                                record,
                                rows.stream().map(kind::equals).iterator(),
                                to)))
                .toList();
    return branches.shape(shape, parts.isEmpty() ? first : Set.of());
  }

  @Override
  public List<Part> parts() {
    return parts;
  }

  private void write(
      Schema schema, byte[] bytes, @Nullable Iterator<Boolean> rows, JsonGenerator out) {
    wantedRows = rows;
    branches.beginRecord();
    in = DecoderFactory.get().binaryDecoder(bytes, from, bytes.length - from, in);
    itemsLeft = (long) bytes.length + FREE_VALUES;
    valuesLeft = (long) bytes.length * Decoder.MOST_DEPTH + FREE_VALUES;
    try {
      walk(schema, whole, 0, out);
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
  private void walk(Schema declared, Place place, int depth, @Nullable JsonGenerator out)
      throws IOException {
    Schema schema = branch(declared);
    if (out != null && declared.isUnion() && place.isRead && place.fields == 0) {
      branches.take(place, declared, schema);
    }
    switch (schema.getType()) {
      case RECORD -> walkRecord(schema, place, depth + 1, out);
      case ARRAY -> walkArray(schema.getElementType(), place, depth + 1, out);
      case MAP -> walkMap(schema.getValueType(), place, depth + 1, out);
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
          Scalars.write(AvroScalars.ofBytes(schema, take(length)), place, out);
        }
      }
      default -> {
        Object value = plain(schema);
        if (out != null) {
          Scalars.write(
              value instanceof Long number ? AvroScalars.ofWhole(schema, number, place) : value,
              place,
              out);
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

  private void walkRecord(Schema schema, Place place, int depth, @Nullable JsonGenerator out)
      throws IOException {
    Decoder.requireShallow(depth);
    if (out == null) {
      for (Schema.Field field : schema.getFields()) {
        walk(field.schema(), place, depth, null);
      }
    } else if (AvroScalars.isDecimal(schema)) {
      int scale = in.readInt();
      byte[] digits = take(fitting(in.readLong()));
      Scalars.write(Scalars.decimal(digits, 0, digits.length, scale), place, out);
    } else {
      out.writeStartObject();
      for (Member member : membersOf(schema, place)) {
        walkMember(member.name, member.place, member.schema, depth, out);
      }
      out.writeEndObject();
    }
  }

  private List<Member> membersOf(Schema record, Place place) {
    var known = members.computeIfAbsent(place, _ -> new IdentityHashMap<>());
    if (known.get(record) instanceof List<Member> found) {
      return found;
    }
    List<Member> all =
        record.getFields().stream()
            .map(field -> {
              String name =
                  Stream.concat(
                          Stream.of(field.name()),
                          field.aliases().stream().filter(alias -> isFree(alias, record, place)))
                      .filter(one -> place.inside(one).isRead)
                      .findFirst()
                      .orElse(field.name());
              return new Member(name, place.inside(name), field.schema());
            })
            .toList();
    known.put(record, all);
    return all;
  }

  /** An alias counts only for what no field of the record holds by its own name. */
  private static boolean isFree(String alias, Schema record, Place place) {
    return record.getFields().stream()
        .map(Schema.Field::name)
        .noneMatch(own ->
            own.equalsIgnoreCase(alias) || place.inside(own).competesWith(place.inside(alias)));
  }

  private void walkMember(String name, Place place, Schema declared, int depth, JsonGenerator out)
      throws IOException {
    if (place.isRead) {
      walk(declared, place, depth, out.writeName(name));
      return;
    }
    Schema schema = branch(declared);
    switch (schema.getType()) {
      case ENUM -> Scalars.writeUnread(name, plain(schema).toString(), out);
      case STRING -> {
        int length = length(schema);
        if (length <= Scalars.SHORT_BYTES) {
          Scalars.writeUnread(name, AvroScalars.text(take(length)), out);
        } else {
          in.skipFixed(length);
        }
      }
      default -> walk(schema, place, depth, null);
    }
  }

  private void walkArray(Schema element, Place place, int depth, @Nullable JsonGenerator out)
      throws IOException {
    Decoder.requireShallow(depth);
    if (out != null) {
      out.writeStartArray();
    }
    long index = 0;
    for (long count = in.readArrayStart(); count > 0; count = in.arrayNext()) {
      claim(count);
      for (long at = 0; at < count; at++) {
        if (out != null && place.eachElement instanceof Place row) {
          branches.beginRow();
          walk(element, row, depth, wantedRows == null || wantedRows.next() ? out : null);
          branches.endRow();
        } else {
          walk(element, out == null ? place : place.element(index++), depth, out);
        }
      }
    }
    if (out != null) {
      out.writeEndArray();
    }
  }

  private void walkMap(Schema value, Place place, int depth, @Nullable JsonGenerator out)
      throws IOException {
    Decoder.requireShallow(depth);
    if (out != null) {
      out.writeStartObject();
    }
    for (long count = in.readMapStart(); count > 0; count = in.mapNext()) {
      claim(count);
      for (long at = 0; at < count; at++) {
        String key = AvroScalars.text(take(fitting(in.readLong())));
        if (out == null) {
          walk(value, place, depth, null);
        } else {
          walkMember(key, place.inside(key), value, depth, out);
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

  static BadInputException claimsTooMuch() {
    return undecodable("it claims more than its bytes can hold");
  }

  static BadInputException undecodable(String cause) {
    return new BadInputException("the record is not Avro of its schema: " + cause);
  }
}
