package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import io.gridfold.intake.IntakeMessage.FetchedChunks;
import io.gridfold.intake.IntakeMessage.StoreChunk;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.map.StreamInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.merge.MergeMessage;
import io.gridfold.sim.check.Attempt;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two machines' disks fill. */
class TwoFullDisksTest {
  private static final long RESERVE_BYTES = 1 << 16;
  private static final Settings SETTINGS = Scene.oneTile().with("reserveBytes", RESERVE_BYTES);

  private Scene scene;

  /** The two hold the tile, and are members of the ledger. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoFullDisksRefuseNoWriteIfThreeHaveRoom(boolean restarted) {
    List<Member> replicas = start();
    for (Member node : replicas.subList(0, 2)) {
      node.host().disk().fill(0);
      if (restarted) {
        node.host().reboot();
      }
    }
    scene.feed(replicas.getLast(), 30 * SECONDS);
    assertTakesWrites(replicas.getLast());
    scene.nodes().forEach(node -> node.host().disk().makeRoom());
    scene.finish();
  }

  /** Each letter is a machine, and names its zone. Capitals fill, and hold the tile if they can. */
  @ParameterizedTest
  @ValueSource(strings = {"Abcbc", "ABcbc", "aBCab"})
  void aFullNodeIsNotKeptForItsZone(String zones) {
    scene = new Scene(Rig.start(new World(1), SETTINGS, 3, 3, machine -> zoneOf(zones, machine)));
    Member first = scene.nodes().getFirst();
    scene.write(first, scene.newReadings(20));
    scene.rig.cluster().join("m3", List.of(first.host().id()));
    Member gateway = scene.rig.cluster().join("m4", List.of(first.host().id()));
    LedgerView ledger = watchLedger();
    List<Host> full =
        scene.nodes().stream()
            .filter(node -> Character.isUpperCase(zones.charAt(scene.nodes().indexOf(node))))
            .map(Member::host)
            .toList();
    full.forEach(host -> host.disk().fill(RESERVE_BYTES / 2));
    scene.feed(gateway, 15 * SECONDS);
    assertTakesWrites(gateway);
    Stream.concat(
            ledger.map().tiles().stream().map(Tile::replicas),
            ledger.map().openStreams().map(StreamInfo::replicas))
        .forEach(nodes -> {
          assertEquals(3, nodes.size());
          assertTrue(full.stream().map(Host::id).noneMatch(nodes::contains), nodes::toString);
        });
    full.forEach(host -> host.disk().makeRoom());
    scene.rig.health().await(() -> !scene.rig.health().warns("share a zone"), "zones stay shared");
    scene.finish();
  }

  /**
   * The tile's replicas in the full zones are its only ones outside the first. Only a tile that is
   * being written is moved.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoFullZonesRefuseWritesAndKeepTheirCopies(boolean beingWritten) {
    scene = new Scene(Rig.start(new World(1), SETTINGS, 3, 3, machine -> zoneOf("abcaa", machine)));
    Member first = scene.nodes().getFirst();
    List<Member> full = List.copyOf(scene.nodes().subList(1, 3));
    scene.write(first, scene.newReadings(20));
    scene.rig.cluster().join("m3", List.of(first.host().id()));
    scene.rig.cluster().join("m4", List.of(first.host().id()));
    scene.rig.health().await();
    if (beingWritten) {
      scene.feed(first, SECONDS);
    }
    full.forEach(node -> node.host().disk().fill(RESERVE_BYTES / 2));
    scene.feed(first, 15 * SECONDS);
    assertRefusesWrites("the disk of node");
    assertTrue(scene.replicas().stream().anyMatch(full::contains));
    full.getLast().host().disk().makeRoom();
    scene.world.runFor(5 * SECONDS);
    assertTakesWrites(first);
    full.getFirst().host().disk().makeRoom();
    scene.finish();
  }

  /** The lost zone's node has been silent for long enough to be forgotten. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostZoneCountsUntilItIsDrained(boolean otherIsFull) {
    scene = new Scene(Rig.start(new World(1), SETTINGS, 5, 5, machine -> zoneOf("abcaa", machine)));
    Member gateway = scene.nodes().getFirst();
    Member other = scene.nodes().get(1);
    Member lost = scene.nodes().get(2);
    scene.write(gateway, scene.newReadings(20));
    scene.rig.cluster().remove(lost);
    scene.world.runFor(12 * SETTINGS.tuning().giveUpNanos() + 30 * SECONDS);
    assertTakesWrites(gateway);
    if (otherIsFull) {
      // Otherwise it may free enough of its own files to be a second zone again.
      keepAt(other.host(), RESERVE_BYTES / 2);
    } else {
      scene.rig.cluster().remove(other);
    }
    scene.world.runFor(30 * SECONDS);
    assertRefusesWrites(otherIsFull ? "the disk of node" : "a write must be stored in two zones");
    scene.rig.insist("a drain", outcome -> scene.rig.client().drain(gateway, lost, outcome));
    scene.world.runFor(5 * SECONDS);
    assertTakesWrites(gateway);
    scene.export(gateway);
    assertTrue(scene.rig.history().check().exact() > 0);
  }

  private void assertRefusesWrites(String cause) {
    var refusals = new TreeSet<String>();
    long cut = scene.rig.history().highestCut();
    writeFor(2, refusals);
    assertEquals(cut, scene.rig.history().highestCut(), "a write is acknowledged");
    assertEquals(1, refusals.size(), refusals::toString);
    assertTrue(refusals.first().startsWith("OVERLOADED " + cause), refusals::toString);
  }

  /** Its tile is no longer written, so only the drain moves it. */
  @ParameterizedTest
  @ValueSource(longs = {RESERVE_BYTES / 2, RESERVE_BYTES + 20_000})
  void aDrainEndsThoughTheRestOfItsZoneHasNoRoom(long matesFreeBytes) {
    scene = new Scene(Rig.start(new World(1), SETTINGS, 3, 3, machine -> zoneOf("abcab", machine)));
    Member leaver = scene.nodes().getFirst();
    Member gateway = scene.nodes().getLast();
    scene.write(gateway, scene.newReadings(2_000));
    scene.awaitTrim();
    Member mate = scene.rig.cluster().join("m3", List.of(gateway.host().id()));
    keepAt(mate.host(), matesFreeBytes);
    scene.rig.cluster().join("m4", List.of(gateway.host().id()));
    scene.world.runFor(10 * SECONDS);
    leaver.host().disk().fill(RESERVE_BYTES / 2);
    scene.rig.insist("a drain", outcome -> scene.rig.client().drain(gateway, leaver, outcome));
    scene.rig.health().await(() -> scene.rig.health().shows(leaver, "drained"), "the drain waits");
    assertEquals(3, scene.status().tiles().getFirst().healthy().size());
    assertFalse(scene.replicas().contains(mate));
    assertTrue(scene.rig.health().warns("share a zone"));

    Member added = scene.rig.cluster().join(leaver.machine(), List.of(gateway.host().id()));
    scene.rig.health().await(() -> scene.replicas().contains(added), "the zone gets no copy");
    scene.export(gateway);
    assertTrue(scene.rig.history().check().exact() > 0);
  }

  @Test
  void soItDoesIfTheRoomGoesOnceTheCopyIsPlanned() {
    scene = new Scene(Rig.start(new World(1), SETTINGS, 3, 3, machine -> zoneOf("abcab", machine)));
    Member leaver = scene.nodes().getFirst();
    Member gateway = scene.nodes().getLast();
    scene.write(gateway, scene.newReadings(2_000));
    scene.awaitTrim();
    Member mate = scene.rig.cluster().join("m3", List.of(gateway.host().id()));
    scene.rig.cluster().join("m4", List.of(gateway.host().id()));
    scene.world.runFor(10 * SECONDS);
    assertFalse(scene.replicas().contains(mate));
    mate.host().pause();
    scene.rig.insist("a drain", outcome -> scene.rig.client().drain(gateway, leaver, outcome));
    scene.rig.health().await(() -> !incoming().isEmpty(), "no copy is planned");
    keepAt(mate.host(), RESERVE_BYTES + 20_000);
    mate.host().resume();
    scene.rig.health().await(() -> scene.rig.health().shows(leaver, "drained"), "the drain waits");
    assertEquals(3, scene.status().tiles().getFirst().healthy().size());
    assertFalse(scene.replicas().contains(mate));
    assertEquals(List.of(), incoming());
    scene.export(gateway);
    assertTrue(scene.rig.history().check().exact() > 0);
  }

  private List<String> incoming() {
    return scene.status().tiles().getFirst().incoming();
  }

  @Test
  void besideAFullZoneNoWriteIsAcknowledgedWithinOne() {
    scene = new Scene(Rig.start(new World(1), SETTINGS, 4, 4, machine -> zoneOf("abcc", machine)));
    Member gateway = scene.nodes().getLast();
    scene.nodes().getFirst().host().disk().fill(RESERVE_BYTES / 2);
    scene.feed(gateway, 5 * SECONDS);
    assertTakesWrites(gateway);
    scene.nodes().get(1).host().setSyncNanos(SECONDS);
    var outcomes = new ArrayList<Boolean>();
    for (int i = 0; i < 10; i++) {
      scene
          .rig
          .client()
          .write(gateway, scene.dataset.newBatch(scene.newReadings(1)), outcomes::add);
      scene.world.runFor(40 * MILLIS);
    }
    assertFalse(outcomes.contains(true));
  }

  @Test
  void norIsAFillingBufferTrimmedOfWhatOnlyOneZoneHasSaved() {
    Settings settings = SETTINGS.with("bufferBytes", 1L << 14);
    scene = new Scene(Rig.start(new World(1), settings, 4, 4, machine -> zoneOf("abcc", machine)));
    Member gateway = scene.nodes().getLast();
    Member lagging = scene.nodes().get(1);
    scene.nodes().getFirst().host().disk().fill(RESERVE_BYTES / 2);
    scene.feed(gateway, 5 * SECONDS);
    scene.swallow((to, message) ->
        to.equals(lagging.host())
            && (message instanceof MergeMessage.Slices
                || message instanceof TileMessage.FileBytes));
    scene.feed(gateway, 15 * SECONDS);
    assertTrue(scene.status().tiles().getFirst().healthy().contains(lagging.name()));
    scene.nodes().getFirst().host().disk().makeRoom();
    scene.finish();
  }

  @ParameterizedTest
  @ValueSource(strings = {"abcc", "abccc"})
  void norIsAWriteAcknowledgedWhileOneZoneIsFullAndAnotherDown(String zones) {
    Settings settings =
        SETTINGS.with("giveUpNanos", 60 * SECONDS).with("dropVoterNanos", 60 * SECONDS);
    int count = zones.length();
    scene =
        new Scene(
            Rig.start(new World(1), settings, count, count, machine -> zoneOf(zones, machine)));
    Member gateway = scene.nodes().getLast();
    scene.nodes().getFirst().host().disk().fill(RESERVE_BYTES / 2);
    scene.feed(gateway, 5 * SECONDS);
    assertTakesWrites(gateway);
    Member down = scene.nodes().get(1);
    scene.rig.cluster().holdDown(down);
    down.host().crash();
    var outcomes = new ArrayList<Boolean>();
    for (int i = 0; i < 300; i++) {
      scene
          .rig
          .client()
          .write(gateway, scene.dataset.newBatch(scene.newReadings(1)), outcomes::add);
      scene.world.runFor(20 * MILLIS);
    }
    assertFalse(outcomes.contains(true));
    assertTrue(scene.rig.health().warns("Writes are refused: the disk"));
    scene.rig.cluster().release(down);
    scene.world.runFor(10 * SECONDS);
    assertTakesWrites(gateway);
  }

  /**
   * The tile lies in two zones, and its only replica in one of them stops. The streams go round it.
   */
  @Test
  void norIsItTrimmedWhileTheOtherZonesReplicaIsDown() {
    Settings settings = SETTINGS.with("bufferBytes", 1L << 14).with("giveUpNanos", 600 * SECONDS);
    scene = new Scene(Rig.start(new World(1), settings, 5, 5, machine -> zoneOf("abcbc", machine)));
    Member gateway = scene.nodes().getFirst();
    gateway.host().disk().fill(RESERVE_BYTES / 2);
    scene.feed(gateway, 10 * SECONDS);
    List<List<Member>> byZone =
        scene.replicas().stream()
            .collect(Collectors.groupingBy(node -> zoneOf("abcbc", node.machine())))
            .values()
            .stream()
            .sorted(Comparator.comparingInt(List::size))
            .toList();
    assertEquals(List.of(1, 2), byZone.stream().map(List::size).toList());
    Member down = byZone.getFirst().getFirst();
    scene.rig.cluster().holdDown(down);
    down.host().crash();
    scene.feed(gateway, 15 * SECONDS);
    // It can catch up only from the buffer.
    scene.swallow((_, message) -> message instanceof TileMessage.FileBytes);
    scene.rig.cluster().release(down);
    assertTrue(scene.world.runUntil(down::isReady, 30 * SECONDS), "only one zone has the rows");
    gateway.host().disk().makeRoom();
    scene.finish();
  }

  /** It is down to its reserve, in which its log goes on. */
  @Test
  void aZonesOnlyMemberKeepsItsVoteThoughItsDiskIsNearlyFull() {
    Settings settings = SETTINGS.with("reserveBytes", 1L << 20);
    scene = new Scene(Rig.start(new World(1), settings, 4, 4, machine -> zoneOf("abcc", machine)));
    Member full =
        scene.nodes().subList(0, 2).stream()
            .filter(node -> !node.equals(leader()))
            .findFirst()
            .orElseThrow();
    scene.swallow((to, message) ->
        to.equals(full.host())
            && (message instanceof StoreChunk || message instanceof FetchedChunks));
    scene.feed(leader(), SECONDS);
    full.host().disk().fill(900 << 10);
    scene.swallow((_, _) -> false);
    for (int second = 0; second < 10; second++) {
      scene.feed(leader(), SECONDS);
      assertTrue(scene.rig.health().inLedger("member").contains(full));
    }
    full.host().disk().makeRoom();
    scene.finish();
  }

  private static String zoneOf(String zones, String machine) {
    return "" + Character.toLowerCase(zones.charAt(Integer.parseInt(machine.substring(1))));
  }

  @Test
  void anotherProgramMayGoOnToTakeEveryByte() {
    List<Member> replicas = start();
    List<Member> full = replicas.subList(0, 2);
    full.forEach(node -> node.host().disk().fill(RESERVE_BYTES - 1));
    scene.feed(replicas.getLast(), 10 * SECONDS);
    for (int i = 0; i < 50; i++) {
      full.forEach(node -> node.host().disk().fill(0));
      scene.feed(replicas.getLast(), 100 * MILLIS);
    }
    assertTakesWrites(replicas.getLast());
  }

  /**
   * Moving a vote takes an entry on one of those disks. These zones give five machines three
   * members.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void writesGoOnThoughTwoOfThreeMembersLoseEveryByteAtOnce(long seed) {
    // The leader keeps its room, and must be the second zone that has some.
    startWithTheLeader(seed, false);
    Member gateway = takeEveryByteOfTwoOfThreeMembers();
    scene.write(gateway, scene.newReadings(1));
    // That is more than the room that they had kept would hold.
    scene.feed(gateway, 20 * SECONDS);
    assertTakesWrites(gateway);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void ifThatLeavesOneZoneWithRoomTheLedgerGoesOnAndWritesAreRefused(long seed) {
    startWithTheLeader(seed, true);
    Member gateway = takeEveryByteOfTwoOfThreeMembers();
    scene.feed(gateway, 20 * SECONDS);
    assertRefusesWrites("the disk of node");
    scene.export(gateway);
    assertTrue(scene.rig.history().check().exact() > 0);
  }

  private void startWithTheLeader(long seed, boolean inTheLargeZone) {
    scene =
        new Scene(Rig.start(new World(seed), SETTINGS, 5, 5, machine -> zoneOf("abcaa", machine)));
    for (scene.rig.health().await();
        zoneOf("abcaa", leader().machine()).equals("a") != inTheLargeZone;
        scene.rig.health().await()) {
      leader().host().crash();
    }
  }

  /** Only two machines have room, so writes are refused as beside any two full disks. */
  @Test
  void onFourMachinesTheLedgerGoesOnAndNamesTheDisks() {
    scene = new Scene(1, SETTINGS, 4);
    Member gateway = takeEveryByteOfTwoOfThreeMembers();
    var refusals = new TreeSet<String>();
    writeFor(20, refusals);
    assertEquals(Set.of("OVERLOADED the disk of node"), refusals);
    assertTrue(gateway.isReady());
  }

  /**
   * The room that a member keeps for its log also serves the processes after the one that first
   * needs it.
   */
  @Test
  void twoMembersWithNoByteLeftMayRestartInTurn() {
    scene = new Scene(1, SETTINGS, 3);
    Member gateway = takeEveryByteOfTwoOfThreeMembers();
    assertTrue(gateway.isReady());
    for (Member member : scene.rig.health().inLedger("member")) {
      member.host().crash();
      scene.world.runFor(20 * SECONDS);
    }
    assertTrue(gateway.isReady(), "nothing is served");
  }

  private Member leader() {
    return scene.rig.health().inLedger("leader").getFirst();
  }

  private Member takeEveryByteOfTwoOfThreeMembers() {
    Member gateway = leader();
    scene.write(gateway, scene.newReadings(20));
    assertEquals(2, scene.rig.health().inLedger("member").size());
    scene.rig.health().inLedger("member").forEach(node -> keepAt(node.host(), 0));
    scene.feed(gateway, 5 * SECONDS);
    return gateway;
  }

  private void keepAt(Host host, long freeBytes) {
    host.disk().fill(freeBytes);
    scene.world.after(MILLIS, () -> keepAt(host, freeBytes));
  }

  @Test
  void aPlanOnThoseDisksIsDrawnAgain() {
    scene = new Scene(1, SETTINGS.with("tileMaxRows", 300L).with("retileNanos", 3 * SECONDS), 5);
    scene.swallow((_, message) -> message instanceof TileMessage.ScanPage);
    LedgerView ledger = watchLedger();
    for (int i = 0; ledger.map().plannedTiles().isEmpty(); i++) {
      assertTrue(i < 600, "no layer is planned");
      scene.feed(scene.rig.anyNode(), 50 * MILLIS);
    }
    List<Host> full =
        ledger.map().plannedTiles().stream()
            .flatMap(tile -> tile.replicas().stream())
            .limit(2)
            .map(id ->
                scene.nodes().stream()
                    .map(Member::host)
                    .filter(host -> host.id().equals(id))
                    .findAny()
                    .orElseThrow())
            .toList();
    full.forEach(host -> host.disk().fill(RESERVE_BYTES / 2));
    scene.swallow((to, message) -> full.contains(to) && message instanceof TileMessage.ScanPage);
    scene.feed(scene.rig.anyNode(), 10 * SECONDS);
    assertFalse(scene.rig.health().warns("Writes are refused"));
    assertTakesWrites(scene.rig.anyNode());
  }

  /** Most nodes are no members, and have no ballast to give up for the writes on their way. */
  @ParameterizedTest
  @CsvSource({"1, 9, 3", "2, 9, 3", "3, 9, 3", "1, 3, 3", "1, 8, 4"})
  void everyRefusalIsA429ThatNamesADisk(long seed, int nodes, int machines) {
    scene = new Scene(seed, Feed.settings().with("reserveBytes", 1L << 20), nodes, machines);
    var refusals = new TreeSet<String>();
    writeFor(2, refusals);
    for (Member holder : scene.replicas().subList(1, 3)) {
      scene.rig.cluster().on(holder.machine()).forEach(node -> node.host().disk().fill(0));
    }
    writeFor(6, refusals);
    assertEquals(Set.of("OVERLOADED the disk of node"), refusals);
    scene.nodes().forEach(node -> node.host().disk().makeRoom());
    scene.world.runFor(5 * SECONDS);
    assertTakesWrites(scene.rig.anyNode());
    scene.export(scene.rig.anyNode());
    assertTrue(scene.rig.history().check().exact() > 0);
  }

  /** Notes how each refusal begins, and tells the history that its write stored nothing. */
  private void writeFor(int seconds, Set<String> refusals) {
    for (int i = 0; i < 50 * seconds; i++) {
      Batch batch = scene.dataset.newBatch(scene.newReadings(3));
      Attempt attempt = batch.send(scene.rig.history().highestCut());
      var _ =
          scene
              .rig
              .anyNode()
              .service()
              .orElseThrow()
              .write(scene.dataset.name(), batch.rows())
              .whenComplete((written, failure) -> {
                if (failure instanceof Refusal refusal) {
                  refusals.add(
                      refusal.reason() + " " + refusal.getMessage().replaceAll(" n\\d.*", ""));
                  attempt.refuse();
                } else {
                  attempt.acknowledge(written.cut(), written.earliestCut());
                }
              });
      scene.world.runFor(20 * MILLIS);
    }
  }

  /** The ledger as one node sees it, which is restarted for that. */
  private LedgerView watchLedger() {
    var views = new ArrayList<LedgerView>();
    scene
        .rig
        .cluster()
        .watch(
            new Member.Watcher() {
              @Override
              public void onLedger(LedgerView view) {
                views.add(view);
              }
            });
    scene.nodes().getLast().host().crash();
    scene.rig.health().await();
    return views.getLast();
  }

  private List<Member> start() {
    scene = new Scene(1, SETTINGS, 5);
    scene.write(scene.rig.anyNode(), scene.newReadings(20));
    return scene.replicas();
  }

  private void assertTakesWrites(Member gateway) {
    var outcomes = new ArrayList<Boolean>();
    for (int i = 0; i < 20; i++) {
      scene
          .rig
          .client()
          .write(gateway, scene.dataset.newBatch(scene.newReadings(1)), outcomes::add);
      scene.world.runFor(250 * MILLIS);
    }
    assertEquals(Collections.nCopies(20, true), outcomes);
  }
}
