package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.client.Client.naming;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import io.gridfold.api.RestoreStep;
import io.gridfold.api.Service;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.Periods;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A dataset takes only its declared measurements, through whichever nodes its writes come. */
class MeasurementsTest {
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
  void ofTwoWritesThatMakeADatasetOneWinsUnlessTheyAgree() {
    var cars = write(one, "=cars");
    var coolant = write(other, "=coolant");
    boolean carsLost = await(cars).isCompletedExceptionally();
    assertReadAgain(carsLost ? cars : coolant);
    await(carsLost ? coolant : cars).join();
    assertEquals(carsLost ? "=coolant" : "=cars", declared());
    await(
            CompletableFuture.allOf(
                one.write("air", Tags.NONE, "=ozone", row()),
                other.write("air", Tags.NONE, "=ozone", row())))
        .join();
  }

  @Test
  void aDeclarationLastsUntilItsDatasetIsDeleted() {
    await(one.declare("fleet", Measurements.declaring(List.of("cars")))).join();
    await(one.create("fleet")).join();
    await(one.declare("fleet", Tags.parse("heading"))).join();
    await(naming(one).setRetention("fleet", 3_600_000)).join();
    await(one.setRetention("fleet", 0)).join();
    await(one.createForLines("fleet", "=coolant")).join();
    assertEquals("=cars", declared());

    await(naming(one).delete("fleet")).join();
    await(write(other, "=coolant")).join();
    assertReadAgain(write(one, "=cars"));
  }

  @Test
  void onlyADatasetThatWasNeverWrittenTakesTheMeasurementThatItIsOffered() {
    await(one.create("fleet")).join();
    await(other.createForLines("fleet", "=cars")).join();
    await(one.createForLines("fleet", "=coolant")).join();
    assertEquals("=cars", declared());

    await(naming(one).delete("fleet")).join();
    await(one.write("fleet", row())).join();
    await(other.createForLines("fleet", "=cars")).join();
    assertEquals("fleet", declared());
    world.runFor(120 * SECONDS);
    await(other.createForLines("fleet", "=cars")).join();
    assertEquals("fleet", declared());
  }

  /** The offer comes at each step of the write's way, so some would share their cut. */
  @Test
  void anOfferAndAWriteOfAnotherMeasurementNeverBothSucceed() {
    var outcomes = new HashSet<Boolean>();
    rig.health().inLedger("leader").getFirst().host().setSyncNanos(SECONDS / 200);
    rig.health().inLedger("member").forEach(node -> node.host().setSyncNanos(SECONDS / 200));
    for (int step = -40; step < 40; step++) {
      String name = "fleet" + (step + 40);
      await(one.create(name)).join();
      world.runFor(SECONDS / 5);
      // While its entry is on its way, the others wait for the next.
      var _ = other.write("noise", row());
      world.runFor((step + 40) % 8 * SECONDS / 2_000);
      var offer = step < 0 ? other.createForLines(name, "=cars") : null;
      world.runFor(Math.max(0, -step) * SECONDS / 1_000);
      var write = one.write(name, Tags.NONE, name, row());
      world.runFor(Math.max(0, step) * SECONDS / 1_000);
      await(offer == null ? other.createForLines(name, "=cars") : offer).join();
      var _ = await(write);
      world.runFor(SECONDS / 5);
      boolean declared = one.measurements(name).areDeclared();
      assertEquals(declared, !await(one.wasWritten(name)).join(), name);
      outcomes.add(declared);
    }
    assertEquals(2, outcomes.size());
  }

  @Test
  void aRestoredDatasetHasItsDeclaration() {
    await(one.restore("fleet", RestoreStep.beginning(Tags.NONE, "=cars", "a", Periods.ALL, 0), 0))
        .join();
    assertEquals("=cars", declared());
    assertReadAgain(write(other, "=coolant"));
  }

  @Test
  void noWriteTeachesADatasetThatExistsAndTheStatusAsksForADeclaration() {
    await(one.write("fleet", row())).join();
    assertReadAgain(write(one, "=cars"));
    await(write(one, "fleet")).join();
    assertEquals("fleet", declared());

    one.noteUndeclaredLines("fleet");
    assertTrue(statusAsksForADeclaration());
    await(other.declare("fleet", Measurements.declaring(List.of("cars")))).join();
    assertFalse(statusAsksForADeclaration());
    await(write(one, "=cars")).join();
  }

  /** It has left out the lines of trucks. */
  @Test
  void aWriteIsReadAgainIfItsNodeHadYetToHearOfADeclaration() {
    await(write(one, "=cars")).join();
    deafenOne();
    await(other.declare("fleet", Measurements.declaring(List.of("cars", "trucks")))).join();
    assertReadAgain(writeAsTheNodeHearsAgain("=cars"));
  }

  @Test
  void aWriteDeclaresAtANodeThatHasYetToHearOfADeletion() {
    deleteUnheard();
    await(writeAsTheNodeHearsAgain("=cars")).join();
    assertReadAgain(write(other, "=coolant"));
    await(write(other, "=cars")).join();
  }

  @Test
  void andItIsRefusedIfAnotherMeasurementHasMadeTheDatasetAgain() {
    deleteUnheard();
    await(naming(other).createForLines("fleet", "=coolant")).join();
    assertReadAgain(writeAsTheNodeHearsAgain("=cars"));
  }

  /** Leaves {@link #one} deaf, with a dataset of cars that {@link #other} has deleted. */
  private void deleteUnheard() {
    await(write(one, "=cars")).join();
    deafenOne();
    await(naming(other).delete("fleet")).join();
  }

  private void deafenOne() {
    world.runFor(SECONDS);
    Member deaf = rig.health().inLedger("member").getFirst();
    world.network().setFilter((_, to, _) -> to != deaf.host());
  }

  private CompletableFuture<?> writeAsTheNodeHearsAgain(String quantity) {
    var write = one.sentAfter(other.adminCut()).write("fleet", Tags.NONE, quantity, row());
    world.runFor(SECONDS / 10);
    world.network().setFilter((_, _, _) -> true);
    return write;
  }

  @Test
  void aWriteThatIsRefusedAsTooLargeDeclaresNothing() {
    Member small = rig.health().inLedger("member").getLast();
    small.resize(Settings.standard(36 << 20));
    small.host().crash();
    world.runFor(SECONDS);
    rig.health().await(small::isReady, "it does not start");
    var rows = new RowsBuilder(60_000);
    while (rows.size() < 60_000) {
      rows.add("x".repeat(64), world.nowMillis(), 0, 0, rows.size());
    }
    var large = await(one.write("fleet", Tags.NONE, "=coolant", rows.build()));
    assertEquals(Refusal.Reason.TOO_LARGE, ((Refusal) large.exceptionNow()).reason());
    await(one.write("fleet", Tags.NONE, "=cars", row())).join();
  }

  @Test
  void oneWhoseNodeDiesLeavesADatasetThatIsKnownToBeEmpty() {
    Member gateway = rig.health().inLedger("member").getFirst();
    long before = other.commandCut();
    var stray = one.write("fleet", Tags.NONE, "=coolant", row());
    world.runUntil(() -> other.commandCut() > before, 6 * SECONDS);
    assertFalse(stray.isDone());
    gateway.host().crash();
    world.runFor(10 * SECONDS);
    assertFalse(await(other.wasWritten("fleet")).join());
    await(other.declare("fleet", Measurements.declaring(List.of("cars")))).join();
    await(write(other, "=cars")).join();
    assertTrue(await(other.wasWritten("fleet")).join());
  }

  private static CompletableFuture<Service.Written> write(Service node, String measurements) {
    return node.write("fleet", Tags.NONE, measurements, row());
  }

  private String declared() {
    await(other.datasets()).join();
    return other.measurements("fleet").text();
  }

  private boolean statusAsksForADeclaration() {
    world.runFor(3 * SECONDS);
    return await(other.status()).join().warnings().stream()
        .anyMatch(warning -> warning.contains("gridfold measurements fleet"));
  }

  private static Rows row() {
    return new RowsBuilder(1).add("a", World.EPOCH_MILLIS, 1, 2, 3).build();
  }

  private void assertReadAgain(CompletableFuture<?> write) {
    assertInstanceOf(Refusal.TagsChanged.class, await(write).exceptionNow());
  }

  private <T> CompletableFuture<T> await(CompletableFuture<T> done) {
    world.runUntil(done::isDone, 6 * SECONDS);
    assertTrue(done.isDone());
    return done;
  }
}
