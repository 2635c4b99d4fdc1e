package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeWritesIT {
  private static final int ROWS = 330_000;
  private static final int ROUNDS = 5;

  @Test
  void smallNodesOutliveTheLargestWritesThroughAllOfThemAtOnce(@TempDir Path dir) throws Exception {
    var random = new Random(1);
    var fleet = new StringBuilder(Samples.HEADER);
    for (int car = 0; car < ROWS; car++) {
      fleet.append(
          "c%07d,@%03d,52.%05d,13.%05d,%d\n"
              .formatted(car, car % 1000, random.nextInt(100_000), random.nextInt(100_000), car));
    }
    String rows = fleet.toString();
    long startSeconds = System.currentTimeMillis() / 1000;
    try (var cluster = TestCluster.start(dir, 3);
        var clients = Executors.newFixedThreadPool(3)) {
      var sending = new ArrayList<Future<?>>();
      for (int i = 0; i < 3; i++) {
        int node = i;
        sending.add(
            clients.submit(() -> {
              for (int second = node; second < 3 * ROUNDS; second += 3) {
                cluster.write(node, "speed", rows.replace("@", "" + (startSeconds + second)));
              }
              return true;
            }));
      }
      for (Future<?> client : sending) {
        client.get();
      }
      for (int i = 0; i < 3; i++) {
        int node = i;
        Gridfold.await(
            "an answer",
            () -> cluster.get(node, "/v1/datasets/speed/aggregate").statusCode() == 200);
        var totals = cluster.totals(node, "speed");
        assertEquals(3L * ROUNDS * ROWS, totals.get("count").asLong());
        assertEquals(3L * ROUNDS * ROWS * (ROWS - 1) / 2, totals.get("sum").asLong());
      }
    }
  }
}
