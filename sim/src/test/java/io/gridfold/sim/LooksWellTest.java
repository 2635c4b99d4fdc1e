package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.ConsensusMessage.BootAnswer;
import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import io.gridfold.tile.TileMessage.CopyOffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node that has been ready, and then falls short of its duties, shows as such in the status. */
final class LooksWellTest {
  private final Scene scene = new Scene(1, Scene.oneTile().with("giveUpNanos", 5 * SECONDS), 3);
  private final Health health = scene.rig.health();
  private final Member leader = health.inLedger("leader").getFirst();
  private final Member member = health.inLedger("member").getFirst();

  /** With its log intact, its voucher would let it vote at once. */
  @Test
  void aMemberWhoseDiskWasFullIsNotUpUntilItVotesAgain() {
    scene.write(leader, scene.newReadings(5));
    scene.swallow((to, message) -> to.equals(member.host()) && message instanceof BootAnswer);
    member.host().disk().fill(0);
    scene.feed(leader, SECONDS);
    member.host().disk().loseFile("ledger/log");
    member.host().disk().makeRoom();
    scene.world.runFor(10 * SECONDS);
    assertTrue(health.shows(member, "catching_up"), () -> scene.status().toString());
    assertTrue(health.warns("or the ledger: " + member));
    scene.finish();
  }

  /** It stays ready, since it serves from the other replicas, also while one of those is away. */
  @Test
  void aNodeThatFellBehindInAPauseHasNoHealthyCopy() {
    scene.write(leader, scene.newReadings(5));
    scene.swallow((to, message) -> to.equals(member.host()) && message instanceof CopyOffer);
    member.host().pause();
    scene.world.network().isolate(List.of(member.host()));
    scene.feed(leader, 10 * SECONDS);
    scene.awaitTrim();
    scene.world.network().heal();
    member.host().resume();
    assertFalse(member.isReady());
    assertTrue(scene.world.runUntil(member::isReady, 5 * SECONDS));
    scene.world.runFor(3 * SECONDS);
    assertFalse(scene.status().tiles().getFirst().healthy().contains(member.name()));
    scene.rig.cluster().holdDown(leader);
    leader.host().crash();
    scene.export(member);
    scene.write(member, scene.newReadings(5));
    scene.finish();
  }
}
