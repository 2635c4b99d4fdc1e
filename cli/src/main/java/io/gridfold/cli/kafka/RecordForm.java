package io.gridfold.cli.kafka;

import io.gridfold.cli.binary.BinaryFormat;
import io.gridfold.cli.data.ReadOptions;
import io.gridfold.cli.data.Target;
import io.gridfold.input.row.Destination;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Measurements;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a topic's records are to be read.
 *
 * @param binary null for text, whose form each record shows
 */
record RecordForm(
    List<String> datasets,
    ReadOptions reading,
    @Nullable BinaryFormat binary,
    boolean hasSensorInKey) {
  /** Throws {@link BadInputException} for options under which no record could be good. */
  void check(List<Target> targets) {
    InputOptions options = options(targets);
    if (binary != null) {
      binary.check(options);
    }
  }

  /** For the records that are at hand now. */
  RecordReader reader(List<Target> targets) {
    InputOptions options = options(targets);
    return new RecordReader(options, binary == null ? null : binary.input(options));
  }

  /** A node judges the measurements, record by record. */
  private InputOptions options(List<Target> targets) {
    List<Destination> destinations =
        IntStream.range(0, datasets.size())
            .mapToObj(at ->
                new Destination(
                    datasets.get(at), targets.get(at).declaration().tags(), Measurements.ALL))
            .toList();
    InputOptions options = reading.toInputOptions(destinations, "skip");
    return hasSensorInKey ? options.withoutSensors() : options;
  }
}
