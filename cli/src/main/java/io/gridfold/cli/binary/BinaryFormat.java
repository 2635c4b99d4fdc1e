package io.gridfold.cli.binary;

import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Avro or Protobuf, with what says how its records are laid out. */
public final class BinaryFormat {
  /** Null if each record names its own schema. */
  private final @Nullable Shape shape;

  private final Function<WantedNames, Decoder> decoders;

  private BinaryFormat(@Nullable Shape shape, Function<WantedNames, Decoder> decoders) {
    this.shape = shape;
    this.decoders = decoders;
  }

  static BinaryFormat protobuf(Path descriptorFile, String message) throws IOException {
    var type = DescriptorSet.find(descriptorFile, message);
    return new BinaryFormat(new Shape.OfMessage(type), wanted -> new ProtobufDecoder(type, wanted));
  }

  /** Records with no prefix, which were all written with this schema. */
  static BinaryFormat avro(Path schemaFile) throws IOException {
    Schema schema;
    try {
      schema = AvroDecoder.parse(List.of(Files.readString(schemaFile)));
    } catch (BadInputException e) {
      throw new IOException(schemaFile + ": " + e.reason(), e);
    }
    return new BinaryFormat(
        new Shape.OfAvro(schema),
        wanted -> {
          var avro = new AvroDecoder(wanted);
          return (record, out) -> avro.write(schema, record, 0, out);
        });
  }

  /** Records that begin with the id of their schema. */
  static BinaryFormat avro(SchemaRegistry registry) {
    return new BinaryFormat(
        null,
        wanted -> {
          var avro = new AvroDecoder(wanted);
          SchemaRegistry.Lookup schemas = registry.lookup();
          Set<Schema> checked = Collections.newSetFromMap(new IdentityHashMap<>());
          return (record, out) -> {
            Schema schema = schemas.of(SchemaRegistry.id(record));
            // A value that a later schema has renamed must not be taken for 0.
            if (wanted.takesZeros() && !checked.contains(schema)) {
              wanted.requireIn(new Shape.OfAvro(schema));
              checked.add(schema);
            }
            avro.write(schema, record, SchemaRegistry.PREFIX_BYTES, out);
          };
        });
  }

  /** Throws {@link BadInputException} for options under which no record could be good. */
  public void check(InputOptions options) {
    options.requireSuit(InputFormat.JSON);
    if (shape != null) {
      new WantedNames(options).requireIn(shape);
    }
  }

  /** For records that are at hand now: it asks a registry only once for an id that it lacks. */
  public BinaryInput input(InputOptions options) {
    // Its JSON may begin as an export does, but is none.
    return new BinaryInput(decoders.apply(new WantedNames(options)), options.droppingTags());
  }
}
