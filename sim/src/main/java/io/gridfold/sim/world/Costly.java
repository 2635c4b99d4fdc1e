package io.gridfold.sim.world;

import java.util.AbstractList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/**
 * A list in a message, whose items take a pool task fake time to read. That is how production code,
 * unchanged, is charged for the work that it does on them.
 */
public final class Costly<T> extends AbstractList<T> {
  private final Host host;
  private final List<T> items;
  private final long[] nanos;
  private BooleanSupplier free = () -> false;
  private boolean takesTime = true;

  /** Items that already cost another host something now cost only this one. */
  public Costly(Host host, List<T> items, ToLongFunction<T> costNanos) {
    this.host = host;
    this.items = items instanceof Costly<T> costly ? costly.items : items;
    nanos = this.items.stream().mapToLong(costNanos).toArray();
  }

  /** Makes the items cost nothing once this holds. */
  public Costly<T> until(BooleanSupplier over) {
    free = over;
    return this;
  }

  /** Makes the cost show on the CPU clock instead, and delay nothing. */
  public Costly<T> onlyMeasured() {
    takesTime = false;
    return this;
  }

  @Override
  public T get(int index) {
    if (nanos[index] > 0 && !free.getAsBoolean()) {
      if (takesTime) {
        host.charge(nanos[index]);
      } else {
        host.cpuNanos += nanos[index];
      }
    }
    return items.get(index);
  }

  @Override
  public int size() {
    return items.size();
  }
}
