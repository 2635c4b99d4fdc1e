package io.gridfold.runtime;

import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;

/** Numbers the calls to a disk, and knows which have not returned. Any thread may call it. */
final class OpenCalls {
  interface Call extends AutoCloseable {
    @Override
    void close();
  }

  private final AtomicLong last = new AtomicLong();
  private final ConcurrentSkipListSet<Long> open = new ConcurrentSkipListSet<>();

  Call begin() {
    long number = last.incrementAndGet();
    open.add(number);
    return () -> open.remove(number);
  }

  long oldest() {
    return Objects.requireNonNullElse(open.higher(0L), 0L);
  }
}
