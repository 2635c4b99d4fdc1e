package io.gridfold.cell;

import io.gridfold.cell.codec.Image;

/**
 * The large arrays that building a run takes. Using them again spares the collector the search for
 * so much room in one piece. A run that was built here is valid until the next one is. One thread
 * uses it at a time.
 */
public final class Workspace {
  final UnpackedRows draft = new UnpackedRows(new Sensors());
  final Splitter splitter = new Splitter(draft);
  final Image.Writer out = new Image.Writer();

  /** How many rows it has room for. */
  public int capacity() {
    return draft.capacity();
  }
}
