package io.gridfold.http.socket;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * What one node allows its clients.
 *
 * @param timeout how long a request's head may take, and how long its body may stall
 * @param replyTimeout how long a client may take to read a reply, or one page of a stream
 * @param idle how long a connection stays open between requests
 * @param sockets the most that are open: the connections, those in excess, and those that close
 * @param closeWait how long requests in flight may take once the listener has closed
 */
public record HttpLimits(
    int connections,
    int watches,
    Duration timeout,
    Duration replyTimeout,
    Duration idle,
    int sockets,
    Duration closeWait) {
  public static final int LINE_BYTES = 8192;
  public static final int HEADER_BYTES = 16_384;
  public static final int HEADER_LINES = 128;

  /** Each connection's head may take this much heap uncounted. See {@code HeldBuffers}. */
  static final int USUAL_HEAD_BYTES = 12 << 10;

  public static final int BODY_BYTES = 32 << 20;

  /** A large body may wait so long for memory, and its write still ends within five seconds. */
  public static final Duration MEMORY_WAIT = Duration.ofSeconds(1);

  /**
   * A watch's socket buffer, and how much may wait behind it before the watch is dropped. The
   * system's default buffer would hide hours of old events.
   */
  public static final int UNSENT_BYTES = 8192;

  /** A body must keep up this average once its time-out has passed. */
  public static final int MIN_BODY_BYTES_PER_SECOND = 4096;

  /** Past this rate, each request and piece of a body from a stranger waits for a while. */
  public static final int STRANGERS_REQUESTS_A_SECOND = 1000;

  public static final Duration STRANGERS_WAIT = Duration.ofMillis(500);

  /** Strangers may have so many connections past the limit. */
  public static final int EXCESS_CONNECTIONS = 128;

  /** So many evicted connections may wait for their clients to read the refusal, for so long. */
  public static final int LEAVING_CONNECTIONS = EXCESS_CONNECTIONS / 2;

  public static final Duration LEAVING_TIME = Duration.ofSeconds(2);

  /** The least limit on open files at which clients' sockets fit in half of them. */
  private static final int LEAST_FILES = 1024;

  /** The service answers within 5 seconds, so requests in flight end within this. */
  private static final Duration CLOSE_WAIT = Duration.ofSeconds(6);

  public HttpLimits(
      int connections, int watches, Duration timeout, Duration replyTimeout, Duration idle) {
    this(
        connections,
        watches,
        timeout,
        replyTimeout,
        idle,
        connections + 2 * EXCESS_CONNECTIONS,
        CLOSE_WAIT);
  }

  /** The limits of this process. */
  public static HttpLimits forMemory(long memoryBytes) {
    return of(memoryBytes, files());
  }

  public static long files() {
    return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
        .getMaxFileDescriptorCount();
  }

  /** Whether the clients' half of the files holds the {@link AddressLines} too. */
  public boolean hasFilesForLines() {
    return sockets() + AddressLines.MOST <= files() / 2;
  }

  /**
   * Scales the connections so that their buffers cannot outgrow a small node, and so that half of
   * the process's files are left for its data and its peers.
   */
  public static HttpLimits of(long memoryBytes, long files) {
    if (files < LEAST_FILES) {
      throw new IllegalArgumentException(
          "a node needs a limit of at least "
              + LEAST_FILES
              + " open files, but has "
              + files
              + ". Raise 'ulimit -n', or LimitNOFILE");
    }
    int byMemory = Math.clamp(memoryBytes / (LINE_BYTES + HEADER_BYTES), 1000, 20_000);
    int connections = (int) Math.min(byMemory, files / 2 - 2 * EXCESS_CONNECTIONS);
    return new HttpLimits(
        connections,
        connections / 2,
        Duration.ofSeconds(10),
        Duration.ofMinutes(1),
        Duration.ofMinutes(5));
  }

  /** A stand-in's sockets come out of the node's own half of the files. */
  public HttpLimits forStandIn() {
    int few = 48;
    return new HttpLimits(few, few / 2, timeout, replyTimeout, idle, few, Duration.ZERO);
  }

  public String describeFull() {
    return "this node has its limit of "
        + connections
        + " connections, which follows its --memory and its limit on open files";
  }
}
