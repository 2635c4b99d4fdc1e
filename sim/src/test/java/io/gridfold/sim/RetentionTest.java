package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.client.Client.naming;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.gridfold.api.Changes;
import io.gridfold.api.Sending;
import io.gridfold.api.Service;
import io.gridfold.api.Service.Written;
import io.gridfold.node.salvage.Salvage;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a retention drops, refuses and lets in again, also when the clocks are wrong. */
class RetentionTest {
  private static final long DAY = 86_400_000;

  private final World world = new World(1);
  private final Rig rig = Rig.start(world, Settings.standard(256 << 20), 3, 3);
  private final long start = world.nowMillis();
  private Member gateway;

  @BeforeEach
  void createADataset() {
    rig.health().await();
    gateway = rig.health().inLedger("member").getFirst();
    call(node -> node.create("noise"));
  }

  @Test
  void rowsPastTheRetentionAreCountedAsExpiredAndNeverAppear() {
    retain(7 * DAY);
    assertEquals(2, write(30, 8, 6).expired());
    assertEquals(1, count());
    retain(0);
    assertEquals(1, count());
  }

  @Test
  void aLongerRetentionLetsOlderRowsInButBringsNoneBack() {
    write(40, 20, 10, 1);
    retain(5 * DAY);
    retain(30 * DAY);
    assertEquals(1, count());
    assertEquals(1, write(40, 20, 1).expired());
    assertEquals(2, count());
    retain(0);
    assertEquals(0, write(50).expired());
    world.runFor(20 * SECONDS);
    rig.cluster().members().forEach(member -> member.host().losePower());
    rig.health().await();
    assertEquals(3, count());
  }

  @Test
  void aSalvageBringsNoDroppedRowBack() {
    write(40, 20, 1);
    retain(5 * DAY);
    retain(0);
    write(30);
    world.runFor(SECONDS);
    var days = new TreeSet<Long>();
    new Salvage(Map.of("node", gateway.host().disk().durable()), Map.of())
        .read(
            page ->
                Arrays.stream(page.rows().timeMillis(), 0, page.rows().size())
                    .forEach(time -> days.add((start - time) / DAY)),
            loss -> fail(loss.what()));
    assertEquals(Set.of(1L, 30L), days);
  }

  @Test
  void aJumpOfAllClocksDropsNothingThatHadDaysLeft() {
    write(29, 1);
    retain(30 * DAY);
    skewAllClocks(365 * DAY);
    world.runFor(20 * SECONDS);
    assertTrue(horizon() <= start - 30 * DAY + 2 * (world.nowMillis() - start));
    assertTrue(lags());
    skewAllClocks(0);
    world.runFor(2 * SECONDS);
    assertFalse(lags());
    assertEquals(0, write(2).expired());
    assertEquals(3, count());
  }

  @ParameterizedTest
  @ValueSource(longs = {300_000, 3_600_000})
  void afterAJumpOfOverAnHourTheHorizonKeepsToTheTrueTime(long retentionMillis) {
    retain(retentionMillis);
    skewAllClocks(2 * 3_600_000);
    world.runFor(200 * SECONDS);
    long earlyMillis = horizon() - (world.nowMillis() - retentionMillis);
    assertTrue(earlyMillis <= 0 && earlyMillis > -45_000, earlyMillis + " ms early");
    assertTrue(lags());
    retain(retentionMillis);
    assertFalse(lags());
  }

  @Test
  void aLongerRetentionDropsNothingThoughAllClocksHaveJumped() {
    retain(5 * DAY);
    write(4, 1);
    skewAllClocks(365 * DAY);
    world.runFor(20 * SECONDS);
    retain(30 * DAY);
    world.runFor(20 * SECONDS);
    assertEquals(2, count());
    assertTrue(lags());
  }

  @Test
  void norDoesItWhenItIsSentAgainAfterALostReply() {
    retain(5 * DAY);
    write(4, 1);
    skewAllClocks(365 * DAY);
    world.runFor(20 * SECONDS);
    long meantAt = call(node -> CompletableFuture.completedFuture(node.adminCut()));
    for (int sent = 0; sent < 2; sent++) {
      call(node ->
          node.sent(new Sending(node.adminCut(), Changes.ANY_ADMIN_CUT, meantAt))
              .setRetention("noise", 30 * DAY));
    }
    assertEquals(2, count());
    retain(30 * DAY);
    assertEquals(0, count());
  }

  @ParameterizedTest
  @ValueSource(longs = {60_000, 30 * DAY})
  void aJumpOfAllClocksMakesNoLeapAfterTheHorizonHasStoodStill(long retentionMillis) {
    retain(retentionMillis);
    gateway.host().skewWallClock(-DAY);
    world.runFor(700 * SECONDS);
    long before = horizon();
    skewAllClocks(365 * DAY);
    world.runFor(3 * SECONDS);
    long stepMillis = Math.clamp(retentionMillis / 100, 1_000, 600_000);
    assertTrue(horizon() > before);
    assertTrue(horizon() - before <= stepMillis + 16_000, horizon() - before + " ms");
  }

  @Test
  void oneWrongClockMovesNoHorizon() {
    retain(60_000);
    for (long skew : new long[] {DAY, -DAY}) {
      long before = horizon();
      gateway.host().skewWallClock(skew);
      world.runFor(10 * SECONDS);
      assertTrue(horizon() >= before && horizon() <= world.nowMillis() - 60_000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norBesideAMemberThatHasJustFallenSilent(boolean setsAgain) {
    rig.health().inLedger("member").getLast().host().pause();
    world.runFor(3 * SECONDS / 2);
    retain(60_000);
    long before = horizon();
    gateway.host().skewWallClock(-DAY);
    world.runFor(SECONDS);
    if (setsAgain) {
      retain(60_000);
    }
    assertEquals(before, horizon());
  }

  @Test
  void norBesideAMemberWhoseHeartbeatsComeLate() {
    var distant = rig.health().inLedger("member").getLast().host();
    world.network().setDelay((from, _, _) -> from.equals(distant) ? 2 * SECONDS : 0);
    world.runFor(5 * SECONDS);
    retain(60_000);
    long before = horizon();
    gateway.host().skewWallClock(-DAY);
    world.runFor(SECONDS);
    assertTrue(horizon() >= before, "the horizon fell");
    retain(60_000);
    assertTrue(horizon() >= before, "setting it again lowered it");
  }

  @ParameterizedTest
  @ValueSource(longs = {-30 * DAY, 30 * DAY})
  void aRetentionThatIsSetBesideOneWrongClockDropsJustWhatItShould(long skewMillis) {
    write(3, 0);
    gateway.host().skewWallClock(skewMillis);
    world.runFor(2 * SECONDS);
    retain(DAY);
    assertEquals(1, count());
  }

  @Test
  void norDoesItTrustAClockThatNoOtherAgreesWith() {
    write(3, 0);
    List<Member> members = rig.cluster().members();
    members.get(1).host().skewWallClock(200 * DAY);
    members.get(2).host().skewWallClock(400 * DAY);
    world.runFor(2 * SECONDS);
    retain(DAY);
    assertEquals(1, count());
  }

  @Test
  void aHorizonThatWasSetByWrongClocksFallsWhenTheyComeBack() {
    skewAllClocks(365 * DAY);
    world.runFor(SECONDS);
    retain(DAY);
    skewAllClocks(0);
    world.runFor(2 * SECONDS);
    assertEquals(1, write(2, 0).expired());
    assertEquals(1, count());
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000 * DAY, World.EPOCH_MILLIS})
  void aStartWithAllClocksUnsetLeavesNoLag(long behindMillis) {
    write(20, 1);
    retain(30 * DAY);
    skewAllClocks(-behindMillis);
    outage(SECONDS);
    world.runFor(5 * SECONDS);
    skewAllClocks(0);
    world.runFor(10 * SECONDS);
    assertFalse(lags());
    assertEquals(1, write(31, 29).expired());
    assertEquals(3, count());
  }

  @ParameterizedTest
  @CsvSource({"3, 30", "3, 40", "3, 25", "2, 30", "2, 40"})
  void norDoesARetentionThatIsSetWhileClocksAreUnset(int unset, int days) {
    write(20, 1);
    retain(30 * DAY);
    rig.cluster().members().stream()
        .limit(unset)
        .forEach(member -> member.host().skewWallClock(-World.EPOCH_MILLIS));
    world.runFor(2 * SECONDS);
    retain(days * DAY);
    skewAllClocks(0);
    world.runFor(10 * SECONDS);
    int keptDays = Math.max(days, 30);
    assertEquals(1, write(keptDays + 1, days - 1).expired());
    assertEquals(3, count());
  }

  @Test
  void norOneThatIsLengthenedBesideTheUnsetClockOfAPair() {
    retain(30 * DAY);
    Member lost = rig.health().inLedger("member").getLast();
    rig.cluster().holdDown(lost);
    lost.host().crash();
    gateway.host().skewWallClock(-World.EPOCH_MILLIS);
    world.runFor(5 * SECONDS);
    retain(40 * DAY);
    assertEquals(1, write(41, 39).expired());
    retain(0);
    assertEquals(0, write(41).expired());
  }

  @Test
  void aFirstRetentionThatIsSetWhileClocksAreUnsetWorksOnceTheyAreRight() {
    skewAllClocks(-World.EPOCH_MILLIS);
    world.runFor(2 * SECONDS);
    retain(30 * DAY);
    skewAllClocks(0);
    world.runFor(60 * SECONDS);
    assertFalse(lags(), "the horizon lags");
  }

  @Test
  void soDoesAShorterOneThoughAllRestartAndItTrustsNoLaterJump() {
    write(200, 100, 1);
    retain(365 * DAY);
    skewAllClocks(-World.EPOCH_MILLIS);
    world.runFor(2 * SECONDS);
    retain(7 * DAY);
    outage(SECONDS);
    skewAllClocks(0);
    world.runFor(10 * SECONDS);
    assertEquals(1, count());
    skewAllClocks(30 * DAY);
    world.runFor(10 * SECONDS);
    assertEquals(1, count());
  }

  @Test
  void afterAnOutageTheHorizonLagsAndCatchesUp() {
    retain(60_000);
    long before = horizon();
    outage(100 * SECONDS);
    assertTrue(horizon() - before < 50_000);
    assertTrue(lags());
    world.runFor(120 * SECONDS);
    assertFalse(lags());
    assertTrue(Math.abs(world.nowMillis() - 60_000 - horizon()) <= 2_000);
  }

  @Test
  void settingTheSameRetentionEndsALagAtOnce() {
    retain(60_000);
    outage(100 * SECONDS);
    retain(60_000);
    assertTrue(Math.abs(world.nowMillis() - 60_000 - horizon()) <= 1_000);
  }

  /** The middle one of the three clocks is then the paused member's last heartbeat. */
  @Test
  void settingItAgainLowersNoHorizonBesideOneWrongClockAndOnePausedMember() {
    rig.health().inLedger("member").getLast().host().pause();
    world.runFor(SECONDS / 2);
    retain(60_000);
    long before = horizon();
    gateway.host().skewWallClock(-10_000);
    world.runFor(SECONDS / 3);
    retain(60_000);
    assertTrue(horizon() >= before, "the horizon falls");
  }

  private void outage(long nanos) {
    List<Member> members = rig.cluster().members();
    members.forEach(rig.cluster()::holdDown);
    members.forEach(member -> member.host().crash());
    world.runFor(nanos);
    members.forEach(rig.cluster()::release);
    world.runFor(SECONDS);
    rig.health().await();
  }

  private void skewAllClocks(long millis) {
    rig.cluster().members().forEach(member -> member.host().skewWallClock(millis));
  }

  private boolean lags() {
    return call(Service::status).warnings().stream()
        .anyMatch(warning -> warning.contains("horizon of noise lags"));
  }

  private long horizon() {
    return call(Service::datasets).datasets().getFirst().horizonMillis();
  }

  private void retain(long millis) {
    call(node -> naming(node).setRetention("noise", millis));
  }

  private Written write(int... days) {
    return call(node -> node.write("noise", daysOld(days)));
  }

  private Rows daysOld(int... days) {
    var rows = new RowsBuilder(days.length);
    for (int age : days) {
      rows.add("mic", start - age * DAY, 1, 2, 3);
    }
    return rows.build();
  }

  private long count() {
    return call(node -> node.aggregate("noise", List.of(Buckets.of(Box.ALL))))
        .totals()
        .getFirst()
        .count(0);
  }

  private <T> T call(Function<Service, CompletableFuture<T>> request) {
    CompletableFuture<T> done = request.apply(gateway.service().orElseThrow());
    world.runUntil(done::isDone, 6 * SECONDS);
    assertTrue(done.isDone());
    return done.join();
  }
}
