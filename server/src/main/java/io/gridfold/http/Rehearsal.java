package io.gridfold.http;

import io.gridfold.api.ClusterStatus.TileStatus;
import io.gridfold.api.Service;
import io.gridfold.input.Times;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Sends a node's front end requests like its clients', so that the code is loaded and compiled
 * before the clients come. It stores nothing. One thread uses it.
 */
final class Rehearsal {
  private static final int POLL_MILLIS = 20;
  private static final int WRITES = 200;
  private static final int ROWS = 1_000;
  private static final int QUERIES = 1_500;

  /** For each of the three stages. */
  private static final long MOST_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final SplittableRandom random = new SplittableRandom(1);
  private final Service service;
  private final LocalClient client;

  Rehearsal(Service service, LocalClient client) {
    this.service = service;
    this.client = client;
  }

  /** Waits for the service and, if that has readings, for the other warm-up and its own. */
  void run(Thread other) throws InterruptedException {
    while (!service.isReady()) {
      Thread.sleep(POLL_MILLIS);
    }
    List<TileStatus> tiles = service.status().join().tiles();
    if (!tiles.isEmpty()) {
      write();
      other.join(Duration.ofNanos(MOST_NANOS));
      query(tiles);
    }
  }

  /** Posts a feed's rows and a bad one after them, so that each request is parsed and refused. */
  private void write() throws InterruptedException {
    var csv = new StringBuilder("sensor,time,lat,lon,value\n");
    for (int row = 0; row < ROWS; row++) {
      csv.append("car-").append(random.nextInt()).append(',');
      csv.append(Times.format(random.nextLong(System.currentTimeMillis()))).append(',');
      csv.append(random.nextInt(-899_999_999, 899_999_999) / 1e7).append(',');
      csv.append(random.nextInt(-1_799_999_999, 1_799_999_999) / 1e7).append(',');
      csv.append(random.nextInt(1_500) / 10.0).append('\n');
    }
    byte[] body = csv.append("bad\n").toString().getBytes(StandardCharsets.UTF_8);
    long untilNanos = System.nanoTime() + MOST_NANOS;
    for (int i = 0; i < WRITES && System.nanoTime() - untilNanos < 0; i++) {
      client.send(HttpMethod.POST, "/v1/datasets/rehearsal/readings", body, MOST_NANOS);
    }
  }

  /** Asks for boxes in the smallest of the live tiles, which is where the readings are densest. */
  private void query(List<TileStatus> tiles) throws InterruptedException {
    TileStatus tile =
        tiles.stream()
            .min(
                Comparator.comparing((TileStatus one) -> one.toMs() != null)
                    .thenComparingDouble(one -> extent(one, 0) * extent(one, 1)))
            .orElseThrow();
    long untilNanos = System.nanoTime() + MOST_NANOS;
    for (int i = 0; i < QUERIES && System.nanoTime() - untilNanos < 0; i++) {
      double west = tile.bbox().get(0) + random.nextDouble() * extent(tile, 0);
      double south = tile.bbox().get(1) + random.nextDouble() * extent(tile, 1);
      double side = 0.003 * (1 << random.nextInt(i % 50 == 0 ? 12 : 6));
      client.send(
          HttpMethod.GET,
          String.format(
              Locale.ROOT,
              "/v1/datasets/%s/aggregate?bbox=%f,%f,%f,%f&to=now&from=%s",
              tile.dataset(),
              west,
              south,
              west + side,
              Math.min(90, south + side),
              i % 10 == 1 ? "now-19m&window=10m&step=1m" : "now-10m"),
          new byte[0],
          MOST_NANOS);
    }
  }

  private static double extent(TileStatus tile, int axis) {
    return tile.bbox().get(axis + 2) - tile.bbox().get(axis);
  }
}
