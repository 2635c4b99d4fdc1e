package io.gridfold.cli.kafka;

import io.gridfold.cli.binary.BinaryFormat;
import io.gridfold.cli.data.Declaration;
import io.gridfold.cli.data.ReadOptions;
import io.gridfold.cli.data.Target;
import io.gridfold.input.row.Destination;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Measurements;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a topic's records are to be read.
 *
 * @param binary null for text, whose form each record shows
 * @param keys null unless they give the sensors
 * @param mayLack the datasets whose value a schema, or the whole feed, need not have
 * @param keepsGoing whether a record that cannot be read is bad even if its bytes are sound
 */
record RecordForm(
    List<String> datasets,
    ReadOptions reading,
    @Nullable BinaryFormat binary,
    @Nullable KeySensor keys,
    Set<String> mayLack,
    boolean keepsGoing) {
  /** Throws {@link BadInputException} for options under which no record could be good. */
  void check(List<Target> targets) {
    InputOptions options = options(targets, true);
    if (binary != null) {
      binary.check(options);
    }
  }

  /**
   * For the records that are at hand now.
   *
   * @param offers whether a dataset that declares no measurement is offered any, for a node to
   *     judge
   */
  RecordReader reader(List<Target> targets, boolean offers) {
    InputOptions options = options(targets, offers);
    return new RecordReader(options, binary == null ? null : binary.input(options, mayLack));
  }

  SeenValues seenValues(List<Target> targets) {
    return new SeenValues(options(targets, true), mayLack);
  }

  private InputOptions options(List<Target> targets, boolean offers) {
    List<Destination> destinations =
        IntStream.range(0, datasets.size())
            .mapToObj(at -> destination(datasets.get(at), targets.get(at).declaration(), offers))
            .toList();
    InputOptions options = reading.toInputOptions(destinations, "skip");
    return keys == null ? options : options.withoutSensors();
  }

  private static Destination destination(String dataset, Declaration declared, boolean offers) {
    Measurements own = declared.measurements();
    return new Destination(
        dataset,
        declared.tags(),
        own != null && (own.areDeclared() || !offers) ? own : Measurements.ALL);
  }
}
