package io.gridfold.control.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.gridfold.consensus.Group;
import io.gridfold.control.FakeLeader;
import io.gridfold.control.health.Reach;
import io.gridfold.env.NodeId;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A thousand nodes on machines of their own. Only the last is in a third zone. */
class VoterChoiceTest {
  private static final List<NodeId> NODES =
      IntStream.range(0, 1_000).mapToObj(i -> new NodeId("n" + i)).toList();

  private final FakeLeader leader = new FakeLeader();

  VoterChoiceTest() {
    leader.commit(draft -> {
      for (int i = 0; i < NODES.size(); i++) {
        String zone = i == NODES.size() - 1 ? "third" : i % 2 == 0 ? "" : "second";
        draft.nodes.add(FakeLeader.node(NODES.get(i), "m" + i, zone));
      }
    });
  }

  private List<NodeId> next(List<NodeId> voters) {
    var reach = new Reach(leader.context, leader.heartbeats);
    var group = new Group(1, voters, List.of());
    return new VoterChoice(leader.context, leader.heartbeats, _ -> false, reach, group).next();
  }

  @Test
  void theOneNodeThatGainsIsFound() {
    List<NodeId> voters = next(NODES.subList(0, 5));
    assertEquals(
        List.of(NODES.get(1), NODES.get(2), NODES.get(3), NODES.get(4), NODES.getLast()), voters);
    assertEquals(voters, next(voters));
  }

  /** It runs on the leader's main loop three times a second. Weighing each node took 40 MB. */
  @Test
  void nodesThatAreAlikeAreWeighedOnce() {
    List<NodeId> voters = next(NODES.subList(0, 5));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    next(voters);
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;
    assertTrue(bytes < 4 << 20, bytes + " bytes");
  }
}
