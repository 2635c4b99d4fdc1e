package io.gridfold.reading;

import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.function.Function;
import java.util.function.Supplier;

/** Each thread's working memory, which the collector takes back while no work holds it. */
public final class ThreadScratch<T> {
  private final Supplier<T> maker;
  private final Function<T, Reference<T>> keeper;
  private final ThreadLocal<Reference<T>> own;

  /** It may go at any collection. */
  public ThreadScratch(Supplier<T> maker) {
    this(maker, WeakReference::new);
  }

  private ThreadScratch(Supplier<T> maker, Function<T, Reference<T>> keeper) {
    this.maker = maker;
    this.keeper = keeper;
    own = ThreadLocal.withInitial(() -> keeper.apply(maker.get()));
  }

  /** It goes only if the heap runs short, or once it has long been unused. */
  public static <T> ThreadScratch<T> lasting(Supplier<T> maker) {
    return new ThreadScratch<>(maker, SoftReference::new);
  }

  public T get() {
    T scratch = own.get().get();
    if (scratch == null) {
      scratch = maker.get();
      own.set(keeper.apply(scratch));
    }
    return scratch;
  }

  /** Lets go of the calling thread's. */
  public void forget() {
    own.remove();
  }
}
