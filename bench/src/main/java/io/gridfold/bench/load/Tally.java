package io.gridfold.bench.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Named latencies and counts, which add up over load machines. Any thread may use it. */
public final class Tally {
  public static final String QUERIES = "all";
  public static final String NEW_BOXES = "new";
  public static final String SAVED_BOXES = "saved";
  public static final String HEAT_MAPS = "heat map";
  public static final String ACKS = "ack";
  public static final String ACK_GAPS = "ack gap";
  public static final String SEND_DELAYS = "send delay";
  public static final String WRITE_DELAYS = "write delay";
  public static final String ROWS = "rows";
  public static final String MISSES = "misses";
  public static final String RETRIES = "retries";

  /** The retries that no drill's victim caused. */
  public static final String REFUSED_WRITES = "refused writes";

  /** The true times of the queries that were answered, and of those that got 429. */
  public static final String ANSWERS = "answered";

  public static final String REFUSALS = "429";

  /** The answers that came within 200 ms of when they were due. */
  public static final String GOOD = "good";

  /** How long queries waited for a connection. */
  public static final String QUEUED = "queued";

  /** As {@link #GOOD} and {@link #REFUSALS}, but timed from when the query had its connection. */
  public static final String GOOD_ONCE_SENT = "good once sent";

  public static final String REFUSALS_ONCE_SENT = "429 once sent";

  /** The times of the attempts to write that got 429, which are among the refused writes. */
  public static final String WRITE_REFUSALS = "write 429";

  /** A tally as it travels between load machines. */
  public record Encoded(Map<String, byte[]> latencies, Map<String, Long> counts) {}

  /** A summary of one latency, to within 1%. */
  public record Spread(long count, double p50Ms, double p99Ms, double p999Ms, double maxMs) {}

  private final Map<String, Histogram> latenciesMicros = new HashMap<>();
  private final Map<String, Long> counts = new HashMap<>();

  public synchronized void time(long nanos, String... names) {
    for (String name : names) {
      histogram(name).recordValue(Math.max(0, nanos / 1_000));
    }
  }

  static void timeSince(long startNanos, String name, List<Tally> tallies) {
    long nanos = Clock.nanos() - startNanos;
    for (Tally tally : tallies) {
      tally.time(nanos, name);
    }
  }

  public synchronized void add(String name, long amount) {
    counts.merge(name, amount, Long::sum);
  }

  public synchronized long count(String name) {
    return counts.getOrDefault(name, 0L);
  }

  /** How many of a latency's times were over a limit. */
  public synchronized long countOver(String name, double millis) {
    Histogram micros = histogram(name);
    return millis * 1e3 >= micros.getMaxValue()
        ? 0
        : micros.getCountBetweenValues(
            micros.nextNonEquivalentValue((long) (millis * 1e3)), micros.getMaxValue());
  }

  public synchronized Map<String, Long> counts() {
    return new TreeMap<>(counts);
  }

  public synchronized Spread spread(String name) {
    return spread(histogram(name));
  }

  private static Spread spread(Histogram micros) {
    return new Spread(
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getValueAtPercentile(99.9) / 1e3,
        micros.getMaxValue() / 1e3);
  }

  public synchronized Map<String, Spread> spreads() {
    var spreads = new TreeMap<String, Spread>();
    latenciesMicros.forEach((name, micros) -> spreads.put(name, spread(micros)));
    return spreads;
  }

  public synchronized Encoded encode() {
    var encoded = new HashMap<String, byte[]>();
    latenciesMicros.forEach((name, histogram) -> {
      var buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoCompressedByteBuffer(buffer);
      encoded.put(name, Arrays.copyOf(buffer.array(), length));
    });
    return new Encoded(encoded, counts());
  }

  public synchronized void absorb(Encoded other) {
    other.counts().forEach(this::add);
    other.latencies().forEach((name, bytes) -> histogram(name).add(decode(bytes)));
  }

  private static Histogram decode(byte[] bytes) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a load machine sent a damaged histogram", e);
    }
  }

  private Histogram histogram(String name) {
    return latenciesMicros.computeIfAbsent(name, _ -> new Histogram(2));
  }
}
