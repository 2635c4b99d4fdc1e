package io.gridfold.cli.data;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeWritesIT {
  private static final int ROWS = 300_000;
  private static final int ROUNDS = 5;

  @Test
  void smallNodesOutliveTheLargestWritesThroughAllOfThemAtOnce(@TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.start(dir, 3);
        var clients = Executors.newFixedThreadPool(3)) {
      var sending = new ArrayList<Future<?>>();
      for (int i = 0; i < 3; i++) {
        int node = i;
        sending.add(
            clients.submit(() -> {
              for (int from = node * ROWS; from < 3 * ROUNDS * ROWS; from += 3 * ROWS) {
                cluster.write(node, "speed", Samples.csv(from, from + ROWS));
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
        Samples.assertHolds(3L * ROUNDS * ROWS, cluster, node, "speed");
      }
    }
  }
}
