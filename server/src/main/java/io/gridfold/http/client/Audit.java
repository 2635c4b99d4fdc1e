package io.gridfold.http.client;

import io.gridfold.env.Meters;
import io.gridfold.http.text.HttpError;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The record of who did what on this node: a {@link Usage} for each name. Any thread may call. */
public final class Audit {
  public static final Duration PERIOD = Duration.ofSeconds(10);

  /** The name of the clients that have shown no token that counts. */
  public static final String UNKNOWN = "(unknown)";

  private static final String REQUESTS = "gridfold_token_requests_total";
  private static final String REFUSALS = "gridfold_token_refusals_total";
  private static final String SEARCH = "gridfold_token_search_seconds_total";

  /** As many as can exist at once. */
  private static final int DATASETS_KEPT = 1000;

  public final Consumer<String> log;
  final Meters.Family requests;
  final Meters.Family refusals;
  final Meters.Family search;
  private final Meters meters;
  private final Map<String, Usage> usages = new ConcurrentHashMap<>();
  private final Set<String> datasets = ConcurrentHashMap.newKeySet();

  public Audit(Meters meters, Consumer<String> log) {
    this.log = log;
    this.meters = meters;
    requests =
        meters.counters(
            REQUESTS, "Requests and events of watches, refused ones too", "token", "dataset");
    refusals = meters.counters(REFUSALS, "Errors, by their code", "token", "dataset", "code");
    search =
        meters.counters(
            SEARCH,
            "Time that all nodes searched for the answers that this one gave",
            "token",
            "dataset");
    // Each name is there from the start, so that an alert which misspells one stands out.
    requests.of(UNKNOWN, "");
    search.of(UNKNOWN, "");
    refusals.of(UNKNOWN, "", HttpError.Code.UNAUTHORIZED.word());
  }

  public Usage of(String name) {
    return usages.computeIfAbsent(name, _ -> new Usage(this, name));
  }

  /** Whether the dataset has been seen to exist, now or before. */
  boolean knows(String dataset, boolean exists) {
    if (exists) {
      datasets.add(dataset);
    }
    return datasets.contains(dataset);
  }

  /** If so, some of them have been deleted. */
  public boolean knowsTooManyDatasets() {
    return datasets.size() > DATASETS_KEPT;
  }

  /** Forgets all other datasets, and their metrics. */
  public void keepOnly(Set<String> existing) {
    datasets.retainAll(existing);
    usages.forEach((name, usage) -> {
      for (String dataset : usage.forgetAllBut(existing)) {
        for (HttpError.Code code : HttpError.Code.values()) {
          meters.forget(REFUSALS, name, dataset, code.word());
        }
        meters.forget(REQUESTS, name, dataset);
        meters.forget(SEARCH, name, dataset);
      }
    });
  }

  /** Ends a period. */
  public void sumUp() {
    usages.values().forEach(Usage::sumUp);
  }
}
