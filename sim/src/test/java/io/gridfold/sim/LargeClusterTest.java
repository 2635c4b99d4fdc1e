package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.intake.IntakeMessage.AskGroup;
import io.gridfold.intake.IntakeMessage.GroupProgress;
import io.gridfold.merge.MergeMessage.Parcel;
import io.gridfold.merge.MergeMessage.Parcels;
import io.gridfold.merge.Slice;
import io.gridfold.reading.Box;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Twelve nodes with a dozen live tiles, which use relays as a far larger cluster would. */
class LargeClusterTest {
  private static final long FAR_AHEAD = 1_000_000;
  private static final Settings SETTINGS =
      Feed.settings()
          .with("fanOut", 3)
          .with("pageBytes", 2 << 10)
          .with("retileNanos", SECONDS)
          .with("tileRowsPerSecond", 10)
          .with("prefixRowsPerSecond", 200);

  private Scene scene;
  private Feed feed;

  private void start(Settings settings) {
    scene = new Scene(1, settings, 12);
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    feed = new Feed(scene.rig, "d", scene.nodes(), 1_500, 0);
    scene.world.runFor(4 * SECONDS);
    feed.startCounting();
  }

  private long count(String meter) {
    return scene.world.meters().count("gridfold_" + meter + "_total");
  }

  private void finish() {
    feed.stop();
    assertEquals(0, feed.refused(), feed::toString);
    scene.nodes().forEach(scene::ask);
    assertTrue(scene.rig.history().check().exact() >= 12);
  }

  @Test
  void relaysBringEverySliceAndAllCreditAndAWriteWaitsForOneBeat() {
    start(SETTINGS);
    var replies = new AtomicInteger();
    scene
        .world
        .network()
        .setSpy((_, _, message) ->
            replies.addAndGet(message instanceof GroupProgress(var members) ? members.size() : 0));
    long pulled = count("chunks_pulled");
    long relayed = count("slices_relayed");
    long moves = count("tile_moves");
    scene.world.runFor(2 * SECONDS);

    assertTrue(count("slices_relayed") > relayed + 1_000);
    assertTrue(replies.get() > 100);
    assertEquals(pulled, count("chunks_pulled"));
    assertEquals(moves, count("tile_moves"));
    // The gap is 19 ms. Two of those in series would make this over 30.
    assertTrue(feed.millis(0.5) <= 25, feed::toString);
    finish();
  }

  @Test
  void relaysThatPassNothingOnStopNoWriteAndNoQuery() {
    start(SETTINGS);
    scene.swallow((_, message) -> message instanceof Parcels || message instanceof AskGroup);
    for (int i = 0; i < 10; i++) {
      scene.ask(scene.rig.anyNode());
      scene.world.runFor(200 * MILLIS);
    }
    assertEquals(0, scene.world.meters().count("client aggregate UNAVAILABLE"));
    assertTrue(feed.millis(1) < 1_000, feed::toString);
    finish();
  }

  /** Some come as if a newer map had narrowed their tiles to nothing, among others that do not. */
  @Test
  void aRelayKeepsTheNewestMapOfWhatItGathers() {
    start(SETTINGS.with("prefixRowsPerSecond", 500));
    scene
        .world
        .network()
        .setWrapper((_, message) ->
            message instanceof Parcels sent && scene.world.chance(0.4)
                ? new Parcels(
                    FAR_AHEAD, sent.parcels().stream().map(LargeClusterTest::emptied).toList())
                : message);
    scene.world.runFor(3 * SECONDS);
    finish();
  }

  private static Parcel emptied(Parcel parcel) {
    return new Parcel(
        new Slice(parcel.slice().chunk(), parcel.slice().tile(), List.of()), parcel.to());
  }

  @Test
  void aFullLayerGoesOnWhereItWasAndItsHomesAreTold() {
    start(SETTINGS.with("tileMaxRows", 700L));
    Member node = scene.nodes().getLast();
    List<Service.Home> before = homes(node);
    int tiles = scene.status().tileCount();
    scene
        .rig
        .health()
        .await(() -> scene.status().tileCount() >= tiles + before.size(), "no layer follows");
    scene.world.runFor(SECONDS);

    assertTrue(before.size() >= 12, before::toString);
    assertEquals(before.size(), homes(node).size());
    assertEquals(Set.copyOf(before), Set.copyOf(homes(node)));
    finish();
  }

  private List<Service.Home> homes(Member node) {
    scene.ask(node);
    return node.service().orElseThrow().homes("d", Box.ALL).homes();
  }
}
