package io.gridfold.cell;

/** Takes the rows of one file after another, each with its file's code for the sensor. */
public interface RowSink {
  /** The layer for rows with one of the sources' cuts. */
  int layerOf(long cut);

  void add(int code, long timeMillis, int lonE7, int latE7, long valueE6, int tag, int layer);

  /** Follows a source's last row. */
  void nameSensors(UnpackedRows.Ids ids);
}
