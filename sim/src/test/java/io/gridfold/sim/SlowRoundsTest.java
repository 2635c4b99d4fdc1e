package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.ledger.LedgerMessage.AskCut;
import io.gridfold.ledger.LedgerMessage.TellCut;
import io.gridfold.ledger.LedgerMessage.TimedCut;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node asks again quickly for a fresh cut, and then ever less often while answers are slow. */
class SlowRoundsTest {
  private final World world = new World(1);
  private final Rig rig = Rig.start(world, Settings.standard(256 << 20).with("fanOut", 4), 9, 4);
  private Member leaf;
  private Member voter;
  private int asks;

  @BeforeEach
  void findALeafAndAVoter() {
    rig.health().await();
    Set<String> leaves = new HashSet<>();
    world
        .network()
        .setFilter((from, _, message) -> {
          if (message instanceof AskCut ask && ask.relay()) {
            leaves.add(from.id().name());
          }
          return true;
        });
    world.runFor(2 * SECONDS);
    leaf =
        rig.cluster().members().stream()
            .filter(node -> leaves.contains(node.name()))
            .findFirst()
            .orElseThrow();
    voter = rig.health().inLedger("member").getFirst();
  }

  /** Every 30 ms, it would be 66 times. */
  @Test
  void aLeafAsksLessOftenAsItsRoundGoesOn() {
    slowDown(leaf, 2 * SECONDS);
    round(leaf);
    assertTrue(asks <= 20, asks + " asks");
  }

  /** Backing off afresh in each round, it would be 5 times a round. */
  @Test
  void aLeafWhoseRoundsAreAllSlowAsksOnceInEach() {
    slowDown(leaf, 200 * MILLIS);
    rounds(leaf, 5);
    asks = 0;
    rounds(leaf, 10);
    assertTrue(asks <= 15, asks + " asks");
  }

  /** Every 30 ms, it would be 66 times for each of the two others. */
  @Test
  void aVoterAsksTheOthersLessOftenAsItsRoundGoesOn() {
    slowDown(voter, 2 * SECONDS);
    round(voter);
    assertTrue(asks <= 70, asks + " asks");
  }

  @Test
  void onceRoundsAreQuickAgainALostAskCostsLittle() {
    slowDown(leaf, 400 * MILLIS);
    rounds(leaf, 5);
    slowDown(leaf, 0);
    rounds(leaf, 20);
    asks = 0;
    world
        .network()
        .setFilter((from, _, message) ->
            !(from.equals(leaf.host()) && message instanceof AskCut && asks++ == 0));
    long tookNanos = round(leaf);
    assertTrue(asks > 1 && tookNanos < 100 * MILLIS, asks + " asks in " + tookNanos + " ns");
  }

  /** Asking all voters after 5 ms, it would be twice a round. */
  @Test
  void aVoterWhoseRoundsAllTakeTenMillisecondsAsksOnlyAMajority() {
    slowDown(voter, 10 * MILLIS);
    rounds(voter, 10);
    asks = 0;
    rounds(voter, 20);
    assertTrue(asks <= 24, asks + " asks");
  }

  /** Makes the answers to the node late, and counts its asks. */
  private void slowDown(Member node, long nanos) {
    world
        .network()
        .setDelay((_, to, message) ->
            to.equals(node.host()) && (message instanceof TellCut || message instanceof TimedCut)
                ? nanos
                : 0);
    world
        .network()
        .setFilter((from, _, message) -> {
          asks += from.equals(node.host()) && message instanceof AskCut ? 1 : 0;
          return true;
        });
  }

  private void rounds(Member node, int count) {
    for (int i = 0; i < count; i++) {
      round(node);
    }
  }

  /** Lists the datasets, which needs a fresh cut, and says how long that took. */
  private long round(Member node) {
    long startNanos = world.nowNanos();
    CompletableFuture<?> listing = node.service().orElseThrow().datasets();
    assertTrue(world.runUntil(listing::isDone, 5 * SECONDS));
    listing.join();
    return world.nowNanos() - startNanos;
  }
}
