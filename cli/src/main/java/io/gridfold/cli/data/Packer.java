package io.gridfold.cli.data;

import io.gridfold.input.StoredReadings;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Repacks a backup's pages into full batches for an {@link Uploader}. One thread uses it. */
final class Packer {
  private final Uploader uploader;
  private final UnaryOperator<String> idOfDataset;
  private final Map<String, Tags> tags;
  private String dataset = "";
  private RowsBuilder batch = new RowsBuilder(0);

  Packer(Uploader uploader, UnaryOperator<String> idOfDataset, Map<String, Tags> tags) {
    this.tags = tags;
    this.idOfDataset = idOfDataset;
    this.uploader = uploader;
  }

  void add(String pageDataset, Rows rows) {
    if (!pageDataset.equals(dataset)) {
      send();
      dataset = pageDataset;
    }
    for (int row = 0; row < rows.size(); row++) {
      batch.add(rows, row);
      if (batch.size() == Uploader.BATCH_ROWS) {
        send();
      }
    }
  }

  /** Returns once every row added so far is acknowledged. */
  void flush() {
    send();
    uploader.await();
  }

  private void send() {
    uploader.send(
        dataset,
        tags.getOrDefault(dataset, Tags.NONE),
        batch.build(),
        StoredReadings.restoredInto(idOfDataset.apply(dataset)));
    batch = new RowsBuilder(batch.size());
  }
}
