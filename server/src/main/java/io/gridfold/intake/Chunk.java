package io.gridfold.intake;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.reading.RowsCodec;
import java.util.List;

/** One or more whole requests. */
public record Chunk(@JsonProperty("parts") List<Part> parts) {
  /**
   * The most rows that a gateway puts in one part. A large request is at many stages at once, and
   * this lets each work on a little of it at a time.
   */
  public static final int PART_ROWS = 4096;

  /** Rows of one dataset, as {@link io.gridfold.reading.RowsCodec} writes them. */
  public record Part(@JsonProperty("dataset") int dataset, @JsonProperty("rows") byte[] rows) {}

  /**
   * About how much longer than a small chunk this one may take to send and sync, on a slow node.
   */
  public long slownessNanos() {
    return 60L * bytes();
  }

  public int rows() {
    return parts.stream().mapToInt(part -> RowsCodec.count(part.rows)).sum();
  }

  public int bytes() {
    int bytes = 0;
    for (Part part : parts) {
      bytes += part.rows.length;
    }
    return bytes;
  }
}
