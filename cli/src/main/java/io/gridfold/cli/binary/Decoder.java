package io.gridfold.cli.binary;

import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.InputLimits;
import tools.jackson.core.JsonGenerator;

/** Spells records of one binary format as JSON, with only the fields that are wanted. */
interface Decoder {
  int MOST_DEPTH = InputLimits.MAX_JSON_DEPTH;

  /** Throws {@link BadInputException} unless the bytes are exactly one record. */
  void write(byte[] record, JsonGenerator out);

  static void requireShallow(int depth) {
    if (depth > MOST_DEPTH) {
      throw new BadInputException("the record nests over " + MOST_DEPTH + " deep");
    }
  }
}
