package io.gridfold.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BatchWriter} could not store some readings, and no listener took them. All of the other
 * readings are durable, and the writer goes on.
 */
public final class RejectedReadingsException extends GridfoldException {
  /** A reading that is not stored, and why. */
  public record Rejection(Reading reading, String reason) {}

  private final long count;
  private final transient List<Rejection> rejections;

  RejectedReadingsException(long count, List<Rejection> rejections, @Nullable Throwable cause) {
    super(
        400,
        "%d of the readings could not be stored, and the others are. The first: %s, in %s"
            .formatted(count, rejections.get(0).reason(), rejections.get(0).reading()),
        cause);
    this.count = count;
    this.rejections = List.copyOf(rejections);
  }

  /**
   * How many readings were not stored since the last flush, with any that this thread added before
   * it and has not been told of.
   */
  public long count() {
    return count;
  }

  /** The first 10,000 of them. */
  public List<Rejection> rejections() {
    return rejections;
  }
}
