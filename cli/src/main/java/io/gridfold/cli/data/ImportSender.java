package io.gridfold.cli.data;

import io.gridfold.input.row.Destination;
import io.gridfold.input.row.Quantity;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import org.jspecify.annotations.Nullable;

/** Sends an import's rows to one dataset, which its first batch may make. Thread-safe. */
final class ImportSender {
  /** Those that the rows must be read with. */
  private final Tags tags;

  /** Likewise, or null if the first batch is to make the dataset. */
  private final @Nullable Measurements measurements;

  private final Uploader uploader;
  private final String dataset;
  private final Target target;

  ImportSender(Uploader uploader, String dataset) {
    this.uploader = uploader;
    this.dataset = dataset;
    target = uploader.target(dataset);
    tags = target.declaration().tags();
    measurements = target.declaration().measurements();
  }

  Destination destination() {
    return new Destination(dataset, tags, measurements);
  }

  void send(Rows rows, String type) {
    if (rows.size() == 0) {
      return;
    }
    Declaration known;
    synchronized (this) {
      known = target.declaration();
      if (!known.exists()) {
        // It goes alone, so that all later batches can name the dataset that it makes.
        uploader.send(dataset, tags, rows, known.addTo(type));
        uploader.awaitAmidBatch();
        if (uploader.cut(dataset) > 0) {
          target.refreshOnceMadeBy(uploader.cut(dataset));
        }
        return;
      }
    }
    // Another form may have made the dataset, and a node would wait for a declaration.
    String quantity = Quantity.in(type);
    if (!quantity.equals(Quantity.UNNAMED)
        && known.measurements() instanceof Measurements its
        && !its.take(quantity)) {
      throw new BadInputException(its.fault(dataset, quantity));
    }
    uploader.send(
        dataset,
        tags,
        rows,
        new Declaration(true, known.id(), known.sinceCut(), tags, measurements).addTo(type));
  }

  /** Asks the cluster. Fails if the dataset was deleted. */
  synchronized boolean tagsHaveGrown() {
    target.refresh();
    return !target.declaration().tags().equals(tags);
  }
}
