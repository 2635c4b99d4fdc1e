package io.gridfold.env;

/**
 * Divides a node's {@code --memory}. The JVM's own needs, direct memory, the hot index and the heap
 * add up to the whole. The heap is the sum of the reserve, the requests, the peers' messages, the
 * fronts and the {@link HeapShare}s. The launcher runs {@link #main} to size the JVM.
 */
public record MemoryAccount(long totalMib) {
  private static final long JVM_MIB = 170;

  /** The hot index gets a little of the memory up to this, and all of it up to the next. */
  private static final long WORKING_UNTIL_MIB = 4_096;

  private static final long HOT_UNTIL_MIB = 13_312;
  private static final long LEAST_PEER_BYTES = 16 << 20;
  private static final long PROGRAM_BYTES = 32 << 20;

  /** Prints the heap and the direct memory for a total, all in MiB. */
  public static void main(String[] arguments) {
    var account = new MemoryAccount(Long.parseLong(arguments[0]));
    System.out.println(account.heapMib());
    System.out.println(account.directMib());
  }

  /** What a node would have with no hot index. That takes three quarters of the largest sizes. */
  private long baseMib() {
    return Math.min(totalMib, WORKING_UNTIL_MIB) + Math.max(0, totalMib - HOT_UNTIL_MIB) / 4;
  }

  /** For sockets and files. */
  public long directMib() {
    return Math.min((baseMib() - JVM_MIB) * 15 / 100, Math.max(320, baseMib() / 13));
  }

  /** The collector's tables take a twentieth. */
  private long workingMib() {
    return (baseMib() - JVM_MIB) * 95 / 100 - directMib();
  }

  /** Some of the hot index lies in the heap, which therefore grows with it. */
  public long heapMib() {
    return workingMib() - workingMib() / (totalMib < 1_024 ? 16 : 8) + (totalMib - baseMib()) / 10;
  }

  /** For the hot indexes, outside the heap. */
  public long hotBytes() {
    return (totalMib - baseMib() + workingMib() - heapMib()) << 20;
  }

  /**
   * The heap that a large hot index has besides its share. A feed that fills it has millions of
   * sensors, and of rows in heads.
   */
  public static long frontBytes(long hotBytes) {
    return Math.max(0, hotBytes - (512 << 20)) / 10;
  }

  /** For the bodies and replies in flight. It sets the largest request, which the API states. */
  public long requestBytes() {
    return Math.ceilDiv(workingMib(), 2) << 19;
  }

  /** For messages that have come from peers. Those that wait to leave are in other shares. */
  public long peerBytes() {
    return Math.max(LEAST_PEER_BYTES, requestBytes() / 16);
  }

  /** For the program's own objects, and the least room in which the collector can work. */
  public long reserveBytes() {
    return PROGRAM_BYTES + (heapMib() << 20) / 64;
  }

  /** The {@link Tuning#memoryBytes} whose shares fill the rest of the heap. */
  public long memoryBytes() {
    return HeapShare.fitting(
        (heapMib() << 20) - reserveBytes() - requestBytes() - peerBytes() - frontBytes(hotBytes()));
  }
}
