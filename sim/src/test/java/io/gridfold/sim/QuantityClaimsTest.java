package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.client.Client.naming;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import io.gridfold.api.RestoreStep;
import io.gridfold.api.Service;
import io.gridfold.reading.Periods;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A dataset takes one quantity, through whichever nodes its writes come. */
class QuantityClaimsTest {
  private final World world = new World(1);
  private final Rig rig = Rig.start(world, Settings.standard(256 << 20), 3, 3);
  private Service one;
  private Service other;

  @BeforeEach
  void start() {
    rig.health().await();
    world.runFor(10 * SECONDS);
    one = rig.health().inLedger("member").getFirst().service().orElseThrow();
    other = rig.health().inLedger("member").getLast().service().orElseThrow();
  }

  @Test
  void ofTwoClaimsAtOnceOneWinsUnlessTheyAgree() {
    var speed = one.claimQuantity("fleet", "speed");
    var coolant = other.claimQuantity("fleet", "coolant");
    boolean speedLost = await(speed).isCompletedExceptionally();
    assertRefused(speedLost ? speed : coolant);
    await(speedLost ? coolant : speed).join();
    await(
            CompletableFuture.allOf(
                one.claimQuantity("air", "ozone"), other.claimQuantity("air", "ozone")))
        .join();
  }

  @Test
  void aClaimLastsUntilItsDatasetIsDeleted() {
    await(one.create("fleet")).join();
    await(one.claimQuantity("fleet", "speed")).join();
    await(one.declare("fleet", Tags.parse("heading"))).join();
    await(naming(one).setRetention("fleet", 3_600_000)).join();
    await(one.setRetention("fleet", 0)).join();
    assertRefused(other.claimQuantity("fleet", "coolant"));
    await(other.claimQuantity("fleet", "speed")).join();

    await(naming(one).delete("fleet")).join();
    await(other.claimQuantity("fleet", "coolant")).join();
    assertRefused(one.claimQuantity("fleet", "speed"));
  }

  @Test
  void aStrayLineDoesNotLockOutWhatAnOlderDatasetIsNamedFor() {
    await(one.create("speed")).join();
    await(one.claimQuantity("speed", "coolant")).join();
    await(other.claimQuantity("speed", "speed")).join();
    assertRefused(other.claimQuantity("speed", "coolant"));

    await(one.claimQuantity("ozone", "coolant")).join();
    assertRefused(other.claimQuantity("ozone", "ozone"));
  }

  @Test
  void norDoesOneThatIsNamedLikeItLockOutAFeed() {
    await(one.declare("speed", Tags.parse("heading"))).join();
    await(one.claimQuantity("speed", "cars")).join();
    world.runFor(SECONDS);
    await(other.claimQuantity("speed", "cars")).join();
    assertTrue(
        await(one.claimQuantity("speed", "speed")).isCompletedExceptionally(),
        "the stray line is taken");
    await(one.claimQuantity("speed", "cars")).join();
  }

  @Test
  void noFirstLineLocksTheFeedOutOfADatasetThatHasReadings() {
    fill("fleet");
    await(one.claimQuantity("fleet", "coolant")).join();
    await(one.claimQuantity("fleet", "cars")).join();
    await(other.claimQuantity("fleet", "trucks")).join();
    for (int minute = 0; minute < 10; minute += 5) {
      world.runFor(300 * SECONDS);
      await(other.claimQuantity("fleet", "trucks")).join();
      await(one.claimQuantity("fleet", "cars")).join();
    }
    assertRefused(other.claimQuantity("fleet", "ozone"));
    assertRefused(one.claimQuantity("fleet", "coolant"));
    await(other.claimQuantity("fleet", "trucks")).join();
  }

  @Test
  void aSlowFeedThatComesToAnotherNodeEachTimeIsKept() {
    fill("speed");
    await(one.claimQuantity("speed", "trucks")).join();
    world.runFor(180 * SECONDS);
    await(other.claimQuantity("speed", "trucks")).join();
    await(one.claimQuantity("speed", "speed")).join();
    await(one.claimQuantity("speed", "trucks")).join();
  }

  @Test
  void aLineThatIsNamedLikeSuchADatasetEndsItsTrialAtOnce() {
    fill("speed");
    await(one.claimQuantity("speed", "cars")).join();
    world.runFor(60 * SECONDS);
    await(one.claimQuantity("speed", "cars")).join();
    await(one.claimQuantity("speed", "speed")).join();
    assertRefused(other.claimQuantity("speed", "coolant"));
    await(other.claimQuantity("speed", "cars")).join();
  }

  @Test
  void aStrayLineIsRefusedJustAfterARestore() {
    await(one.restore("fleet", RestoreStep.beginning(Tags.NONE, "cars", "a", Periods.ALL, 0), 0))
        .join();
    fill("fleet");
    assertRefused(other.claimQuantity("fleet", "coolant"));
    await(one.claimQuantity("fleet", "cars")).join();
    assertRefused(one.claimQuantity("fleet", "coolant"));
  }

  @Test
  @ExpectedToFail("the stray line is taken")
  void aStrayLineIsRefusedJustAfterAnUpgrade() {
    fill("fleet");
    await(one.claimQuantity("fleet", "cars")).join();
    assertTrue(
        await(one.claimQuantity("fleet", "coolant")).isCompletedExceptionally(),
        "the stray line is taken");
  }

  @Test
  void aWriteClaimsItsQuantity() {
    await(one.write("fleet", Tags.NONE, "cars", row())).join();
    assertRefused(other.write("fleet", Tags.NONE, "coolant", row()));
    await(other.write("fleet", Tags.NONE, "cars", row())).join();
  }

  @Test
  void soDoesOneAtANodeThatHasYetToHearOfADeletion() {
    deleteUnheard();
    await(writeAsTheNodeHearsAgain("cars")).join();
    assertTrue(
        await(other.write("fleet", Tags.NONE, "coolant", row())).isCompletedExceptionally(),
        "a second quantity is taken");
    await(other.write("fleet", Tags.NONE, "cars", row())).join();
  }

  @Test
  void andItIsRefusedIfAnotherQuantityHasMadeTheDatasetAgain() {
    deleteUnheard();
    await(naming(other).claimQuantity("fleet", "coolant")).join();
    assertRefused(writeAsTheNodeHearsAgain("cars"));
  }

  /** Leaves {@link #one} deaf, with a dataset of cars that {@link #other} has deleted. */
  private void deleteUnheard() {
    await(one.write("fleet", Tags.NONE, "cars", row())).join();
    await(one.write("fleet", Tags.NONE, "cars", row())).join();
    world.runFor(SECONDS);
    Member deaf = rig.health().inLedger("member").getFirst();
    world.network().setFilter((_, to, _) -> to != deaf.host());
    await(naming(other).delete("fleet")).join();
  }

  private CompletableFuture<?> writeAsTheNodeHearsAgain(String quantity) {
    var write = one.sentAfter(other.adminCut()).write("fleet", Tags.NONE, quantity, row());
    world.runFor(SECONDS / 10);
    world.network().setFilter((_, _, _) -> true);
    return write;
  }

  @Test
  void aWriteThatIsRefusedAsTooLargeClaimsNothing() {
    Member small = rig.health().inLedger("member").getLast();
    small.resize(Settings.standard(36 << 20));
    small.host().crash();
    world.runFor(SECONDS);
    rig.health().await(small::isReady, "it does not start");
    var rows = new RowsBuilder(60_000);
    while (rows.size() < 60_000) {
      rows.add("x".repeat(64), world.nowMillis(), 0, 0, rows.size());
    }
    var large = await(one.write("fleet", Tags.NONE, "coolant", rows.build()));
    assertEquals(Refusal.Reason.TOO_LARGE, ((Refusal) large.exceptionNow()).reason());
    await(one.write("fleet", Tags.NONE, "cars", row())).join();
  }

  @Test
  @ExpectedToFail("the feed is refused")
  void norDoesOneWhoseNodeDiesBeforeItIsStored() {
    Member gateway = rig.health().inLedger("member").getFirst();
    long before = other.commandCut();
    var stray = one.write("fleet", Tags.NONE, "coolant", row());
    world.runUntil(() -> other.commandCut() > before, 6 * SECONDS);
    assertFalse(stray.isDone());
    gateway.host().crash();
    world.runFor(10 * SECONDS);
    assertFalse(
        await(other.write("fleet", Tags.NONE, "cars", row())).isCompletedExceptionally(),
        "the feed is refused");
  }

  private void fill(String dataset) {
    await(one.write(dataset, Tags.NONE, row())).join();
  }

  private static Rows row() {
    return new RowsBuilder(1).add("a", World.EPOCH_MILLIS, 1, 2, 3).build();
  }

  private void assertRefused(CompletableFuture<?> claim) {
    assertEquals(Refusal.Reason.INVALID, ((Refusal) await(claim).exceptionNow()).reason());
  }

  private <T> CompletableFuture<T> await(CompletableFuture<T> done) {
    world.runUntil(done::isDone, 6 * SECONDS);
    assertTrue(done.isDone());
    return done;
  }
}
