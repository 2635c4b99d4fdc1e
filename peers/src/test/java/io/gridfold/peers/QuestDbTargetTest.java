package io.gridfold.peers;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Feed;
import io.gridfold.bench.load.Traffic;
import io.gridfold.bench.oracle.Answer;
import io.gridfold.bench.oracle.Oracle;
import io.gridfold.bench.oracle.Verdict;
import io.gridfold.bench.workload.Fleet;
import io.gridfold.bench.workload.QueryMix;
import io.gridfold.bench.workload.Shapes;
import io.gridfold.bench.workload.Windows;
import io.gridfold.bench.workload.Workload;
import io.gridfold.bench.workload.World;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class QuestDbTargetTest {
  private static int freePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  @Test
  void rollupsAndRimsAddUpToBruteForce() throws Exception {
    long now = Clock.millis();
    var world = new World(Workload.kestrel(5).world());
    var mix =
        new QueryMix(
            world,
            new QueryMix.Settings(
                List.of(1.0, 1.0, 2.0, 1.0), Shapes.SQUARES, Windows.trailing(600_000), 0, 0.5, 0),
            now);
    try (var server = new QuestDbServer(freePort(), freePort(), null, List.of())) {
      var target = new QuestDbTarget(server, new Shards(world, now), 0);
      Duration minute = Duration.ofMinutes(1);
      var traffic = new Traffic(target, new Traffic.Patience(minute, minute, Optional.empty()));
      var fleet = new Fleet(0, 2_000, 5_000, now - 1_200_000);
      var feed =
          new Feed(traffic, world, List.of(fleet), new Feed.Settings(1, 1_000, 500, 0.1, true));
      feed.loadHistory(() -> now);
      feed.awaitHistory();
      assertTrue(target.catchUp(0));
      var answers = new ArrayList<Answer>();
      var random = new Random(1);
      while (answers.size() < 60) {
        answers.add(target.answer(mix.next(now, random), now));
      }
      target.stop();
      assertEquals(
          new Verdict(60, 0, 0, List.of()), new Oracle(world, feed.receipts()).check(answers));
    }
  }
}
