package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Message;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.client.ErasedFeed;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage.AskBytes;
import io.gridfold.tile.TileMessage.AskHour;
import io.gridfold.tile.TileMessage.FileBytes;
import io.gridfold.tile.TileMessage.HourOffer;
import java.util.HashSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** One replica rewrites an old hour, and the others take it or do without. An hour is a second. */
final class OldHoursTest {
  private static final String TAKEN = "gridfold_old_hours_taken_total";
  private static final String REFUSED = "gridfold_old_hours_refused_total";
  private static final String OVERDUE = "gridfold_old_hours_overdue_total";
  private static final String REGROUPED = "gridfold_regroupings_total";
  private static final Settings SETTINGS =
      Scene.oneTile()
          .with("recentMillis", 1_000L)
          .with("segmentRows", 32)
          .with("checkpointNanos", 200 * MILLIS)
          .with("copyBytesPerSecond", 1L << 24);

  private final Rig rig = Rig.start(new World(1), SETTINGS, 3, 3);
  private final ErasedFeed feed = new ErasedFeed(rig);
  private final Scene scene = new Scene(rig);

  private long count(String name) {
    return scene.world.meters().counts().getOrDefault(name, 0L);
  }

  private void feedAndRest() {
    scene.feed(rig.anyNode(), 8 * SECONDS);
    scene.world.runFor(3 * SECONDS);
  }

  private void alter(UnaryOperator<Message> change) {
    scene.world.network().setWrapper((_, message) -> change.apply(message));
  }

  @Test
  void eachHourIsRewrittenOnceAndEachReplicaHasItsTurn() {
    var asked = new HashSet<String>();
    scene.swallow((to, message) -> {
      if (message instanceof AskBytes) {
        asked.add(to.toString());
      }
      return false;
    });
    feedAndRest();
    assertTrue(count(REGROUPED) >= 3 * 4, count(REGROUPED) + " were regrouped");
    assertEquals(2 * count(REGROUPED), 3 * count(TAKEN));
    assertEquals(List.of(0L, 0L), List.of(count(REFUSED), count(OVERDUE)));
    assertEquals(3, asked.size());
    scene.finish();
  }

  @Test
  void replicasThatHearNothingRewriteEachHourThemselves() {
    scene.swallow((_, message) -> message instanceof AskHour);
    feedAndRest();
    scene.world.runFor(30 * SECONDS);
    assertTrue(count(REGROUPED) >= 3 * 4, count(REGROUPED) + " were regrouped");
    assertEquals(0, count(TAKEN));
    assertEquals(2 * count(REGROUPED), 3 * count(OVERDUE));
    scene.finish();
  }

  @Test
  void soDoThoseWhoseFetchesAlwaysBreakOff() {
    alter(message ->
        message instanceof FileBytes some ? new FileBytes(some.call(), new byte[0]) : message);
    feedAndRest();
    scene.world.runFor(30 * SECONDS);
    assertEquals(0, count(TAKEN));
    assertTrue(count(REGROUPED) >= 3 * 4, count(REGROUPED) + " were regrouped");
    scene.finish();
  }

  @Test
  void bytesThatAreSpoiltOnTheWayAreRefusedAndHarmNoReplica() {
    alter(message -> {
      if (message instanceof FileBytes some && some.bytes().length > 0) {
        byte[] spoilt = some.bytes().clone();
        spoilt[0] ^= 1;
        return new FileBytes(some.call(), spoilt);
      }
      return message;
    });
    feedAndRest();
    assertEquals(List.of(0L, 0L), List.of(count(TAKEN), count("gridfold_damaged_tiles_total")));
    assertEquals(2 * count(REGROUPED), 3 * count(REFUSED));
    assertTrue(count(REFUSED) > 0);
    scene.finish();
  }

  @Test
  void aPeerThatHasYetToDropErasedReadingsGivesNoHour() {
    var node = rig.anyNode();
    rig.insist("a write", outcome -> feed.write(node, feed.newReadings(9), true, outcome));
    long before = rig.history().highestCut();
    rig.insist(
        "an erasure", outcome -> feed.erase(node, "rule", ErasedFeed.wholly("car1"), outcome));
    rig.health().await(() -> feed.isDone("rule"), "it stays pending");
    alter(message ->
        message instanceof HourOffer offer
            ? new HourOffer(
                offer.call(),
                offer.busy(),
                before,
                offer.lastCut(),
                offer.mapCut(),
                offer.manifest(),
                offer.files())
            : message);
    for (int step = 0; step < 160; step++) {
      feed.write(node, feed.newReadings(10), true, Outcome.IGNORE);
      scene.world.runFor(50 * MILLIS);
    }
    assertEquals(0, count(TAKEN));
    assertTrue(count(OVERDUE) > 0);
  }
}
