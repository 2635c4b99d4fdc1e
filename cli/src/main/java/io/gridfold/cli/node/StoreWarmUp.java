package io.gridfold.cli.node;

import io.gridfold.env.Disk;
import io.gridfold.store.StoreSettings;
import io.gridfold.store.Stores;
import io.gridfold.tile.Warmth;

/** Warms the store up once, on a thread of its own, when first asked. Any thread may call. */
final class StoreWarmUp implements Warmth {
  private final Thread thread;

  StoreWarmUp(Disk disk, StoreSettings settings) {
    thread =
        Thread.ofPlatform()
            .name("warm-up")
            .unstarted(() -> Stores.warmUp(disk, "warm-up", settings));
  }

  synchronized Thread started() {
    if (thread.getState() == Thread.State.NEW) {
      thread.start();
    }
    return thread;
  }

  @Override
  public boolean isWarm() {
    return !started().isAlive();
  }
}
