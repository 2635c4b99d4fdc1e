package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A tile takes longer to copy than the buffer, or the leader, waits for it. */
class SlowCopyTest {
  /** The paces are set for the size of a row in a segment. In a tiny slab it takes twice that. */
  private static final Settings SETTINGS =
      Scene.oneTile()
          .with("hotBytes", 0L)
          .with("copyBytesPerSecond", 131_072L)
          .with("bufferBytes", 32_768L);

  /** So slow that 25 late rows a second outrun a copy, which keeps a long run cheap. */
  private static final Settings CRAWLING =
      SETTINGS.with("copyBytesPerSecond", 4_096L).with("bufferBytes", 8_192L);

  /** A tile of 4,000 rows takes about so many times fewer bytes in slabs with bins of 256. */
  private static final int SLABS_SMALLER = 8;

  private final Set<Host> senders = new LinkedHashSet<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itGetsItsThirdCopyWhileTheFeedGoesOn(boolean slabs) {
    Scene scene = loseAReplicaUnderAFeed(paced(slabs, 131_072), 1L << 30);
    scene.finish();
  }

  /** The peer replaces its head and joins its parts meanwhile. */
  @Test
  void soDoesATileOfSlabs() {
    var scene =
        new Scene(
            1,
            SETTINGS
                .with("hotBytes", 1L << 20)
                .with("binRows", 64)
                .with("recentMillis", 3_600_000L)
                .with("copyBytesPerSecond", 32_768L),
            4);
    scene.feed(scene.rig.anyNode(), 20 * SECONDS);
    List<Member> replicas = scene.replicas();
    scene.rig.cluster().remove(replicas.getLast());
    scene.feed(replicas.getFirst(), 40 * SECONDS);
    assertEquals(List.of(3, 3), healthyReplicas(scene));
    assertTrue(scene.world.meters().count("gridfold_slab_joins_total") > 0);
    scene.finish();
  }

  @Test
  void evenOnADiskThatCannotHoldItTwice() {
    loseAReplicaUnderAFeed(SETTINGS, 3_000_000);
  }

  /** The feed ends once the tile is closed, since the next tile would soon fill that disk too. */
  @Test
  void alsoIfItIsOfSlabs() {
    // This feed is too thin to keep a front with larger bins.
    var scene = new Scene(1, paced(true, 131_072).with("binRows", 64), 4);
    scene.feed(scene.rig.anyNode(), 20 * SECONDS);
    scene.awaitTrim();
    Member holder = scene.replicas().getFirst();
    // The tile grows by two fifths before its copy begins.
    long roomBytes =
        ForkScene.paths(holder, "tiles/1-1/\\d.*").stream()
                .mapToLong(holder.host().disk()::sizeBytes)
                .sum()
            * 23
            / 10;
    loseAReplica(scene, roomBytes);
    List<TileMessage.CopyOffer> offers = offers(scene);
    for (int i = 0; i < 30 && scene.status().tileCount() == 1; i++) {
      scene.feed(scene.rig.anyNode(), SECONDS);
    }
    scene.world.runFor(20 * SECONDS);
    assertTrue(roomBytes < 2 * bytes(offers.subList(0, 1)), "the disk holds it twice");
    assertTrue(offers.getFirst().files().toString().contains(".slab"), "it has no slab");
    assertIsCopiedOnce(scene);
    scene.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orIfItGrowsNearlyAtThePaceOfCopying(boolean slabs) {
    loseAReplicaUnderAFeed(paced(slabs, 65_536), 1L << 30);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orIfItsPeerSendsItMoreSlowlyThanItGrows(boolean slabs) {
    Scene scene = withSlowSenders(1, slabs);
    List<Member> replicas = scene.replicas();
    scene.rig.cluster().remove(replicas.getLast());

    scene.feed(replicas.getFirst(), 40 * SECONDS);
    assertEquals(3, scene.status().tiles().getFirst().healthy().size());
    scene.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainEndsThoughEveryPeerIsThatSlow(boolean slabs) {
    Scene scene = withSlowSenders(3, slabs);
    Member leaver = scene.replicas().getLast();
    scene.rig.insist("a drain", outcome -> scene.rig.client().drain(leaver, leaver, outcome));
    for (int i = 0; i < 70 && !scene.rig.health().shows(leaver, "drained"); i++) {
      scene.feed(leaver, SECONDS);
    }
    assertTrue(scene.rig.health().shows(leaver, "drained"), scene.status()::toString);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateRowsAboveThePaceOfCopyingAreRefusedButTheFeedIsNot(boolean slabs) {
    Scene scene = loseAReplica(settings(slabs).with("copyBytesPerSecond", 32_768L), 4, 1L << 30);
    var live = new ArrayList<Boolean>();
    var late = new ArrayList<Boolean>();
    Member gateway = scene.rig.anyNode();
    Batch stored = scene.dataset.newBatch(lateReadings(scene));
    scene.rig.insist("a write", outcome -> scene.rig.client().write(gateway, stored, outcome));
    feedWithLateRows(scene, 1, live, late, () -> late.contains(false));
    var again = gateway.service().orElseThrow().write(scene.dataset.name(), stored.rows());
    feedWithLateRows(scene, 1, live, late, () -> isRepaired(scene));
    assertEquals(Refusal.Reason.OVERLOADED, ((Refusal) again.exceptionNow()).reason());
    assertEquals(List.of(3, 3), healthyReplicas(scene));
    assertFalse(live.contains(false));
    scene.write(gateway, lateReadings(scene));
    scene.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFewLateRowsAreTakenWhileItIsCopied(boolean slabs) {
    Scene scene = loseAReplica(paced(slabs, 131_072), 40, 1L << 30);
    var outcomes = new ArrayList<Boolean>();
    feedWithLateRows(scene, 40, outcomes, outcomes, () -> isRepaired(scene));
    assertEquals(List.of(3, 3), healthyReplicas(scene));
    assertFalse(outcomes.contains(false));
    scene.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateRowsInsideLiveRequestsDoNotOutrunIt(boolean slabs) {
    Scene scene = loseAReplica(slabs ? Scene.withSlabs(CRAWLING) : CRAWLING, 1, 1L << 30);
    Member gateway = scene.rig.anyNode();
    boolean repaired =
        isRepairedUnder(
            scene,
            () -> {
              var readings = new ArrayList<>(scene.newReadings(20));
              readings.addAll(lateReadings(scene));
              scene.rig.client().write(gateway, scene.dataset.newBatch(readings), _ -> {});
            });
    assertTrue(isRepairedUnder(scene, () -> {}), "the copy does not end once the writes do");
    // The lost replica stays until the others have verified their files, which is paced too.
    for (int i = 0; i < 600 && scene.status().tiles().getFirst().replicas().size() > 3; i++) {
      scene.world.runFor(SECONDS);
    }
    scene.finish();
    assertTrue(repaired, "the late rows outrun the copy");
  }

  @Test
  void aFewOfThemNeverMakeItExceedItsPace() {
    assertKeepsItsPace(1);
  }

  @Test
  @ExpectedToFail("bytes in two seconds")
  void manyLateRowsNeverMakeACopyExceedItsPace() {
    assertKeepsItsPace(10);
  }

  private static void assertKeepsItsPace(int lateRowsInARequest) {
    Scene scene = loseAReplica(CRAWLING, 1, 1L << 30);
    List<TileMessage.CopyOffer> offers = offers(scene);
    Member gateway = scene.rig.anyNode();
    var copiedBytes = new ArrayList<Long>();
    assertTrue(
        isRepairedUnder(
            scene,
            () -> {
              copiedBytes.add(scene.world.meters().count("gridfold_copied_bytes_total"));
              var readings = new ArrayList<>(scene.newReadings(20));
              readings.addAll(lateReadings(scene).subList(0, lateRowsInARequest));
              scene.rig.client().write(gateway, scene.dataset.newBatch(readings), _ -> {});
            }));
    copiedBytes.add(scene.world.meters().count("gridfold_copied_bytes_total"));
    assertTrue(
        offers.stream().map(TileMessage.CopyOffer::call).distinct().count() > 2, "no third pass");
    // The samples are 400 ms apart, and a step is asked for whole.
    long mostBytes =
        2 * CRAWLING.tuning().copyBytesPerSecond() + 8L * CRAWLING.tuning().pageBytes();
    for (int i = 5; i < copiedBytes.size(); i++) {
      long bytes = copiedBytes.get(i) - copiedBytes.get(i - 5);
      assertTrue(bytes <= mostBytes, bytes + " bytes in two seconds");
    }
  }

  @Test
  void aLateRowThatIsTrimmedWhileItIsVerifiedDoesNotMakeItBeginAgain() {
    Scene scene = fetchOnceAmidALateRow(SimDisk::onRead);
    assertIsCopiedOnce(scene);
    scene.finish();
  }

  @Test
  void aLateRowThatIsTrimmedWhileACopyIsRenamedDoesNotMakeItBeginAgain() {
    fetchOnceAmidALateRow(SimDisk::onRename).finish();
  }

  /** The first such call on an incoming file takes ten seconds. */
  private static Scene fetchOnceAmidALateRow(BiConsumer<SimDisk, Consumer<String>> slowCall) {
    var scene = new Scene(1, SETTINGS, 4);
    scene.write(scene.rig.anyNode(), scene.newReadings(400));
    scene.awaitTrim();
    List<Member> replicas = scene.replicas();
    Member gateway = replicas.getFirst();
    Host spare =
        scene.nodes().stream().filter(node -> !replicas.contains(node)).findAny().get().host();
    var slowed = new AtomicBoolean();
    slowCall.accept(
        spare.disk(),
        path -> {
          if (path.contains("incoming") && !slowed.getAndSet(true)) {
            spare.charge(10 * SECONDS);
          }
        });
    List<TileMessage.CopyOffer> offers = offers(scene);
    loseAReplica(scene, 1L << 30);
    for (int i = 0; i < 60 && !slowed.get(); i++) {
      scene.feed(gateway, SECONDS);
    }
    assertTrue(slowed.get());
    scene.write(gateway, lateReadings(scene));
    scene.feed(gateway, 25 * SECONDS);

    assertEquals(1, scene.world.meters().count("gridfold_tile_copies_total"), "copies");
    assertEquals(bytes(offers), scene.world.meters().count("gridfold_copied_bytes_total"));
    return scene;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSameLateRowsInRequestsOfTheirOwnDoNotOutrunIt(boolean slabs) {
    Scene scene = loseAReplica(slabs ? Scene.withSlabs(CRAWLING) : CRAWLING, 1, 1L << 30);
    Member gateway = scene.rig.anyNode();
    var live = new ArrayList<Boolean>();
    var late = new ArrayList<Boolean>();
    var client = scene.rig.client();
    boolean repaired =
        isRepairedUnder(
            scene,
            () -> {
              client.write(gateway, scene.dataset.newBatch(scene.newReadings(20)), live::add);
              client.write(gateway, scene.dataset.newBatch(lateReadings(scene)), late::add);
            });
    scene.finish();
    assertTrue(repaired, "the late rows outrun the copy");
    assertTrue(late.contains(false));
    assertFalse(live.contains(false));
  }

  @ParameterizedTest
  @CsvSource({
    "1, 0, 8000, 1",
    "1, 0, 1500, 1",
    "1, 2500, 1500, 1",
    "1, 4000, 700, 1",
    "10, 2500, 5000, 2"
  })
  void restartsBreedNoTiles(int batches, long downMillis, long upMillis, int mostTiles) {
    var scene = new Scene(1, SETTINGS, 3);
    for (int i = 0; i < batches; i++) {
      scene.write(scene.rig.anyNode(), scene.newReadings(400));
    }
    List<Member> nodes = scene.rig.health().inLedger("member");
    for (int i = 0; i < 8; i++) {
      scene.rig.cluster().holdDown(nodes.getLast());
      nodes.getLast().host().crash();
      scene.feed(nodes.getFirst(), downMillis * MILLIS);
      scene.rig.cluster().release(nodes.getLast());
      scene.feed(nodes.getFirst(), upMillis * MILLIS);
    }
    assertTrue(scene.status().tileCount() <= mostTiles, scene.status().tiles()::toString);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void anyNodeMayLosePowerWhileTheLastFilesAreFetched(int victim, boolean slabs) {
    Scene scene = loseAReplica(settings(slabs).with("copyBytesPerSecond", 32_768L), 4, 1L << 30);
    var late = new ArrayList<Boolean>();
    feedWithLateRows(scene, 1, new ArrayList<>(), late, () -> late.contains(false));
    assertEquals(List.of(2, 3), healthyReplicas(scene));
    assertEquals(slabs, scene.world.meters().count("gridfold_slab_parts_total") > 0);
    scene.nodes().get(victim).host().losePower();
    scene.finish();
    scene.write(scene.rig.anyNode(), lateReadings(scene));
  }

  @Test
  void oneThatIsLateForAThirdZonePutsTheTileOnOnlyOneMoreNode() {
    Scene scene = inTwoZones();
    Member late = joinAndGetNothing(scene);
    scene.world.runFor(40 * SECONDS);
    assertEquals(List.of(late.name()), scene.status().tiles().getFirst().incoming());
    assertTrue(scene.replicas().size() <= 4, scene.replicas()::toString);

    scene.swallow((_, _) -> false);
    scene
        .rig
        .health()
        .await(
            () -> scene.replicas().size() == 3 && scene.replicas().contains(late),
            "it does not move");
    scene.finish();
  }

  @Test
  void norDoesOneThatHasLostItsRoomKeepALostReplica() {
    Scene scene = inTwoZones();
    Member late = joinAndGetNothing(scene);
    scene
        .rig
        .health()
        .await(() -> !scene.status().tiles().getFirst().incoming().isEmpty(), "no copy begins");
    late.host().disk().fill(3 * Scene.oneTile().tuning().reserveBytes());
    Member lost = scene.replicas().getLast();
    scene.rig.cluster().remove(lost);
    scene
        .rig
        .health()
        .await(
            () -> !scene.status().tiles().getFirst().replicas().contains(lost.name()),
            "the lost replica stays");
  }

  private static Settings settings(boolean slabs) {
    return slabs ? Scene.withSlabs(SETTINGS) : SETTINGS;
  }

  /** A copy of 4,000 rows takes about as long with slabs as without. */
  private static Settings paced(boolean slabs, long bytesPerSecond) {
    return settings(slabs).with("copyBytesPerSecond", bytesPerSecond / (slabs ? SLABS_SMALLER : 1));
  }

  /** So many of the peers that first send a copy's bytes are slow to. */
  private Scene withSlowSenders(int slow, boolean slabs) {
    var scene = new Scene(1, settings(slabs), 4);
    scene.write(scene.rig.anyNode(), scene.newReadings(400));
    scene.awaitTrim();
    scene
        .world
        .network()
        .setDelay((from, _, message) -> {
          if (!(message instanceof TileMessage.FileBytes)) {
            return 0;
          }
          senders.add(from);
          // Four steps are in flight, so one comes every 50 ms.
          return senders.stream().limit(slow).anyMatch(from::equals) ? 4 * 50 * MILLIS : 0;
        });
    return scene;
  }

  private static List<Integer> healthyReplicas(Scene scene) {
    return scene.status().tiles().stream().map(tile -> tile.healthy().size()).toList();
  }

  private static Scene inTwoZones() {
    UnaryOperator<String> zones =
        machine -> machine.equals("new") ? "third" : "zone" + machine.hashCode() % 2;
    var scene = new Scene(Rig.start(new World(1), Scene.oneTile(), 6, 6, zones));
    scene.write(scene.rig.anyNode(), scene.newReadings(100));
    scene.awaitTrim();
    return scene;
  }

  private static Member joinAndGetNothing(Scene scene) {
    Member late = scene.rig.cluster().join("new", List.of(scene.rig.anyNode().host().id()));
    scene.swallow(
        (to, message) -> to.equals(late.host()) && message instanceof TileMessage.FileBytes);
    return late;
  }

  /**
   * The dataset grows from 4,000 to 10,600 rows meanwhile. How many bytes that takes depends on
   * what the peer merges between its two offers.
   */
  private static Scene loseAReplicaUnderAFeed(Settings settings, long spareBytes) {
    Scene scene = loseAReplica(settings, 40, spareBytes);
    List<TileMessage.CopyOffer> offers = offers(scene);
    Member gateway = scene.node(scene.status().tiles().getFirst().replicas().getFirst());
    scene.feed(gateway, 30 * SECONDS);
    // The lost node is given up, the files come at their pace, and the status shows it.
    LongSupplier dueNanos =
        () ->
            settings.tuning().giveUpNanos()
                + bytes(offers) * SECONDS / settings.tuning().copyBytesPerSecond()
                + 2 * SECONDS;
    for (long fed = 30 * SECONDS; fed < dueNanos.getAsLong(); fed += 50 * MILLIS) {
      scene.feed(gateway, 50 * MILLIS);
    }

    assertTrue(scene.status().tiles().getFirst().rows() < 6_000, "it was closed late");
    // A request that is repeated gets its offer again.
    assertTrue(
        offers.stream().map(TileMessage.CopyOffer::call).distinct().count() <= 2,
        "it was topped up more than once");
    assertEquals(
        bytes(offers),
        scene.world.meters().count("gridfold_copied_bytes_total"),
        "each file is fetched once");
    assertIsCopiedOnce(scene);
    return scene;
  }

  private static List<TileMessage.CopyOffer> offers(Scene scene) {
    var offers = new ArrayList<TileMessage.CopyOffer>();
    scene
        .world
        .network()
        .setSpy((_, _, message) -> {
          if (message instanceof TileMessage.CopyOffer offer) {
            offers.add(offer);
          }
        });
    return offers;
  }

  private static long bytes(List<TileMessage.CopyOffer> offers) {
    return offers.stream()
        .flatMap(offer -> offer.files().stream())
        .distinct()
        .mapToLong(TileMessage.FileSize::bytes)
        .sum();
  }

  private static void assertIsCopiedOnce(Scene scene) {
    assertEquals(List.of(3, 3), healthyReplicas(scene), "healthy replicas");
    assertEquals(1, scene.world.meters().count("gridfold_tile_copies_total"), "copies");
  }

  private static boolean isRepaired(Scene scene) {
    return healthyReplicas(scene).equals(List.of(3, 3));
  }

  /** Makes the writes every 400 ms, for two minutes at most. */
  private static boolean isRepairedUnder(Scene scene, Runnable writes) {
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    for (int i = 0; i < 300 && !isRepaired(scene); i++) {
      writes.run();
      scene.world.runFor(400 * MILLIS);
    }
    return isRepaired(scene);
  }

  private static List<Reading> lateReadings(Scene scene) {
    return scene.newReadings(10).stream()
        .map(one ->
            new Reading(one.sensor(), one.timeMillis() - 600_000, one.latE7(), one.lonE7(), 1))
        .toList();
  }

  /** For a minute at most, 200 current readings a second, and a share as many late ones. */
  private static void feedWithLateRows(
      Scene scene, int oneIn, List<Boolean> live, List<Boolean> late, BooleanSupplier over) {
    Member gateway = scene.rig.anyNode();
    scene.write(gateway, scene.newReadings(1));
    for (int i = 0; i < 1_200 && !over.getAsBoolean(); i++) {
      scene.rig.client().write(gateway, scene.dataset.newBatch(scene.newReadings(10)), live::add);
      if (i % oneIn == 0) {
        scene.rig.client().write(gateway, scene.dataset.newBatch(lateReadings(scene)), late::add);
      }
      scene.world.runFor(50 * MILLIS);
    }
  }

  private static Scene loseAReplica(Settings settings, int batches, long spareBytes) {
    var scene = new Scene(1, settings, 4);
    for (int i = 0; i < batches; i++) {
      scene.write(scene.rig.anyNode(), scene.newReadings(100));
    }
    scene.awaitTrim();
    return loseAReplica(scene, spareBytes);
  }

  private static Scene loseAReplica(Scene scene, long spareBytes) {
    List<Member> replicas = scene.replicas();
    scene.nodes().stream()
        .filter(node -> !replicas.contains(node))
        .forEach(spare -> spare.host().disk().fill(spareBytes));
    scene.rig.cluster().remove(replicas.getLast());

    return scene;
  }
}
