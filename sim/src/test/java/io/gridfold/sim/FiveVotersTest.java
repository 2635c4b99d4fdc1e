package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Five machines bear the loss of any two, and three zones that of any one. */
final class FiveVotersTest {
  private Scene scene;
  private LedgerView newest;

  @ParameterizedTest
  @CsvSource({"aaaa, 3", "aaaaa, 5", "aaabb, 5", "aaabc, 3", "aaabbc, 5", "aaaaabbcd, 5"})
  void theMachinesAndTheirZonesDecideHowManyVote(String zones, int voters) {
    start(zones, Scene.oneTile());
    scene.world.runFor(5 * SECONDS);
    assertEquals(voters, voters().size());
    scene.finish();
  }

  @Test
  void aNodeThatAloneNamesNoZoneIsNamed() {
    List<String> zones = List.of("a", "b", "c", "", "a");
    scene =
        new Scene(
            Rig.start(
                new World(1),
                Scene.oneTile(),
                5,
                5,
                machine -> zones.get(Integer.parseInt(machine.substring(1)))));
    assertTrue(scene.rig.health().warns("name no zone, though others do: n3."));
  }

  @Test
  void anyTwoOfFiveMayBeLostUnderAFeed() {
    for (int one = 0; one < 5; one++) {
      for (int other = 0; other < one; other++) {
        start("aaaaa", Scene.oneTile());
        lose(List.of(scene.nodes().get(one), scene.nodes().get(other)));
        assertEquals(scene.nodes(), voters());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"aaabc", "aabbc", "aaabbbccc"})
  void anyZoneOfThreeMayBeLostUnderAFeed(String zones) {
    for (int zone = 0; zone < 3; zone++) {
      start(zones, Scene.oneTile());
      lose(scene.rig.cluster().on(scene.rig.cluster().zones().get(zone)));
    }
  }

  @Test
  void spareMachinesReplaceTwoLostVoters() {
    start("aaaaaaa", Scene.oneTile());
    lose(voters().subList(0, 2));
    assertEquals(scene.nodes(), voters());
  }

  @Test
  void twoVotersMayComeBackEmptyAtOnce() {
    start("aaaaa", Scene.oneTile());
    scene.awaitTrim();
    for (Member emptied : scene.replicas().subList(0, 2)) {
      emptied.host().reboot();
      emptied.host().disk().wipe();
    }
    scene.finish();
  }

  @Test
  void aVoterMayRebootWhileAnotherIsAway() {
    start("aaaaa", patient().with("dropVoterNanos", 600 * SECONDS));
    scene.rig.cluster().remove(voters().getFirst());
    Member rebooted = voters().getFirst();
    rebooted.host().losePower();
    assertTrue(scene.world.runUntil(rebooted::isReady, 10 * SECONDS));
    scene.rig.cluster().remove(voters().getLast());
    scene.write(rebooted, scene.newReadings(5));
    scene.export(rebooted);
    scene.rig.history().check();
  }

  @Test
  void aSpareMachineReplacesASilentVoterAsSoonAsThreeWouldDropIt() {
    start("aaaa", patient());
    scene.rig.cluster().remove(voters().getFirst());
    scene.rig.health().await(() -> voters().size() == 3, "it is not replaced");
  }

  @Test
  void aDrainLeavesThreeAndItsCancellingBringsFiveBack() {
    start("aaaaa", Scene.oneTile());
    Rig rig = scene.rig;
    Member leaver = rig.health().inLedger("leader").getFirst();
    rig.insist("a drain", outcome -> rig.client().drain(leaver, leaver, outcome));
    rig.health().await(() -> rig.health().shows(leaver, "drained"), "the drain goes on");
    assertEquals(3, voters().size());
    assertFalse(voters().contains(leaver));
    rig.insist("a cancel", outcome -> rig.client().cancelDrain(leaver, leaver, outcome));
    scene.finish();
    assertEquals(5, voters().size());
  }

  @Test
  void aStreamKeepsToThreeZonesWhileOnesOnlyNodeIsDown() {
    start("aabbc", patient());
    Member away = scene.nodes().getLast();
    away.host().pause();
    scene.rig.health().await(() -> scene.rig.health().shows(away, "down"), "it is not down");
    scene.world.runFor(2 * SECONDS);
    scene.write(scene.nodes().getFirst(), scene.newReadings(5));
    assertTrue(newest.map().openStreams().count() >= 3);
    for (var stream : newest.map().openStreams().toList()) {
      var zones = stream.replicas().stream().map(node -> newest.map().node(node).zone());
      assertEquals(3, zones.distinct().count(), stream::toString);
    }
  }

  private static Settings patient() {
    return Scene.oneTile().with("giveUpNanos", 600 * SECONDS);
  }

  /** Each letter is a machine, and names its zone. */
  private void start(String zones, Settings settings) {
    Rig rig =
        Rig.start(
            new World(1),
            settings,
            zones.length(),
            zones.length(),
            machine -> "" + zones.charAt(Integer.parseInt(machine.substring(1))));
    newest = null;
    rig.cluster()
        .watch(
            new Member.Watcher() {
              @Override
              public void onLedger(LedgerView view) {
                newest = newest == null || view.cut() > newest.cut() ? view : newest;
              }
            });
    scene = new Scene(rig);
    scene.write(rig.anyNode(), scene.newReadings(20));
  }

  private List<Member> voters() {
    return scene.rig.health().inLedger("leader", "member");
  }

  private void lose(List<Member> lost) {
    Member left = scene.nodes().stream().filter(node -> !lost.contains(node)).findFirst().get();
    scene.feed(left, SECONDS);
    long lostAtNanos = scene.world.nowNanos();
    lost.forEach(scene.rig.cluster()::remove);
    var answered = new ArrayList<Boolean>();
    for (int i = 0; i < 20; i++) {
      scene.rig.client().exportAll(left, answered::add);
      scene.feed(left, 200 * MILLIS);
    }
    scene.write(left, scene.newReadings(5));
    scene.world.runUntil(() -> answered.size() == 20, 5 * SECONDS);
    assertEquals(20, answered.stream().filter(Boolean::booleanValue).count());
    if (scene.nodes().size() >= 3) {
      scene.rig.health().awaitWithout(lost, lostAtNanos);
      scene.finish();
    }
    scene.rig.history().check();
  }
}
