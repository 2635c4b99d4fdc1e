package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.intake.IntakeMessage;
import io.gridfold.sim.fault.Swamp;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Most of a feed has fallen half a minute behind the rest, as it does after an overload. */
class DelayedRowsTest {
  private static final int LIMIT_ROWS_PER_SECOND = 10_000;
  private static final int LIVE_ROWS_PER_SECOND = 1_000;

  /** On machines that are short of cores, a writer hears late from tiles that are not behind. */
  @ParameterizedTest
  @CsvSource({"3, 0", "3, 60", "13, 60"})
  void itGetsWhatTheTilesCanTakeThoughTheySaySoLate(int nodes, long delayMillis) {
    var scene = new Scene(1, Feed.settings(), nodes);
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    new Swamp(scene.world, scene.world.hosts(), LIMIT_ROWS_PER_SECOND);
    scene
        .world
        .network()
        .setDelay((_, _, message) ->
            message instanceof IntakeMessage.AskProgress
                    || message instanceof IntakeMessage.Progress
                ? delayMillis * MILLIS
                : 0);
    var live = new Feed(scene.rig, "d", scene.nodes(), LIVE_ROWS_PER_SECOND, 0);
    scene.world.runFor(SECONDS);
    var delayed = new Feed(scene.rig, "d", scene.nodes(), 2 * LIMIT_ROWS_PER_SECOND, 30_000);
    scene.world.runFor(5 * SECONDS);
    delayed.startCounting();
    scene.world.runFor(4 * SECONDS);
    int left = LIMIT_ROWS_PER_SECOND - LIVE_ROWS_PER_SECOND;
    assertTrue(delayed.acknowledgedRows() >= 0.85 * 4 * left, delayed::toString);
    assertEquals(0, live.refused(), live::toString);
    assertTrue(live.millis(0.99) <= 200, live::toString);
    delayed.stop();
    live.stop();
    scene.ask(scene.rig.anyNode());
    assertTrue(scene.rig.history().check().exact() > 0);
  }
}
