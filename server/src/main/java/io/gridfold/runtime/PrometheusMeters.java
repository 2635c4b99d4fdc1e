package io.gridfold.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.env.Meters;
import io.netty.util.internal.PlatformDependent;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/** A process's metrics. Any thread may register and record, and a name is registered once. */
public final class PrometheusMeters implements Meters {
  private static final double[] BUCKET_SECONDS = {
    0.0001, 0.0002, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.02, 0.03, 0.05,
    0.075, 0.1, 0.15, 0.2, 0.25, 0.3, 0.5, 0.75, 1, 1.5, 2, 3, 5, 10, 30, 60
  };

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Map<String, LongConsumer> meters = new ConcurrentHashMap<>();
  private final Map<String, Counter> families = new ConcurrentHashMap<>();

  /** Starts with the metrics of the process and of its JVM. */
  public PrometheusMeters() {
    ProcessMetrics.builder().register(registry);
    JvmMemoryMetrics.builder().register(registry);
    JvmBufferPoolMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    GaugeWithCallback.builder()
        .name("gridfold_memory_anonymous_bytes")
        .help("Resident memory that is not page cache")
        .callback(gauge -> gauge.call((double) anonymousBytes()))
        .register(registry);
    // Netty allocates past the JDK, so the JVM's buffer pools do not show this.
    GaugeWithCallback.builder()
        .name("gridfold_memory_socket_buffer_bytes")
        .help("Direct memory that the sockets' buffers have taken")
        .callback(gauge -> gauge.call((double) PlatformDependent.usedDirectMemory()))
        .register(registry);
  }

  @Override
  public LongConsumer counter(String name, String help) {
    return meters.computeIfAbsent(
        name,
        _ -> Counter.builder().name(name).help(help).withoutExemplars().register(registry)::inc);
  }

  @Override
  public Family counters(String name, String help, String... labels) {
    Counter family =
        families.computeIfAbsent(
            name,
            _ ->
                Counter.builder()
                    .name(name)
                    .help(help)
                    .labelNames(labels)
                    .withoutExemplars()
                    .register(registry));
    boolean inSeconds = name.endsWith("_seconds_total");
    return values -> {
      CounterDataPoint counter = family.labelValues(values);
      return inSeconds ? nanos -> counter.inc(nanos / 1e9) : counter::inc;
    };
  }

  @Override
  public void forget(String name, String... values) {
    if (families.get(name) instanceof Counter family) {
      family.remove(values);
    }
  }

  @Override
  public LongConsumer timer(String name, String help) {
    return meters.computeIfAbsent(
        name,
        _ -> {
          Histogram histogram =
              Histogram.builder()
                  .name(name)
                  .help(help)
                  .classicOnly()
                  .classicUpperBounds(BUCKET_SECONDS)
                  .withoutExemplars()
                  .register(registry);
          return nanos -> histogram.observe(nanos / 1e9);
        });
  }

  @Override
  public LongConsumer gauge(String name, String help) {
    return meters.computeIfAbsent(
        name,
        _ -> {
          Gauge gauge = Gauge.builder().name(name).help(help).withoutExemplars().register(registry);
          return value -> gauge.set((double) value);
        });
  }

  /** The body of {@code GET /metrics}. It reads files in /proc, so it may block. */
  public String text() {
    var bytes = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(bytes, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toString(UTF_8);
  }

  private static long anonymousBytes() {
    try (var lines = Files.lines(Path.of("/proc/self/status"))) {
      return lines
          .filter(line -> line.startsWith("RssAnon:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024)
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
