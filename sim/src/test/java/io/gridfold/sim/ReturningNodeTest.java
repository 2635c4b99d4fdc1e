package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.merge.MergeMessage;
import io.gridfold.node.Node;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.tile.TileMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a node does for clients that do not wait until it is ready. */
class ReturningNodeTest {
  private static final int BURST = 1_000;

  private final Scene scene = new Scene(1, Settings.standard(2L << 30), 3);
  private final Member member = scene.nodes().getLast();
  private final List<Node> started = new ArrayList<>();

  @BeforeEach
  void write() {
    scene.write(member, scene.newReadings(100));
  }

  @Test
  void itPassesEverythingOnWhileItCatchesUp() {
    scene.swallow(
        (to, message) -> to.equals(member.host()) && message instanceof MergeMessage.Slices);
    restartCold(List.of(member));

    write();
    scene.ask(member);
    assertEquals(BURST, answeredOfABurst(member));
    assertTrue(member.service().orElseThrow().whyUnready().contains("catching up"));
    assertTrue(scene.rig.history().check().exact() > 0);
  }

  @Test
  void nobodySearchesThereUntilItIsWarm() {
    restartCold(List.of(member));
    assertEquals("this node is warming up", member.service().orElseThrow().whyUnready());
    assertFalse(member.serves());
    var reads = new ArrayList<TileMessage.Read>();
    scene.swallow((to, message) ->
        to.equals(member.host()) && message instanceof TileMessage.Read read && !reads.add(read));

    long before = searchedWhole();
    assertEquals(BURST, answeredOfABurst(member));
    assertEquals(before, searchedWhole());
    assertEquals(List.of(), reads);

    started.getLast().endWarmUp();
    scene.world.runFor(SECONDS);
    assertEquals(BURST, answeredOfABurst(member));
    assertTrue(searchedWhole() - before > BURST / 2);
  }

  @Test
  void itSearchesIfNoOtherIsFitter() {
    restartCold(scene.nodes());
    assertTrue(member.serves());
    assertEquals(BURST, answeredOfABurst(member));

    long before = searchedWhole();
    assertEquals(BURST, answeredOfABurst(member));
    assertTrue(searchedWhole() - before > BURST / 2);
  }

  @Test
  void itRefusesAtOnceUntilItHasAFreshCut() {
    scene.nodes().subList(0, 2).forEach(scene.rig.cluster()::holdDown);
    restartCold(scene.nodes());

    assertTrue(member.service().orElseThrow().isStarting());
    assertTrue(askABurst(member).stream().allMatch(CompletableFuture::isCompletedExceptionally));
  }

  @Test
  void andAfterAPowerLossUntilItHasCaughtUp() {
    scene.swallow((_, message) -> message instanceof MergeMessage.Slices);
    restartCold(scene.nodes());
    assertTrue(askABurst(member).stream().allMatch(CompletableFuture::isCompletedExceptionally));

    scene.swallow((_, _) -> false);
    scene.world.runFor(10 * SECONDS);
    assertEquals(BURST, answeredOfABurst(member));
  }

  @Test
  void theClusterOutlivesAPeerThatStopsWhileItWarmsUp() {
    restartCold(List.of(member));
    scene.rig.cluster().holdDown(scene.nodes().getFirst());
    scene.nodes().getFirst().host().crash();

    scene.write(scene.nodes().get(1), scene.newReadings(10));
    scene.ask(scene.nodes().get(1));
    assertEquals(BURST, answeredOfABurst(member));
    assertTrue(scene.rig.history().check().exact() > 0);
  }

  private void restartCold(List<Member> members) {
    for (Member one : members) {
      one.prepareWith(node -> {
        node.beginWarmUp();
        started.add(node);
      });
      one.host().crash();
    }
    scene.world.runFor(10 * SECONDS);
    assertFalse(members.stream().anyMatch(Member::isReady));
  }

  private long searchedWhole() {
    return scene.world.meters().count("gridfold_queries_local_total");
  }

  private List<CompletableFuture<Service.Answer>> askABurst(Member through) {
    var everything = List.of(Buckets.of(Box.ALL));
    var answers = new ArrayList<CompletableFuture<Service.Answer>>();
    through
        .host()
        .run(() ->
            Stream.generate(() -> through.service().orElseThrow().aggregate("d", everything))
                .limit(BURST)
                .forEach(answers::add));
    return answers;
  }

  private long answeredOfABurst(Member through) {
    var answers = askABurst(through);
    scene.world.runFor(SECONDS);
    assertTrue(answers.stream().allMatch(CompletableFuture::isDone));
    return answers.stream().filter(answer -> !answer.isCompletedExceptionally()).count();
  }
}
