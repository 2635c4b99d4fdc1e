package io.gridfold.sim.world;

import io.gridfold.env.Work;

/**
 * What work costs a warm node, in nanoseconds of CPU. Every figure of the model is in this file,
 * and journal/cores-in-the-simulation.md gives the source of each.
 */
public enum Cost {
  WAKE_UP(19_000, Code.KERNEL, Per.EVENT),
  SYNC(190_000, Code.KERNEL, Per.EVENT),
  BYTE_WRITTEN(1.1, Code.KERNEL, Per.ROW),

  /** A task on any thread but a client loop, besides what it counts. */
  TASK(35_000, Code.PROTOCOLS, Per.EVENT),
  /** At each end. */
  MESSAGE(27_000, Code.PROTOCOLS, Per.EVENT),
  /** At each end. */
  BYTE_SENT(1.4, Code.PROTOCOLS, Per.ROW),

  /** To read a request, and again to write its reply. */
  HTTP_MESSAGE(22_000, Code.CLIENTS, Per.EVENT),
  CLIENT_TASK(3_000, Code.CLIENTS, Per.EVENT),
  ROW_PARSED(235, Code.CLIENTS, Per.ROW),

  ROW_ADDED(133, Code.ADDING, Per.ROW),
  ROW_FILTERED(35, Code.ADDING, Per.ROW),
  ROW_SOUGHT(225, Code.ADDING, Per.ROW),
  ROW_PROBED(1_300, Code.ADDING, Per.ROW),
  /** It is part of the prices of probes and searches. */
  SENSOR_DECODED(0, Code.ADDING, Per.ROW),
  ROW_FOLDED(195, Code.FOLDING, Per.ROW),
  ROW_BUILT(196, Code.BUILDING, Per.ROW),
  ROW_SCANNED(1.3, Code.STORED_SEARCH, Per.ROW),
  HOT_PART_SEARCHED(45_000, Code.HOT_SEARCH, Per.EVENT),
  STORED_PART_SEARCHED(45_000, Code.STORED_SEARCH, Per.EVENT),
  /** The same beside a hot index, where segments hold only late rows. */
  SIDE_PART_SEARCHED(20_000, Code.STORED_SEARCH, Per.EVENT);

  /** A sync also waits so long for the disk. */
  static final long SYNC_WAIT_NANOS = 1_500_000;

  /** A page that is not in the page cache waits so long. */
  static final long PAGE_WAIT_NANOS = 600_000;

  /** A row that is probed for reads so many pages in turn. */
  static final int PAGES_A_PROBE = 3;

  /** Running cold code for a second gives the compiler work for so many. */
  static final double COMPILING_FOR_RUNNING = 0.8;

  /**
   * The CPU that a process takes before it joins its cluster, and the compilers' part of that.
   *
   * @param allCompilingNanos all that it has to compile, in equal parts for each {@link Code}
   * @param lastFactor how many times slower its code stays. A small node has only C1
   */
  record Launch(long nanos, long compilingNanos, long allCompilingNanos, double lastFactor) {
    static final Launch SMALL = new Launch(2_400_000_000L, 850_000_000L, 2_000_000_000L, 1.5);
    static final Launch LARGE = new Launch(7_000_000_000L, 4_000_000_000L, 41_000_000_000L, 1);
  }

  /** Code that gets compiled together, and how many times slower it is at first. */
  enum Code {
    KERNEL(1),
    PROTOCOLS(6),
    CLIENTS(6),
    ADDING(6),
    FOLDING(9),
    BUILDING(9),
    HOT_SEARCH(22),
    STORED_SEARCH(22);

    final double coldFactor;

    Code(double coldFactor) {
      this.coldFactor = coldFactor;
    }
  }

  /** What is paid for each row, or for each of its bytes, grows with the weight of a row. */
  private enum Per {
    EVENT,
    ROW
  }

  final Code code;
  private final double nanos;
  private final Per per;

  Cost(double nanos, Code code, Per per) {
    this.nanos = nanos;
    this.code = code;
    this.per = per;
  }

  static Cost of(Work work, boolean smallNode) {
    return switch (work) {
      case ROW_ADDED -> ROW_ADDED;
      case ROW_FILTERED -> ROW_FILTERED;
      case ROW_SOUGHT -> ROW_SOUGHT;
      case ROW_PROBED -> ROW_PROBED;
      case SENSOR_DECODED -> SENSOR_DECODED;
      case ROW_FOLDED -> ROW_FOLDED;
      case ROW_BUILT -> ROW_BUILT;
      case ROW_SCANNED -> ROW_SCANNED;
      case HOT_PART_SEARCHED -> HOT_PART_SEARCHED;
      case STORED_PART_SEARCHED -> smallNode ? STORED_PART_SEARCHED : SIDE_PART_SEARCHED;
    };
  }

  double nanos(int rowWeight) {
    return per == Per.ROW ? nanos * rowWeight : nanos;
  }
}
