package io.gridfold.cli.binary;

import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.InputLimits;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Spells records of one binary format as JSON, with only the {@link Place}s that are read. */
interface Decoder {
  int MOST_DEPTH = InputLimits.MAX_JSON_DEPTH;

  /**
   * Gives the shape of the record's schema, which is the same object for all that are alike. Throws
   * {@link BadInputException} unless the bytes are exactly one record.
   */
  Shape write(byte[] record, Origin origin, JsonGenerator out);

  /** A record with only its rows of one kind. */
  record Part(Shape shape, Consumer<JsonGenerator> writer) {}

  /** Those of the record that was written last, if its rows have different shapes. */
  default List<Part> parts() {
    return List.of();
  }

  /** Why a record may be of another type than it would be read as, if so. */
  default @Nullable String doubt(byte[] record) {
    return null;
  }

  static void requireShallow(int depth) {
    if (depth > MOST_DEPTH) {
      throw new BadInputException("the record nests over " + MOST_DEPTH + " deep");
    }
  }
}
