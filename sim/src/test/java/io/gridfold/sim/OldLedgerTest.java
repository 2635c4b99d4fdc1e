package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The ledger's first three members have all been replaced, and meet again where nobody else can
 * reach them. One was away all along, and the other two forget the change, one after the other.
 */
class OldLedgerTest {
  private final World world = new World(1);
  private final Rig rig = Rig.start(world, Settings.tiny().with("giveUpNanos", 10 * SECONDS), 6, 6);
  private final List<Member> founders = List.copyOf(rig.cluster().members().subList(0, 3));
  private final Member away = founders.get(0);
  private final Member first = founders.get(1);
  private final Member second = founders.get(2);
  private final Member successor = rig.cluster().members().getLast();
  private SimDisk.Image firstsOldDisk;
  private SimDisk.Image secondsOldDisk;

  private void replaceTheFounders(boolean awayRunsOn) {
    rig.health().await();
    write();
    firstsOldDisk = first.host().disk().snapshot();
    secondsOldDisk = second.host().disk().snapshot();
    if (awayRunsOn) {
      world.network().isolate(List.of(away.host()));
    } else {
      stop(away);
    }
    rig.health().await(() -> rig.health().shows(away, "given_up"), "it is not given up");
    for (Member node : List.of(first, second)) {
      rig.insist("a drain", outcome -> rig.client().drain(successor, node, outcome));
      rig.health().await(() -> rig.health().shows(node, "drained"), "the drain goes on");
    }
    write();
    stop(second);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void formerMembersFormNoSecondLedgerHoweverLongTheyAreAlone(boolean empty, boolean awayRunsOn) {
    replaceTheFounders(awayRunsOn);
    stop(first);
    if (empty) {
      first.host().disk().wipe();
    } else {
      first.host().disk().rollBack(firstsOldDisk);
    }
    rig.cluster().release(first);
    rig.health().await(first::isReady, "it does not get ready");

    // What it learned must be on its disk.
    first.host().losePower();
    second.host().disk().rollBack(secondsOldDisk);
    world.network().heal();
    world.network().isolate(founders.stream().map(Member::host).toList());
    founders.forEach(rig.cluster()::release);
    var answered = new ArrayList<Boolean>();
    for (int round = 0; round < 6; round++) {
      world.runFor(5 * SECONDS);
      founders.forEach(node -> rig.client().exportAll(node, answered::add));
    }
    world.runFor(5 * SECONDS);
    rig.history().check();
    assertEquals(18, answered.size());
    assertFalse(answered.contains(true));

    world.network().heal();
    for (Member node : founders) {
      rig.insist("an export", outcome -> rig.client().exportAll(node, outcome));
    }
    rig.history().check();
  }

  @Test
  void anEmptiedFormerMemberIsNotReadyUntilItHasStoredItsSuccessors() {
    replaceTheFounders(false);
    stop(first);
    first.host().disk().wipe();
    first.host().disk().fill(0);
    rig.cluster().release(first);
    rig.insist("an export", outcome -> rig.client().exportAll(first, outcome));
    assertFalse(world.runUntil(first::isReady, 5 * SECONDS));
    first.host().disk().makeRoom();
    assertTrue(world.runUntil(first::isReady, 5 * SECONDS));
  }

  private void stop(Member node) {
    rig.cluster().holdDown(node);
    node.host().reboot();
  }

  private void write() {
    var reading = new Reading("car", world.nowMillis(), 0, 0, 1);
    var batch = rig.history().dataset("d").newBatch(List.of(reading));
    rig.insist("a write", outcome -> rig.client().write(successor, batch, outcome));
  }
}
