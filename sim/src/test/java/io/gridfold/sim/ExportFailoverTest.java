package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Export;
import io.gridfold.api.Refusal;
import io.gridfold.reading.Hours;
import io.gridfold.reading.Scan;
import io.gridfold.sim.check.ExportSeen;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import io.gridfold.tile.TileMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports and parts of backups at a cut that the feed has long passed. */
class ExportFailoverTest {
  private final Scene scene =
      new Scene(1, Scene.oneTile().with("pageBytes", 256).with("tileMaxRows", 1_000L), 4);
  private final Member gateway;

  ExportFailoverTest() {
    for (int i = 0; i < 20; i++) {
      scene.write(scene.rig.anyNode(), scene.newReadings(20));
    }
    gateway =
        scene.nodes().stream()
            .filter(node -> !scene.replicas().contains(node))
            .findAny()
            .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 40})
  void theLastReplicaFinishesWhatTwoOthersBegan(int pagesBefore) {
    List<Reading> expected = read(open(Scan.ALL, OptionalLong.empty()).join(), Integer.MAX_VALUE);
    Export export = open(Scan.ALL, OptionalLong.empty()).join();
    var feeder = new AtomicReference<Host>();
    scene
        .world
        .network()
        .setWrapper((to, message) -> {
          if (message instanceof TileMessage.NextPage) {
            feeder.set(to);
          }
          return message;
        });
    moveOn();
    List<Reading> found = read(export, pagesBefore);
    feeder.get().crash();
    scene.rig.health().await();
    found.addAll(read(export, 3));
    feeder.get().pause();
    assertTrue(found.size() < expected.size());
    found.addAll(read(export, Integer.MAX_VALUE));
    assertEquals(expected.size(), found.size());
    assertEquals(Set.copyOf(expected), Set.copyOf(found));
  }

  @Test
  void itBreaksOffOnceNoReplicaHasItsCut() {
    Export export = open(Scan.ALL, OptionalLong.empty()).join();
    read(export, 3);
    moveOn();
    scene.awaitTrim();
    for (Member replica : scene.replicas()) {
      replica.host().crash();
      scene.rig.health().await();
    }
    assertEquals(Refusal.Reason.UNAVAILABLE, reason(await(export.next())));
  }

  @Test
  void aPartHoldsItsCutForTheOthersForHalfAMinute() {
    Export first = open(Scan.ALL.during(new Hours(1, 2)), OptionalLong.empty()).join();
    var cut = OptionalLong.of(first.catalog().cut());
    List<Reading> expected = read(open(Scan.ALL, cut).join(), Integer.MAX_VALUE);
    List<Reading> found = read(first, Integer.MAX_VALUE);
    moveOn();
    Scan second = Scan.ALL.during(new Hours(2, 2));
    found.addAll(read(open(second, cut).join(), Integer.MAX_VALUE));
    assertEquals(Set.copyOf(expected), Set.copyOf(found));
    scene.world.runFor(45 * SECONDS);
    assertEquals(Refusal.Reason.OUTDATED, reason(open(second, cut)));
    assertEquals(Refusal.Reason.INVALID, reason(open(second.since(1 << 30), OptionalLong.empty())));
    assertEquals(Refusal.Reason.INVALID, reason(open(second, OptionalLong.of(1 << 30))));
  }

  private void moveOn() {
    scene.write(gateway, scene.newReadings(20));
    scene.world.runFor(10 * SECONDS);
  }

  private CompletableFuture<Export> open(Scan scan, OptionalLong cut) {
    return await(gateway.service().orElseThrow().exportAll(scan, cut));
  }

  private List<Reading> read(Export export, int pages) {
    var found = new ArrayList<Reading>();
    for (int i = 0;
        i < pages && await(export.next()).join().orElse(null) instanceof Export.Page page;
        i++) {
      IntStream.range(0, page.rows().size())
          .forEach(row -> found.add(ExportSeen.readingOf(page.rows(), row)));
    }
    return found;
  }

  private static Refusal.Reason reason(CompletableFuture<?> failed) {
    return ((Refusal) failed.exceptionNow()).reason();
  }

  private <T> CompletableFuture<T> await(CompletableFuture<T> future) {
    assertTrue(scene.world.runUntil(future::isDone, 5 * SECONDS));
    return future;
  }
}
