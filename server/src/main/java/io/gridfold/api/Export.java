package io.gridfold.api;

import io.gridfold.reading.Rows;
import io.gridfold.reading.StoredRows;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Readings at one cut, a page at a time, in no order. Left idle for a minute, it fails. */
public interface Export extends AutoCloseable {
  /** Some readings of one dataset. It may hold none. */
  record Page(String dataset, StoredRows stored) {
    /** Rows of which it is not known when they were stored. */
    public Page(String dataset, Rows rows) {
      this(dataset, StoredRows.of(rows, Long.MAX_VALUE));
    }

    public Rows rows() {
      return stored.rows();
    }
  }

  /** The cut, and the datasets that the export covers. */
  Service.Catalog catalog();

  /** The next page, or nothing after the last. Ask for one at a time. */
  CompletableFuture<Optional<Page>> next();

  @Override
  void close();
}
