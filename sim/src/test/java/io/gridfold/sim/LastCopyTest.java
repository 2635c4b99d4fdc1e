package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Export;
import io.gridfold.api.LostReadings;
import io.gridfold.api.Service;
import io.gridfold.control.health.ControlMessage;
import io.gridfold.intake.IntakeMessage;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.cut.Losses;
import io.gridfold.merge.MergeMessage;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import io.gridfold.sim.client.Client;
import io.gridfold.sim.cluster.Growing;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.tile.TileMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Until a loss is accepted, all of it is named, and no copy that may have the readings goes. */
final class LastCopyTest {
  private static final int DATASETS = 30;

  private final List<Long> cutsWithNoLoss = new ArrayList<>();
  private Scene scene;
  private LedgerView ledger;
  private Member first;
  private Member second;
  private Member third;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatWasGivenUpBringsBackAWriteThatOnlyItsTileHas(boolean drained) {
    loseAWriteThatIsInATile();
    if (drained) {
      call(node -> Client.naming(node).drain(first.name()));
    }
    scene.world.runFor(30 * SECONDS);
    assertTrue(scene.status().tiles().getFirst().replicas().contains(first.name()));

    returnBoth();
    if (drained) {
      scene.rig.health().await(() -> scene.rig.health().shows(first, "drained"), "the drain waits");
      scene.rig.cluster().remove(first);
    }
    scene.finish();
  }

  @Test
  void damagedFilesThatMayHaveTheWriteStayUntilItsLossIsAccepted() {
    loseAWriteThatIsInATile();
    SimDisk disk = first.host().disk();
    List<String> files = disk.paths().stream().filter(path -> path.matches("tiles/.*/.*")).toList();
    disk.flipBit(files.stream().filter(path -> path.contains("manifest")).findAny().orElseThrow());
    var removed = new ArrayList<String>();
    disk.onRemoval(removed::add);
    returnBoth();
    scene.world.runFor(30 * SECONDS);
    removed.retainAll(files);
    assertEquals(List.of(), removed);

    accept();
    scene.rig.health().await();
  }

  /** The third has an older copy of the tile, or the buffer still has the tile's first write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyAlsoStayBeforeTheLossIsNamed(boolean young) {
    startThree(Scene.oneTile().with("downNanos", 10 * SECONDS));
    String name = young ? "young" : "d";
    call(node -> node.declare(name, Tags.NONE));
    addTwo();
    scene.awaitTrim();
    stop(third);
    var batch = scene.rig.history().dataset(name).newBatch(scene.newReadings(7));
    scene.rig.insist("a write", outcome -> scene.rig.client().write(first, batch, outcome));
    scene.world.runFor(2 * SECONDS);
    stop(first);
    stop(second);
    List<String> removed = damageTileAndBuffer();
    // The leader hears late of what the two lack.
    scene.swallow((_, message) ->
        message instanceof ControlMessage.Heartbeats all
            && all.beats().stream().anyMatch(beat -> !beat.lackedChunks().isEmpty()));
    scene.rig.cluster().release(third);
    scene.rig.cluster().release(first);
    scene.world.runFor(5 * SECONDS);
    scene.swallow((_, _) -> false);
    scene.world.runFor(30 * SECONDS);
    assertEquals(List.of(), removed);
    accept();
  }

  @Test
  void aLoneNodeStopsWithoutDeletingThem() {
    scene = new Scene(1, Scene.oneTile(), 1);
    first = scene.nodes().getFirst();
    scene.write(first, scene.newReadings(7));
    SimDisk disk = first.host().disk();
    // The buffer is not trimmed, since the leader does not hear of the checkpoint.
    scene.swallow((_, message) -> message instanceof ControlMessage.Heartbeats);
    scene.world.runFor(2 * SECONDS);
    first.host().crash();
    List<String> removed = damageTileAndBuffer();
    var stops = new ArrayList<String>();
    disk.allowStops(stops::add);
    scene.world.runFor(10 * SECONDS);
    assertFalse(stops.isEmpty());
    assertEquals(List.of(), removed);
  }

  /** Gives a list of the newest tile's files that are deleted from now on. */
  private List<String> damageTileAndBuffer() {
    SimDisk disk = first.host().disk();
    disk.paths().stream().filter(path -> path.matches("intake/.*log")).forEach(disk::loseFile);
    String manifest =
        disk.paths().stream()
            .filter(path -> path.endsWith("/manifest"))
            .sorted()
            .toList()
            .getLast();
    disk.flipBit(manifest);
    return watchRemovals(disk, manifest.replace("manifest", ".*(segment|slab|head)"));
  }

  private static List<String> watchRemovals(SimDisk disk, String pattern) {
    List<String> files = disk.paths().stream().filter(path -> path.matches(pattern)).toList();
    assertFalse(files.isEmpty());
    var removed = new ArrayList<String>();
    disk.onRemoval(
        path -> files.stream().filter(file -> file.startsWith(path)).forEach(removed::add));
    return removed;
  }

  /** A copy has no use for files that differ from its source's, so it would delete those. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outdatedFilesMakeNoRoomForACopyThatIsDamaged(boolean filesDiffer) {
    Settings settings =
        Scene.oneTile().with("scrubNanos", 36_000 * SECONDS).with("copyBytesPerSecond", 1L << 12);
    scene = new Scene(1, settings, 3);
    first = scene.nodes().get(0);
    second = scene.nodes().get(1);
    third = scene.nodes().get(2);
    if (filesDiffer) {
      third.resize(settings.with("hotBytes", 0L));
      third.host().crash();
      scene.rig.health().await();
    }
    for (int i = 0; i < 40; i++) {
      scene.write(first, scene.newReadings(100));
    }
    scene.awaitTrim();
    stop(third);
    scene.write(first, scene.newReadings(7));
    scene.awaitTrim();
    scene.world.runFor(5 * SECONDS);
    String segments = "tiles/.*(segment|slab)";
    for (Member source : List.of(first, second)) {
      SimDisk disk = source.host().disk();
      disk.flipBit(disk.paths().stream().filter(path -> path.matches(segments)).toList().getLast());
    }
    SimDisk disk = third.host().disk();
    disk.paths().stream()
        .filter(path -> path.matches("intake/(spare.*|.*log)"))
        .forEach(disk::loseFile);
    SimDisk likeTheCopy = filesDiffer ? first.host().disk() : disk;
    long bytes =
        likeTheCopy.paths().stream()
            .filter(path -> path.matches(segments))
            .mapToLong(likeTheCopy::sizeBytes)
            .sum();
    disk.fill(settings.tuning().reserveBytes() + bytes / 2);
    List<String> removed = watchRemovals(disk, segments);
    scene.rig.cluster().release(third);
    scene.world.runFor(60 * SECONDS);
    assertEquals(List.of(), removed);
  }

  @Test
  void anEmptiedNodeIsUnreadyWhileTheOnlyDiskWithItsWriteIsDown() {
    emptyOneOfTwoThatHaveAWrite();
    for (int starts = 0; starts < 2; starts++) {
      assertFalse(scene.world.runUntil(first::isReady, 30 * SECONDS), "it is ready");
      assertTrue(third.isReady());
      first.host().crash();
    }
    scene.finish();
  }

  @Test
  void itIsReadyOnceTheLossIsAccepted() {
    emptyOneOfTwoThatHaveAWrite();
    scene.world.runFor(30 * SECONDS);
    accept();
    assertTrue(first.isReady());
  }

  /** Its notes are too old to vouch for its buffer, so only its stamp can. */
  @Test
  void itsFolderBringsTheWriteBackAfterSeveralStartsWithoutIt() {
    SimDisk.Image folder = emptyOneOfTwoThatHaveAWrite();
    for (int starts = 0; starts < 3; starts++) {
      scene.world.runFor(10 * SECONDS);
      first.host().reboot();
    }
    SimDisk disk = first.host().disk();
    disk.rollBack(folder);
    disk.paths().stream().filter(path -> path.startsWith("intake/chain")).forEach(disk::loseFile);
    second.host().disk().wipe();
    scene.world.runFor(10 * SECONDS);
    scene.finish();
  }

  private SimDisk.Image emptyOneOfTwoThatHaveAWrite() {
    startFive(Scene.oneTile().with("checkpointNanos", 60 * SECONDS));
    stop(third);
    scene.write(first, scene.newReadings(7));
    swapTwoForTheThird();
    SimDisk.Image folder = first.host().disk().snapshot();
    first.host().disk().wipe();
    scene.rig.cluster().release(first);
    return folder;
  }

  @Test
  void aLossStaysNamedWhileHoldersAreAddedAndRestart() {
    startFive(Scene.oneTile().with("checkpointNanos", 600 * SECONDS));
    scene.feed(first, SECONDS);
    stop(third);
    scene.write(first, scene.newReadings(7));
    swapTwoForTheThird();
    scene
        .world
        .network()
        .setDelay((_, _, message) -> message instanceof MergeMessage.Slices ? 700 * MILLIS : 0);
    scene.world.runFor(30 * SECONDS);
    third.host().crash();
    scene.world.runFor(30 * SECONDS);
    assertEquals(List.of(), cutsWithNoLoss);
    accept();
  }

  @Test
  void soDoesThatOfAWholeTile() {
    startFive(Scene.oneTile());
    scene.awaitTrim();
    stop(third);
    loseTiles(third);
    swapTwoForTheThird();
    for (int i = 0; i < 20; i++) {
      third.host().crash();
      scene.world.runFor(2 * SECONDS);
    }
    assertEquals(List.of(), cutsWithNoLoss);
    accept();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWholeTilesLossSparesTheWritesInTheBuffer(boolean oldCopiesReturnAtOnce) {
    startFive(Scene.oneTile());
    scene.awaitTrim();
    List.of(first, second, third).forEach(this::stop);
    loseTiles(third);
    scene.rig.cluster().release(third);
    Rows later = scene.dataset.newBatch(scene.newReadings(49)).rows();
    scene.world.runFor(8 * SECONDS);
    call(node -> node.write("d", later));
    scene.world.runFor(20 * SECONDS);
    long id = call(Service::loss).id();
    call(node -> Client.naming(node).acceptLoss(id));
    scene.world.runFor(oldCopiesReturnAtOnce ? 0 : 10 * SECONDS);
    returnBoth();
    scene.rig.health().await();
    scene.awaitTrim();
    scene.rig.audit().checkHealed();
    for (Member node : scene.nodes()) {
      var answer = await(node.service().orElseThrow().aggregate("d", List.of(Buckets.of(Box.ALL))));
      assertEquals(later.size(), answer.totals().getFirst().count(0));
    }
    scene.rig.health().await(() -> ledger.map().gaps().accepted().isEmpty(), "its record stays");
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void aLossAmidAGrowthIsNamedWhole(boolean trimmed, boolean returnsEmpty) {
    loseTheFounderAmidAGrowth(1, trimmed, returnsEmpty);
  }

  /** With this seed the status is clean, so the audit counts copies again, before the next trim. */
  @Test
  void itsWritesNeedNoCopyOnceItIsAccepted() {
    loseTheFounderAmidAGrowth(4, false, true);
  }

  private void loseTheFounderAmidAGrowth(long seed, boolean trimmed, boolean returnsEmpty) {
    growWithoutCopies(seed, trimmed);
    stop(first);
    first.host().disk().wipe();
    scene.world.runFor(SECONDS);
    scene.swallow((_, _) -> false);
    if (returnsEmpty) {
      scene.rig.cluster().release(first);
    }
    scene.world.runFor(20 * SECONDS);

    assertEquals(DATASETS, call(Service::loss).parts().size());
    accept();
  }

  @Test
  void aNodeThatDiesAsALossIsAcceptedHoldsUpNoRepair() {
    growWithoutCopies(1, true);
    for (int i = 0; i < DATASETS; i++) {
      String dataset = "d" + i;
      Rows rows = scene.rig.history().dataset(dataset).newBatch(scene.newReadings(1)).rows();
      call(node -> node.write(dataset, rows));
    }
    stop(first);
    scene.world.runFor(SECONDS);
    scene.swallow((_, _) -> false);
    Member victim = scene.rig.cluster().join("late", List.of(third.host().id()));
    scene.world.runFor(20 * SECONDS);
    long id = call(Service::loss).id();
    call(node -> Client.naming(node).acceptLoss(id));
    stop(victim);
    scene.world.runFor(60 * SECONDS);
    for (int i = 0; i < DATASETS; i++) {
      String dataset = "d" + i;
      var answer = call(node -> node.aggregate(dataset, List.of(Buckets.of(Box.ALL))));
      assertTrue(answer.totals().getFirst().count(0) > 0, dataset);
    }
  }

  private void growWithoutCopies(long seed, boolean trimmed) {
    scene =
        new Scene(seed, Scene.oneTile().with("checkpointNanos", (trimmed ? 1 : 600) * SECONDS), 1);
    first = scene.nodes().getFirst();
    for (int i = 0; i < DATASETS; i++) {
      var batch = scene.rig.history().dataset("d" + i).newBatch(scene.newReadings(3));
      scene.rig.insist("a write", outcome -> scene.rig.client().write(first, batch, outcome));
    }
    if (trimmed) {
      scene.awaitTrim();
    }
    scene.swallow((to, message) ->
        !to.equals(first.host())
            && (message instanceof TileMessage.FileBytes
                || message instanceof IntakeMessage.FetchedChunks
                || message instanceof MergeMessage.Slices));
    third = new Growing(scene.rig.cluster(), scene.rig.health()).joiners().getLast();
    first.host().crash();
    scene
        .rig
        .health()
        .await(() -> scene.rig.health().inLedger("member").size() == 2, "the ledger stays small");
  }

  /**
   * If all were compared at once, they would have to be in memory, and the lowest tag would win.
   */
  @Test
  void taggedWritesAfterALostOneAreTakenInTheirOrder() {
    startFive(Scene.oneTile().with("checkpointNanos", 600 * SECONDS).with("memoryBytes", 1L << 17));
    Tags tags = Tags.parse("heading");
    call(node -> node.declare("d", tags));
    scene.world.runFor(SECONDS);
    stop(third);
    Rows lost = scene.dataset.newBatch(scene.newReadings(7)).rows();
    await(first.service().orElseThrow().write("d", tags, lost));
    scene.world.runFor(3 * SECONDS);
    Rows resent = scene.dataset.newBatch(scene.newReadings(1)).rows();
    for (int angle = 300; angle > 0; angle--) {
      char code = (char) tags.code(new int[] {angle});
      await(
          first.service().orElseThrow().write("d", tags, resent.withTags(new char[] {code, code})));
    }
    swapTwoForTheThird();
    scene.world.runFor(20 * SECONDS);
    long id = call(Service::loss).id();
    call(node -> Client.naming(node).acceptLoss(id));
    scene.world.runFor(20 * SECONDS);

    var codes = new ArrayList<Integer>();
    try (Export export = call(Service::exportAll)) {
      for (var page = await(export.next()); page.isPresent(); page = await(export.next())) {
        Rows rows = page.get().rows();
        IntStream.range(0, rows.size()).map(rows::tag).filter(code -> code > 0).forEach(codes::add);
      }
    }
    assertEquals(Collections.nCopies(2, tags.code(new int[] {300})), codes);
  }

  /** The first three hold the tile and the streams. */
  private void startFive(Settings settings) {
    startThree(settings);
    addTwo();
  }

  private void startThree(Settings settings) {
    // A further stream would be on the nodes that join, and a write on that is not lost.
    Settings threeStreams = settings.with("prefixRowsPerSecond", 1 << 20);
    scene = new Scene(1, threeStreams.with("giveUpNanos", 15 * SECONDS), 3);
    first = scene.nodes().get(0);
    second = scene.nodes().get(1);
    third = scene.nodes().get(2);
    scene.write(first, scene.newReadings(20));
    scene
        .rig
        .cluster()
        .watch(
            new Member.Watcher() {
              @Override
              public void onLedger(LedgerView view) {
                if (ledger == null || view.cut() >= ledger.cut()) {
                  ledger = view;
                  if (new Losses(view).tiles().isEmpty()) {
                    cutsWithNoLoss.add(view.cut());
                  }
                }
              }
            });
  }

  private void addTwo() {
    scene.rig.cluster().join("m3", List.of(first.host().id(), third.host().id()));
    scene.rig.cluster().join("m4", List.of(first.host().id(), third.host().id()));
    scene.rig.health().await();
  }

  private void loseAWriteThatIsInATile() {
    startFive(Scene.oneTile());
    scene.awaitTrim();
    stop(third);
    scene.write(first, scene.newReadings(7));
    scene.world.runFor(2 * SECONDS);
    swapTwoForTheThird();
    second.host().disk().wipe();
    SimDisk disk = first.host().disk();
    disk.paths().stream().filter(path -> path.matches("intake/.*log")).forEach(disk::loseFile);
  }

  private void swapTwoForTheThird() {
    stop(first);
    stop(second);
    scene.rig.cluster().release(third);
    scene.rig.health().await(() -> !new Losses(ledger).tiles().isEmpty(), "no loss shows");
    cutsWithNoLoss.clear();
  }

  private static void loseTiles(Member node) {
    SimDisk disk = node.host().disk();
    disk.paths().stream().filter(path -> path.matches("tiles/.*/.*")).forEach(disk::loseFile);
  }

  private void returnBoth() {
    scene.rig.cluster().release(first);
    scene.rig.cluster().release(second);
  }

  private void stop(Member node) {
    scene.rig.cluster().holdDown(node);
    node.host().crash();
  }

  /** Accepts once, after which everything must be answered. */
  private void accept() {
    LostReadings loss = call(Service::loss);
    assertFalse(loss.parts().isEmpty());
    call(node -> Client.naming(node).acceptLoss(loss.id()));
    scene.world.runFor(20 * SECONDS);
    assertEquals(List.of(), call(Service::loss).parts());
    scene.export(third);
  }

  private <T> T call(Function<Service, CompletableFuture<T>> request) {
    return await(request.apply(third.service().orElseThrow()));
  }

  private <T> T await(CompletableFuture<T> reply) {
    assertTrue(scene.world.runUntil(reply::isDone, 5 * SECONDS));
    return reply.join();
  }
}
