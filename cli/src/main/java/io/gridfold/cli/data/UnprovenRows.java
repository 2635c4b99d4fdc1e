package io.gridfold.cli.data;

import io.gridfold.reading.Rows;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Keeps a pipe's rows back until its end has proved them, since a stored reading cannot be taken
 * back. A pipe may have no end, so past a limit they go on unproven. One thread uses it.
 */
final class UnprovenRows implements Consumer<Rows> {
  private final ArrayDeque<Rows> waiting = new ArrayDeque<>();
  private final long mostBytes;
  private final Consumer<Rows> sink;
  private long bytes;

  UnprovenRows(long mostBytes, Consumer<Rows> sink) {
    this.mostBytes = mostBytes;
    this.sink = sink;
  }

  @Override
  public void accept(Rows rows) {
    if (rows.size() > 0) {
      waiting.add(rows);
      bytes += rows.heapBytes();
    }
    if (someWentOn()) {
      release();
    }
  }

  /** Whether they have outgrown the limit. */
  boolean someWentOn() {
    return bytes > mostBytes;
  }

  void release() {
    while (!waiting.isEmpty()) {
      sink.accept(waiting.remove());
    }
  }
}
