package io.gridfold.reading;

import java.lang.ref.WeakReference;
import java.util.function.Supplier;

/** Each thread's working memory, which the collector takes back while no search holds it. */
public final class ThreadScratch<T> {
  private final Supplier<T> maker;
  private final ThreadLocal<WeakReference<T>> own;

  public ThreadScratch(Supplier<T> maker) {
    this.maker = maker;
    own = ThreadLocal.withInitial(() -> new WeakReference<>(maker.get()));
  }

  public T get() {
    T scratch = own.get().get();
    if (scratch == null) {
      scratch = maker.get();
      own.set(new WeakReference<>(scratch));
    }
    return scratch;
  }
}
