package io.gridfold.cli.kafka;

import io.gridfold.input.InputOptions;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Gives a reader for the tags that the dataset had at most a second ago. One thread uses it. */
final class CurrentReader implements Supplier<RecordReader> {
  private static final long MOST_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Supplier<InputOptions> freshOptions;
  private RecordReader reader;
  private long askedAtNanos = System.nanoTime();

  CurrentReader(Supplier<InputOptions> freshOptions) {
    this.freshOptions = freshOptions;
    reader = new RecordReader(freshOptions.get());
  }

  @Override
  public RecordReader get() {
    if (System.nanoTime() - askedAtNanos > MOST_AGE_NANOS) {
      askedAtNanos = System.nanoTime();
      reader = new RecordReader(freshOptions.get());
    }
    return reader;
  }
}
