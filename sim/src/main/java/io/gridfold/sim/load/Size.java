package io.gridfold.sim.load;

import io.gridfold.env.MemoryAccount;
import io.gridfold.env.Tuning;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Hardware;
import io.gridfold.store.StoreSettings;

/**
 * A real cluster, and how its load is scaled down. Times and queries are as they really are. Rows
 * are fewer and dearer, and every size that is measured in them shrinks to match.
 *
 * @param memoryMib each node's {@code --memory}
 * @param rowsPerSecond the usual feed, in real rows
 * @param rowWeight how many rows each row stands for
 * @param writeWeight how many requests of a thousand rows each write stands for
 */
record Size(
    int nodes,
    int machines,
    int machineCores,
    int nodeCores,
    long memoryMib,
    int rowsPerSecond,
    int queriesPerSecond,
    int rowWeight,
    int writeWeight) {
  /** Half of the benchmark's cluster, for half of its load. */
  static final Size THREE_NODES = new Size(3, 3, 2, 2, 8_192, 200_000, 1_000, 500, 4);

  /**
   * Compiling does not shrink with the load, so restarts have the size at which they were measured.
   */
  static final Size RESTARTING_NODES = new Size(3, 1, 8, 3, 8_192, 240_000, 1_200, 500, 4);

  /** Five nodes for each core of one machine. */
  static final Size SMALL_NODES = new Size(40, 1, 8, 2, 512, 40_000, 200, 100, 1);

  /** Machines of four cores and one node each, under a multiple of the benchmark's load. */
  static Size ofMachines(int machines, int scale) {
    return new Size(machines, machines, 4, 4, 13_312, scale * 400_000, scale * 2_000, 500, 4);
  }

  /** The same machines and load, with a node of 512 MiB for each core. */
  Size withSmallNodes() {
    return new Size(
        machines * machineCores,
        machines,
        machineCores,
        2,
        512,
        rowsPerSecond,
        queriesPerSecond,
        rowWeight,
        writeWeight);
  }

  int rowsAWrite() {
    return 1_000 * writeWeight / rowWeight;
  }

  Hardware.Spec hardware() {
    return new Hardware.Spec(
        machines, machineCores, nodeCores, settings().tuning().isSmall(), rowWeight);
  }

  Settings settings() {
    var memory = new MemoryAccount(memoryMib);
    Tuning tuning = Tuning.standard(memory.memoryBytes());
    StoreSettings store = StoreSettings.standard(memory.memoryBytes() / 8, memory.hotBytes());
    // Bins that are scaled down never get fuller, as a small node's do in every busy tile.
    int binRows = tuning.isSmall() ? store.hotShape().mostBinRows() / 2 : store.binRows();
    return new Settings(tuning, store, nodeCores)
        .with("rowWeight", rowWeight)
        .with("tileRowsPerSecond", tuning.tileRowsPerSecond() / rowWeight)
        .with("tileMaxRows", tuning.tileMaxRows() / rowWeight)
        .with("prefixRowsPerSecond", tuning.prefixRowsPerSecond() / rowWeight)
        .with("bufferBytes", tuning.bufferBytes() / rowWeight)
        .with("pageBytes", tuning.pageBytes() / rowWeight)
        .with("copyBytesPerSecond", tuning.copyBytesPerSecond() / rowWeight)
        .with("leafRows", 32)
        .with("tailRows", store.tailRows() / rowWeight)
        .with("binRows", binRows / rowWeight)
        .with("slabRows", store.slabRows() / rowWeight)
        .with("segmentRows", store.segmentRows() / rowWeight)
        .with("cacheBytes", store.cacheBytes() / rowWeight)
        .with("logFileBytes", 2L << 20)
        // The tables of such small bins make a row twice as large.
        .with("hotBytes", store.hotBytes() * 2 / rowWeight);
  }
}
