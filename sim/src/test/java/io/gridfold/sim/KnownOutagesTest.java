package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Disk;
import io.gridfold.intake.IntakeMessage.FetchedChunks;
import io.gridfold.intake.IntakeMessage.StoreChunk;
import io.gridfold.node.Assurances;
import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When two running nodes of three serve, and when they must not. The manual lists each case. */
final class KnownOutagesTest {
  private static final String UNSERVED = "two running nodes serve nothing";

  private final Scene scene = new Scene(1, Scene.oneTile().with("pageBytes", 256), 3);
  private final Health health = scene.rig.health();
  private final Member leader = health.inLedger("leader").getFirst();
  private final Member other = health.inLedger("member").getFirst();
  private final Member third = health.inLedger("member").getLast();

  @Test
  void aMemberMayRestartWhileAnotherIsAway() {
    scene.write(leader, scene.newReadings(20));
    stop(third);
    scene.world.runFor(100 * MILLIS);
    other.host().crash();
    assertServes(leader);
  }

  /** The leader and the restarted member have the same disks and messages as in the test above. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotIfItsDiskMayLackWhatItWroteWithTheAbsentOne(boolean reboots) {
    scene.write(leader, scene.newReadings(20));
    scene.world.runFor(100 * MILLIS);
    var old = other.host().disk().snapshot();
    scene.world.network().isolate(List.of(leader.host()));
    scene.write(other, scene.newReadings(5));
    stop(third);
    other.host().stop(reboots);
    other.host().disk().rollBack(old);
    scene.world.network().heal();
    scene.world.runFor(60 * SECONDS);
    var outcomes = new ArrayList<Boolean>();
    scene.rig.client().exportAll(leader, outcomes::add);
    scene.world.runFor(6 * SECONDS);
    assertEquals(List.of(false), outcomes);
    scene.finish();
  }

  @Test
  void aMemberMayDieJustAfterAnotherHasRestarted() {
    scene.write(leader, scene.newReadings(20));
    other.host().crash();
    assertTrue(scene.world.runUntil(other.host()::isUp, 5 * SECONDS));
    scene.world.runFor(MILLIS);
    stop(third);
    assertServes(leader);
  }

  @Test
  void aMemberMayRestartWhileAnothersDiskIsFull() {
    scene.write(leader, scene.newReadings(20));
    third.host().disk().fill(0);
    scene.feed(leader, 20 * SECONDS);
    other.host().crash();
    assertServes(other);
  }

  /** The pair may have acknowledged a write that only the lost one still has. */
  @Test
  void aDroppedMemberThatReturnsDoesNotStandInForALostOne() {
    scene.write(leader, scene.newReadings(20));
    stop(third);
    health.awaitPair(scene.world.nowNanos());
    stop(other);
    scene.rig.cluster().release(third);
    scene.world.runFor(60 * SECONDS);
    var outcomes = new ArrayList<Boolean>();
    scene.rig.client().exportAll(leader, outcomes::add);
    scene.world.runFor(6 * SECONDS);
    assertEquals(List.of(false), outcomes);

    other.host().disk().wipe();
    scene.rig.cluster().release(other);
    assertServes(leader);
  }

  @Test
  void withTrustedDisksTwoServeAfterAPowerCutThatTheThirdDoesNotOutlive() {
    scene.write(leader, scene.newReadings(20));
    trustDisksAndLoseTheThird();
    assertServes(leader);
    scene.write(other, scene.newReadings(5));
    scene.finish();
  }

  /** The last write is only on the lost member, once the harmed one has forgotten it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNoEmptyOrDamagedLogIsTrusted(boolean emptied) {
    scene.world.runFor(100 * MILLIS);
    long nextRecord = other.host().disk().sizeBytes("ledger/log");
    scene.world.network().isolate(List.of(leader.host()));
    scene.write(other, scene.newReadings(5));
    trustDisksAndLoseTheThird();
    scene.world.network().heal();
    if (emptied) {
      other.host().disk().wipe();
    } else {
      other
          .host()
          .start(env -> {
            try (Disk.Editor log = env.disk().edit("ledger/log")) {
              log.write(nextRecord, List.of(new byte[] {1, 2, 3, 4}));
              log.sync();
            }
          });
      other.host().crash();
    }
    for (int start = 0; start < 2; start++) {
      assertFalse(scene.world.runUntil(leader::serves, 60 * SECONDS));
      other.host().reboot();
    }
    scene.finish();
  }

  /** A crash can leave only the second. The third is a last record that a repair has cut off. */
  @ParameterizedTest
  @ValueSource(strings = {"flipped", "torn", "cut off"})
  void aDamagedLastRecordDoesNotPassForATornOne(String end) {
    for (Member node : scene.nodes()) {
      node.assure(new Assurances(List.of(), true, false));
      node.host().crash();
      health.await();
    }
    scene.write(leader, scene.newReadings(20));
    scene.awaitTrim();
    scene.world.network().isolate(List.of(leader.host()));
    scene.write(other, scene.newReadings(5));
    long lastRecord = other.host().disk().sizeBytes("ledger/log");
    scene.write(other, scene.newReadings(5));
    long size = other.host().disk().sizeBytes("ledger/log");
    trustDisksAndLoseTheThird();
    scene.world.network().heal();
    other
        .host()
        .start(env -> {
          try (Disk.Editor log = env.disk().edit("ledger/log")) {
            switch (end) {
              case "flipped" -> log.write(size - 4, List.of(new byte[] {1, 2, 3, 4}));
              case "torn" -> log.write(size, List.of(new byte[] {0, 0, 1, 0, 5, 6, 7, 8, 9}));
              default -> log.truncate(lastRecord);
            }
            log.sync();
          }
        });
    other.host().crash();
    for (int start = 0; start < 2; start++) {
      assertEquals(end.equals("torn"), scene.world.runUntil(leader::serves, 60 * SECONDS));
      assertEquals(!end.equals("torn"), other.waitsWith("may have lost its last records"));
      other.host().reboot();
    }
    scene.finish();
  }

  /** Only the harmed log and the emptied one had the last write. */
  @ParameterizedTest
  @ValueSource(strings = {"middle", "end", "end of a first run", "cut off", "middle, untrusted"})
  void norDoesADamagedLogVouchForTheHistoryBesideAnEmptyOne(String harm) {
    boolean trusts = !harm.endsWith("untrusted");
    for (Member node : scene.nodes()) {
      node.assure(new Assurances(List.of(), trusts, false));
      node.host().crash();
      if (harm.endsWith("first run") && node.equals(other)) {
        node.host().disk().wipe();
      }
      health.await();
    }
    scene.write(leader, scene.newReadings(20));
    scene.awaitTrim();
    scene.world.network().isolate(List.of(leader.host()));
    scene.write(other, scene.newReadings(5));
    long nextRecord = other.host().disk().sizeBytes("ledger/log");
    scene.write(other, scene.newReadings(5));
    scene.write(other, scene.newReadings(5));
    long size = other.host().disk().sizeBytes("ledger/log");
    loseTheThirdInAPowerCut(trusts);
    third.host().disk().wipe();
    scene.world.network().heal();
    other
        .host()
        .start(env -> {
          try (Disk.Editor log = env.disk().edit("ledger/log")) {
            switch (harm) {
              case "middle", "middle, untrusted" ->
                  log.write(nextRecord + 12, List.of(new byte[] {1, 2, 3, 4}));
              case "end", "end of a first run", "end, untrusted" ->
                  log.write(size - 4, List.of(new byte[] {1, 2, 3, 4}));
              default -> log.truncate(nextRecord);
            }
            log.sync();
          }
        });
    other.host().crash();
    assertFalse(scene.world.runUntil(leader::serves, 30 * SECONDS));
    scene.rig.cluster().release(third);
    for (int start = 0; start < 2; start++) {
      scene.world.runFor(30 * SECONDS);
      assertFalse(leader.serves(), "it serves without the last write");
      assertTrue(other.waitsWith("a majority, have lost their logs"));
      other.host().reboot();
    }
  }

  @Test
  @ExpectedToFail("it serves without the last write")
  void norDoesOneWhoseLastRecordIsDamagedThoughDisksAreNotTrusted() {
    norDoesADamagedLogVouchForTheHistoryBesideAnEmptyOne("end, untrusted");
  }

  @Test
  void writesThatAPowerCutTearsDoNotMakeTrustedDisksWait() {
    scene.nodes().forEach(node -> node.assure(new Assurances(List.of(), true, false)));
    scene.nodes().forEach(node -> node.host().crash());
    for (int calls = 1; calls <= 12; calls++) {
      health.await();
      long starts = other.host().starts();
      other.host().crashAtDiskCall(calls, true);
      while (other.host().isUp() && other.host().starts() == starts) {
        scene.rig.client().write(leader, scene.dataset.newBatch(scene.newReadings(1)), _ -> {});
        scene.world.runFor(MILLIS);
      }
      trustDisksAndLoseTheThird();
      assertTrue(scene.world.runUntil(other::isReady, 60 * SECONDS), "at call " + calls);
      scene.rig.cluster().release(third);
    }
    scene.finish();
  }

  private void trustDisksAndLoseTheThird() {
    loseTheThirdInAPowerCut(true);
  }

  private void loseTheThirdInAPowerCut(boolean trustsDisks) {
    scene.rig.cluster().holdDown(third);
    for (Member node : scene.nodes()) {
      node.assure(new Assurances(List.of(), trustsDisks, false));
      node.host().losePower();
    }
  }

  @Test
  void aPairBearsAnEmptyDiskThoughTheDroppedMemberTookAWrite() {
    scene.write(leader, scene.newReadings(20));
    scene.world.network().isolate(List.of(third.host()));
    health.awaitPair(scene.world.nowNanos());
    scene.world.network().heal();
    scene.world.network().block(List.of(leader.host()), List.of(third.host()));
    scene.world.network().block(List.of(third.host()), List.of(leader.host()));
    scene.swallow((to, message) ->
        to.equals(leader.host())
            && (message instanceof StoreChunk || message instanceof FetchedChunks));
    // It may be refused, since both nodes that can store it are about to lose it.
    var outcomes = new ArrayList<Boolean>();
    scene.rig.client().write(other, scene.dataset.newBatch(scene.newReadings(5)), outcomes::add);
    assertTrue(scene.world.runUntil(() -> !outcomes.isEmpty(), 6 * SECONDS));

    stop(third);
    other.host().crash();
    other.host().disk().wipe();
    scene.swallow((_, _) -> false);
    assertServes(leader);
  }

  @Test
  void anExportOutlivesTheLossOfANodeThatFeedsIt() {
    var four = new Scene(1, Scene.oneTile().with("pageBytes", 256), 4);
    for (int i = 0; i < 20; i++) {
      four.write(four.rig.anyNode(), four.newReadings(20));
    }
    List<Member> replicas = four.replicas();
    Member gateway =
        four.nodes().stream().filter(node -> !replicas.contains(node)).findAny().orElseThrow();
    var opening = gateway.service().orElseThrow().exportAll();
    assertTrue(four.world.runUntil(opening::isDone, 5 * SECONDS));
    var first = opening.join().next();
    assertTrue(four.world.runUntil(first::isDone, 5 * SECONDS));
    assertTrue(first.join().isPresent());
    // One at a time, so that whichever feeds it is hit.
    for (Member replica : replicas) {
      replica.host().crash();
      four.rig.health().await();
    }
    for (boolean more = true; more; ) {
      var page = opening.join().next();
      assertTrue(four.world.runUntil(page::isDone, 60 * SECONDS));
      assertFalse(page.isCompletedExceptionally(), "the export breaks");
      more = page.join().isPresent();
    }
  }

  private void stop(Member node) {
    scene.rig.cluster().holdDown(node);
    node.host().crash();
  }

  private void assertServes(Member node) {
    scene.world.runFor(60 * SECONDS);
    var outcomes = new ArrayList<Boolean>();
    scene.rig.client().exportAll(node, outcomes::add);
    scene.world.runUntil(() -> !outcomes.isEmpty(), 10 * SECONDS);
    assertTrue(outcomes.contains(true), UNSERVED + " after a minute");
    scene.rig.history().check();
  }
}
