package io.gridfold.cli.kafka;

import io.gridfold.cli.binary.BinaryFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Tags;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How a topic's records are to be read.
 *
 * @param binary null for text, whose form each record shows
 */
record RecordForm(
    String dataset, Function<Tags, InputOptions> options, @Nullable BinaryFormat binary) {
  /** Throws {@link BadInputException} for options under which no record could be good. */
  void check(Tags tags) {
    InputOptions given = options.apply(tags);
    if (binary != null) {
      binary.check(given);
    }
  }

  /** For the records that are at hand now. */
  RecordReader reader(Tags tags) {
    InputOptions given = options.apply(tags);
    return new RecordReader(dataset, given, binary == null ? null : binary.input(given));
  }
}
