package io.gridfold.env;

/**
 * The thresholds and time-outs of a node. None affects what an answer is.
 *
 * @param memoryBytes the measure of every {@link HeapShare}
 * @param electionNanos silence after which the ledger elects another leader
 * @param behindNanos how late a replica may apply a cut; credits keep most replicas within it
 * @param downNanos silence after which a node gets no new work
 * @param giveUpNanos silence after which a node's data is copied elsewhere
 * @param dropVoterNanos silence after which the ledger goes on without a voter that no node can
 *     replace
 * @param rebootNanos how much longer closed tiles may wait for a node that is given up
 * @param scrubNanos the longest that a round over all of a node's tile files takes
 * @param checkpointNanos the longest that a tile keeps rows only in memory and the buffer
 * @param retileNanos the pace of changes to a dataset's tiles, which are judged ten times in it
 * @param snapshotEvery ledger entries between snapshots
 * @param tileRowsPerSecond the write rate that a new tile is sized for
 * @param tileMaxRows a tile with more rows than this is closed
 * @param prefixRowsPerSecond the write rate that a prefix is sized for. It must be well under what
 *     one can store, since only admitted rows count towards opening another
 * @param bufferBytes the most that a node's share of the intake buffer may hold
 * @param logFileBytes the size of one file of the intake buffer
 * @param reserveBytes writes are refused when a disk has less room than this
 * @param pageBytes the size of one message of an export or a copy; a chunk may hold 4, and a cut 8,
 *     or 3 for each stream
 * @param copyBytesPerSecond the pace at which a node copies tiles in
 * @param fanOut clusters with more nodes than this use relays
 * @param rowWeight how many rows each row stands for. It is 1, except where the simulation shrinks
 *     a load: the shares that hold rows are then that many times smaller
 */
public record Tuning(
    long memoryBytes,
    long electionNanos,
    long behindNanos,
    long downNanos,
    long giveUpNanos,
    long dropVoterNanos,
    long rebootNanos,
    long scrubNanos,
    long checkpointNanos,
    long retileNanos,
    int snapshotEvery,
    int tileRowsPerSecond,
    long tileMaxRows,
    int prefixRowsPerSecond,
    long bufferBytes,
    long logFileBytes,
    long reserveBytes,
    int pageBytes,
    long copyBytesPerSecond,
    int fanOut,
    int rowWeight) {
  public static final long MILLIS = 1_000_000;
  public static final long SECONDS = 1_000 * MILLIS;

  /**
   * How long a client's request may take. It leaves even a starved node room to reply within 5
   * seconds.
   */
  public static final long REQUEST_NANOS = 3_500 * MILLIS;

  /** How long the read path waits for one peer before it tries another. */
  public static final long HEDGE_NANOS = 30 * MILLIS;

  /** Nodes with less than this come many to a machine, and often wait long for a core. */
  private static final long SMALL_BYTES = 257 << 20;

  public boolean isSmall() {
    return memoryBytes < SMALL_BYTES;
  }

  public long bytesFor(HeapShare share) {
    return switch (share) {
      case UNSEALED_ROWS, BUILDS, WRITE_QUEUES, EXPORTS, PULLED_SLICES ->
          share.of(memoryBytes) / rowWeight;
      default -> share.of(memoryBytes);
    };
  }

  public static Tuning standard(long memoryBytes) {
    boolean small = memoryBytes < SMALL_BYTES;
    return new Tuning(
        memoryBytes,
        (small ? 900 : 300) * MILLIS,
        (small ? 1_000 : 120) * MILLIS,
        3 * SECONDS,
        60 * SECONDS,
        20 * SECONDS,
        15 * 60 * SECONDS,
        7 * 24 * 3_600 * SECONDS,
        30 * SECONDS,
        10 * SECONDS,
        5_000,
        40_000,
        Math.clamp(memoryBytes / 4, 128_000_000, 512_000_000),
        small ? 100_000 : 200_000,
        4L << 30,
        64 << 20,
        256 << 20,
        Math.clamp(memoryBytes / 1_024, 64 << 10, 1 << 20),
        400 << 20,
        36,
        1);
  }

  /** So small that a few hundred rows and a few seconds exercise every mechanism. */
  public static Tuning tiny() {
    return new Tuning(
        1 << 20,
        300 * MILLIS,
        120 * MILLIS,
        SECONDS,
        3 * SECONDS,
        2_500 * MILLIS,
        5 * SECONDS,
        2 * SECONDS,
        500 * MILLIS,
        SECONDS,
        20,
        20,
        150,
        40,
        1 << 20,
        2048,
        4096,
        512,
        1 << 20,
        4,
        1);
  }
}
