package io.gridfold.bench.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BalancerTest {
  @Test
  void nodesThatAreAllSilentStillShareTheLoad() {
    var balancer = new Balancer(4);
    balancer.takeAway(1);
    var picks =
        Stream.generate(() -> {
          for (int node = 0; node < 4; node++) {
            balancer.failed(node, new Reply.Failed(Reply.Failed.SILENT, ""));
          }
          return balancer.pick();
        });
    assertEquals(List.of(0, 2, 3, 0, 2, 3), picks.limit(6).toList());
  }
}
