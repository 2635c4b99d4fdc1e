package io.gridfold.http.client;

import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Parameters;
import io.netty.handler.codec.http.HttpRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The metrics and the log's lines of one token's name. What a client can cause at will is summed
 * up, so that it takes a few lines in each {@link Audit#PERIOD}. Any thread may call.
 */
public final class Usage {
  /** A query that takes this long, or searches for this long on all cores, is logged. */
  public static final long SLOW_NANOS = 200_000_000;

  private static final int SPARING_LINES = 3;
  private static final int URL_CHARS = 500;
  private static final Set<String> PERSONAL =
      Set.of("sensor", "bbox", "polygon", "circle", "last_in");

  /** The counters for one dataset. */
  public record Meter(String dataset, LongConsumer requests, LongConsumer searchNanos) {}

  private final Audit audit;
  final String name;
  private final Map<String, Meter> meters = new ConcurrentHashMap<>();
  private final Map<HttpError.Code, AtomicLong> refusals = new ConcurrentSkipListMap<>();
  private final AtomicBoolean beingRefused = new AtomicBoolean();
  private volatile ClientAddress lastRefused = new ClientAddress(null, null);

  // This period's calls of logSparingly, which the lock guards.
  private long sparing;
  private long highestCost = -1;
  private String costliest = "";

  Usage(Audit audit, String name) {
    this.audit = audit;
    this.name = name;
  }

  /** A dataset gets counters only once it is known to exist, since clients can make up names. */
  public Meter meter(@Nullable String dataset, boolean exists) {
    Meter meter = meters.get(dataset == null ? "" : dataset);
    if (meter != null) {
      return meter;
    }
    return meters.computeIfAbsent(
        dataset != null && audit.knows(dataset, exists) ? dataset : "",
        label -> new Meter(label, audit.requests.of(name, label), audit.search.of(name, label)));
  }

  /** Gives the datasets that it has forgotten. */
  List<String> forgetAllBut(Set<String> existing) {
    List<String> gone =
        meters.keySet().stream()
            .filter(label -> !label.isEmpty() && !existing.contains(label))
            .toList();
    gone.forEach(meters::remove);
    return gone;
  }

  /** The first refusal after a quiet period is logged at once. */
  public void refused(Meter meter, HttpError.Code code, ClientAddress client) {
    audit.refusals.of(name, meter.dataset(), code.word()).accept(1);
    lastRefused = client;
    refusals.computeIfAbsent(code, _ -> new AtomicLong()).incrementAndGet();
    if (!beingRefused.get() && !beingRefused.getAndSet(true)) {
      logRefusals();
    }
  }

  public void log(ClientAddress client, String deed) {
    audit.log.accept(line(client, deed));
  }

  private String line(ClientAddress client, String deed) {
    return "token=" + name + " " + client + " " + deed;
  }

  /** Logs a period's first few lines at once, and the costliest of the others at its end. */
  public synchronized void logSparingly(ClientAddress client, String deed, long cost) {
    if (++sparing <= SPARING_LINES) {
      log(client, deed);
    } else if (cost > highestCost) {
      highestCost = cost;
      costliest = line(client, deed);
    }
  }

  /** Ends a period. */
  synchronized void sumUp() {
    beingRefused.set(logRefusals());
    if (sparing > SPARING_LINES) {
      audit.log.accept(costliest + " (the costliest of " + (sparing - SPARING_LINES) + " more)");
    }
    sparing = 0;
    highestCost = -1;
  }

  private boolean logRefusals() {
    var counts = new ArrayList<String>();
    refusals.forEach((code, tally) -> {
      long count = tally.getAndSet(0);
      if (count > 0) {
        counts.add(count + " " + code.word() + " (" + code.status + ")");
      }
    });
    if (!counts.isEmpty()) {
      log(lastRefused, "was refused: " + String.join(", ", counts));
    }
    return !counts.isEmpty();
  }

  /**
   * The method and URL as plain text, without any sensor or where it was looked for. Only for a
   * request whose parameters have been checked.
   */
  public static String describe(HttpRequest request) {
    String[] parts = request.uri().split("#", 2)[0].split("\\?", 2);
    String url =
        parts.length == 1
            ? parts[0]
            : Stream.of(parts[1].split("&", -1))
                .map(namesIn(parts[1]).contains("sensor") ? Usage::masked : Function.identity())
                .collect(Collectors.joining("&", parts[0] + "?", ""));
    String shown = url.length() > URL_CHARS ? url.substring(0, URL_CHARS) + "..." : url;
    return request.method() + " " + shown.replaceAll("[^!-~]", "?");
  }

  private static String masked(String parameter) {
    return namesIn(parameter).stream()
        .filter(PERSONAL::contains)
        .findAny()
        .map(name -> name + "=...")
        .orElse(parameter);
  }

  /** It goes by the decoded names, as the endpoints do. */
  private static Set<String> namesIn(String parameters) {
    return Parameters.decoder("?" + parameters).parameters().keySet();
  }
}
