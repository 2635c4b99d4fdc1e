package io.gridfold.sim.drill;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.gridfold.api.Erasure;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.ErasedFeed;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.fault.Faults;
import io.gridfold.sim.world.World;
import java.util.List;
import java.util.function.UnaryOperator;

/** Erasures, resends and corrections under a seed's faults. */
public final class ErasingDrill {
  private ErasingDrill() {}

  public static Report run(World world) {
    return run(world, UnaryOperator.identity());
  }

  public static Report run(World world, UnaryOperator<Settings> change) {
    int nodes = world.pick(List.of(1, 3, 3, 3, 4, 5, 7));
    world.network().setEncoding(world.chance(0.3));
    Rig rig =
        Rig.start(
            world,
            change.apply(
                Settings.vary(world)
                    .with("checkpointNanos", world.pick(List.of(100L, 100L, 300L)) * MILLIS)),
            nodes,
            nodes);
    var feed = new ErasedFeed(rig);
    feed.start();
    // Passes hardly move while faults come thick, so those begin when one is at some stage.
    world.runFor(world.random().nextLong(5 * SECONDS));
    var faults = new Faults(rig.cluster(), rig.health(), rig.client());
    var counts = new Report();
    try {
      world.runFor(world.random().nextLong(2 * SECONDS, 8 * SECONDS));
      world.meters().counts().forEach(counts::put);

      faults.stop();
      world.runFor(4 * SECONDS);
      feed.stop();
      feed.oracle.erasures().stream()
          .collect(groupingBy(one -> "erasures " + one.state(), counting()))
          .forEach(counts::put);
      rig.health().await(faults::isDoneDraining, "a drain goes on");
      rig.health().await();
      rig.insist(
          "a write", outcome -> feed.write(rig.anyNode(), feed.newReadings(1), true, outcome));
      for (Erasure erasure : List.copyOf(feed.oracle.erasures())) {
        rig.health().await(() -> feed.isDone(erasure.name()), erasure.name() + " stays pending");
      }
      rig.health()
          .await(
              () -> rig.health().latest().orElseThrow().bufferBytes() == 0, "nothing is trimmed");
      world.runFor(3 * SECONDS);
      rig.health().await();
      rig.cluster().members().forEach(feed::searchFiles);
      if (world.chance(0.3)) {
        rig.cluster().members().forEach(member -> member.host().losePower());
        rig.health().await();
      }
      for (Member node : List.copyOf(rig.cluster().members())) {
        rig.insist("a query", outcome -> feed.ask(node, outcome));
        rig.insist("an export", outcome -> feed.export(node, outcome));
      }
    } finally {
      // A wrong answer is often the cause of what failed later, so it is reported instead.
      counts.put("checked answers equal to a scan", (long) feed.oracle.check());
    }
    return counts;
  }
}
