package io.gridfold.http;

import io.gridfold.api.ClusterStatus.TileStatus;
import io.gridfold.api.Service;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Sends a service requests like its clients', so that the code is loaded and compiled before the
 * clients come. Each stage ends when its requests are sent or its time is up. One thread uses it.
 */
public final class Rehearsal {
  private static final int CLUSTER_WRITES = 200;
  private static final int CLUSTER_QUERIES = 1_500;
  private static final long CLUSTER_STAGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int STAND_IN_ROUNDS = 600;
  private static final long STAND_IN_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int STAND_IN_CONNECTIONS = 8;

  private static final List<Double> A_CITY = List.of(13.3, 52.4, 13.5, 52.6);

  private static final int POLL_MILLIS = 20;
  private static final String CSV = "text/csv";
  private static final String NDJSON = "application/x-ndjson";

  private Rehearsal() {}

  /** Waits at most so long for the service to be ready. */
  public static void awaitReady(Service service, long nanos) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!service.isReady() && System.nanoTime() - startNanos < nanos) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  /**
   * Rehearses on a cluster that has these tiles, and stores nothing: each write ends in a bad row.
   * The queries wait a while for the store's own warm-up.
   */
  public static void onCluster(
      HttpSettings settings, Service service, List<TileStatus> tiles, Thread storeWarmUp)
      throws InterruptedException {
    // The smallest of the live tiles is where the readings are densest.
    TileStatus tile =
        tiles.stream()
            .min(
                Comparator.comparing((TileStatus one) -> one.toMs() != null)
                    .thenComparingDouble(one -> area(one.bbox())))
            .orElseThrow();
    var requests = new MadeUpRequests(tile.dataset(), tile.bbox());
    try (var client = new LocalClient(settings, service, 1)) {
      byte[] body = requests.refusedCsv(1_000);
      long untilNanos = System.nanoTime() + CLUSTER_STAGE_NANOS;
      for (int i = 0; i < CLUSTER_WRITES && System.nanoTime() - untilNanos < 0; i++) {
        client.post("/v1/datasets/rehearsal/readings", CSV, body, untilNanos);
      }
      storeWarmUp.join(Duration.ofNanos(CLUSTER_STAGE_NANOS));
      untilNanos = System.nanoTime() + CLUSTER_STAGE_NANOS;
      for (int i = 0; i < CLUSTER_QUERIES && System.nanoTime() - untilNanos < 0; i++) {
        client.get(requests.aggregate(), untilNanos);
      }
    }
  }

  private static double area(List<Double> bbox) {
    return (bbox.get(2) - bbox.get(0)) * (bbox.get(3) - bbox.get(1));
  }

  /** Rehearses on a service that is thrown away afterwards, so its writes are stored. */
  public static void onStandIn(HttpSettings settings, Service standIn) throws InterruptedException {
    var requests = new MadeUpRequests("stand-in", A_CITY);
    long untilNanos = System.nanoTime() + STAND_IN_NANOS;
    awaitReady(standIn, STAND_IN_NANOS);
    try (var client = new LocalClient(settings, standIn, STAND_IN_CONNECTIONS)) {
      for (int i = 0; i < STAND_IN_ROUNDS && System.nanoTime() - untilNanos < 0; i++) {
        if (i % 4 == 3) {
          client.post(requests.readings(), NDJSON, requests.ndjson(40), untilNanos);
        } else {
          client.post(requests.readings(), CSV, requests.csv(i % 16 == 0 ? 1_000 : 40), untilNanos);
        }
        for (int query = 0; query < 3; query++) {
          client.get(requests.aggregate(), untilNanos);
        }
        if (i % 2 == 0) {
          client.get(requests.otherRead(), untilNanos);
        }
      }
    }
  }
}
