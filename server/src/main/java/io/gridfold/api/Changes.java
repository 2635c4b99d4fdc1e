package io.gridfold.api;

import io.gridfold.reading.ErasureRule;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls of a {@link Service} that change the cluster. */
public interface Changes {
  /**
   * Stands for the admin cut of a client that names none, whose changes are outdated only if they
   * may have lain at a node that stood still. It cannot delete a dataset, shorten a retention or
   * accept a loss.
   */
  long ANY_ADMIN_CUT = Long.MAX_VALUE;

  /**
   * Stores one or more rows atomically, creating the dataset if needed. They are refused as
   * unavailable unless the tags that they were read with are still the dataset's. So they are
   * unless the {@linkplain Measurements#text text of the measurements} is the dataset's or empty. A
   * dataset that they create gets those.
   */
  CompletableFuture<Service.Written> write(
      String dataset, Tags tags, String measurements, Rows rows);

  /** One dataset's part of a request, with the arguments of {@link #write}. */
  record Part(String dataset, Tags tags, String measurements, Rows rows) {}

  /** Stores each part so. They are admitted together, or all refused. */
  default List<CompletableFuture<Service.Written>> write(List<Part> parts) {
    return parts.stream()
        .map(part -> write(part.dataset, part.tags, part.measurements, part.rows))
        .toList();
  }

  /** The same, for rows that are not of line protocol. */
  default CompletableFuture<Service.Written> write(String dataset, Tags tags, Rows rows) {
    return write(dataset, tags, "", rows);
  }

  /** The same, for a dataset with no tags. */
  default CompletableFuture<Service.Written> write(String dataset, Rows rows) {
    return write(dataset, Tags.NONE, rows);
  }

  /** Gives a dataset more tags or names, creating it if needed, and gives the cut that did it. */
  default CompletableFuture<Long> declare(String dataset, Tags tags) {
    return declare(dataset, tags, 0);
  }

  /** The same, with a retention from its first cut. One that exists with another is a conflict. */
  CompletableFuture<Long> declare(String dataset, Tags tags, long retentionMillis);

  /** Replaces a dataset's measurements, creating it if needed, and gives the cut that did it. */
  CompletableFuture<Long> declare(String dataset, Measurements measurements);

  /** Creates a dataset with these, or declares them if it has none and was never written. */
  CompletableFuture<Long> createForLines(String dataset, String measurements);

  /** Creates an empty dataset unless there is one, and gives a cut at which it exists. */
  default CompletableFuture<Long> create(String dataset) {
    return create(dataset, 0);
  }

  /** The same, with a retention from its first cut. One that exists with another is a conflict. */
  CompletableFuture<Long> create(String dataset, long retentionMillis);

  /**
   * Records a restore's step, and gives a cut that shows it. The retention is for a dataset that it
   * creates.
   */
  CompletableFuture<Long> restore(String dataset, RestoreStep step, long retentionMillis);

  /** Sets how long a dataset keeps readings, 0 for ever, and gives the cut that did it. */
  default CompletableFuture<Long> setRetention(String dataset, long retentionMillis) {
    return setRetention(dataset, retentionMillis, "");
  }

  /** The same, with the text of what it was {@linkplain Dropped#counted counted} to drop. */
  CompletableFuture<Long> setRetention(String dataset, long retentionMillis, String counted);

  /** Deletes a dataset, and gives the cut that did it. */
  CompletableFuture<Long> delete(String dataset);

  /** Makes an erasure unless it is there, and gives a cut that shows it. It needs an admin cut. */
  CompletableFuture<Long> erase(String dataset, String erasure, ErasureRule rule);

  /** Lifts an erasure that is done, and gives a cut that shows it. */
  CompletableFuture<Long> lift(String dataset, String erasure);

  /** Starts to empty a node. Its health in the status is "drained" once it may be stopped. */
  CompletableFuture<Long> drain(String node);

  /** Lets a node stay after all, whether its drain is under way or done. */
  CompletableFuture<Long> cancelDrain(String node);

  /**
   * Goes on for good without the readings that {@link Service#loss} gave this id, and names them.
   */
  CompletableFuture<LostReadings> acceptLoss(long id);
}
