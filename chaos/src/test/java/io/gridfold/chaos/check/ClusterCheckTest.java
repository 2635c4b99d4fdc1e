package io.gridfold.chaos.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.Event.Owed;
import io.gridfold.chaos.history.Promise;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes a and b serve the clients, and every answer is right. */
class ClusterCheckTest {
  private final Story story = new Story();

  @BeforeEach
  void writeAndRead() {
    story.total(1, story.write(200, 1));
    story.failedQuery(new Call("b", 0, 1, 503, Call.NO_CUT, ""));
  }

  private void names(String node, String id) {
    story.events.add(new Event.ClusterNamed(story.micros, node, id));
  }

  @Test
  void aSecondClusterIsCaughtThoughItOnlyRefuses() {
    names("a", "01");
    names("b", "02");
    assertEquals(Set.of(Promise.ONE_CLUSTER_ANSWERS), story.broken());
  }

  @Test
  void aNodeMayNotStopNamingItsCluster() {
    names("a", "01");
    names("a", "");
    assertEquals(Set.of(Promise.ONE_CLUSTER_ANSWERS), story.broken());
  }

  @Test
  void anUpgradeAndARestoreElsewhereAreLawful() {
    names("a", "01");
    names("b", "");
    names("b", "01");
    names("spare", "02");
    assertEquals(Set.of(), story.broken());
  }

  @Test
  void aNodeThatMustWaitMayNotAnswer() {
    story.duty(Owed.WAIT_TO_JOIN, 0);
    story.duty(Owed.WAIT_FOR_NAME, 0);
    assertEquals(
        Set.of(Promise.ONE_CLUSTER_ANSWERS, Promise.ONE_PROCESS_HAS_A_NAME), story.broken());
  }
}
