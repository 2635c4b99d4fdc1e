package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.intake.IntakeMessage.FetchedChunks;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.World;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster in one zone spreads out before its buffer has been trimmed. */
final class ClosedStreamsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onceTheStatusIsClearTheFirstZoneMayBeLost(boolean fetchesFail) {
    var settings = Scene.oneTile().with("checkpointNanos", 3_600 * SECONDS);
    var scene =
        new Scene(
            Rig.start(
                new World(1),
                settings,
                3,
                3,
                machine -> machine.startsWith("new") ? machine : "first"));
    List<Member> first = scene.nodes();
    scene.write(first.getFirst(), scene.newReadings(20));
    scene.swallow((_, message) -> fetchesFail && message instanceof FetchedChunks);
    List<Member> added =
        Stream.of("new1", "new2")
            .map(
                machine -> scene.rig.cluster().join(machine, List.of(first.getFirst().host().id())))
            .toList();
    for (int second = 0; fetchesFail && second < 30; second++) {
      scene.world.runFor(SECONDS);
      assertTrue(second < 2 || scene.rig.health().warns("Some replicas share"));
    }
    scene.swallow((_, _) -> false);
    scene.rig.health().await();
    scene.rig.health().await(() -> scene.status().warnings().isEmpty(), "a warning stays");
    assertTrue(scene.status().bufferBytes() > 0);

    first.forEach(scene.rig.cluster()::holdDown);
    scene.nodes().forEach(node -> node.host().crash());
    scene.ask(added.getFirst());
    assertTrue(scene.rig.history().check().exact() > 0);
  }
}
