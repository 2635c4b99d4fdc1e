package io.gridfold.cli.binary;

import io.gridfold.cli.text.TextFile;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Avro or Protobuf, with what says how its records are laid out. */
public final class BinaryFormat {
  /** Null if each record names its own schema. */
  private final @Nullable Shape shape;

  private final Function<Place, Decoder> decoders;

  private BinaryFormat(@Nullable Shape shape, Function<Place, Decoder> decoders) {
    this.shape = shape;
    this.decoders = decoders;
  }

  static BinaryFormat protobuf(Path descriptorFile, String message) throws IOException {
    return protobuf(descriptorFile, message, Map.of());
  }

  /** Takes the message's index in some of a registry's schemas, by their ids. */
  static BinaryFormat protobuf(
      Path descriptorFile, String message, Map<Integer, List<Integer>> indexes) throws IOException {
    var shape = new Shape.OfMessage(DescriptorSet.find(descriptorFile, message));
    var places = new MessageIndexes(shape.type(), indexes);
    return new BinaryFormat(shape, whole -> new ProtobufDecoder(shape, places, whole));
  }

  /** Records with no prefix, which were all written with this schema. */
  static BinaryFormat avro(Path schemaFile) throws IOException {
    Shape.OfAvro shape;
    try {
      shape = new Shape.OfAvro(AvroDecoder.parse(List.of(TextFile.read(schemaFile))));
    } catch (BadInputException e) {
      throw new IOException(schemaFile + ": " + e.reason(), e);
    }
    return new BinaryFormat(shape, whole -> new AvroDecoder(whole, (_, _) -> shape, 0));
  }

  /** Records that begin with the id of their schema. */
  static BinaryFormat avro(SchemaRegistry registry) {
    return new BinaryFormat(
        null,
        whole -> {
          SchemaRegistry.Lookup schemas = registry.lookup();
          return new AvroDecoder(
              whole,
              (record, origin) -> schemas.of(SchemaRegistry.id(record), origin),
              SchemaRegistry.PREFIX_BYTES);
        });
  }

  /** Throws {@link BadInputException} for options under which no record could be good. */
  public void check(InputOptions options) {
    options.requireSuit(InputFormat.JSON);
    if (shape != null) {
      new WantedNames(options).requireIn(shape);
    }
  }

  /** For records that are at hand now. */
  public BinaryInput input(InputOptions options) {
    return input(options, Set.of());
  }

  /** The same, given the datasets whose value a record's schema may lack. */
  public BinaryInput input(InputOptions options, Set<String> mayLack) {
    return new BinaryInput(
        decoders.apply(Place.of(options)),
        // Its JSON may begin as an export does, but is none.
        options.forTypedInput().droppingTags(),
        new SchemaValues(options, mayLack));
  }
}
