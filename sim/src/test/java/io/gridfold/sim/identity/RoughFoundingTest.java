package io.gridfold.sim.identity;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimNetwork.Weather;
import io.gridfold.sim.world.World;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A founding ends, and stops no node, though disks, links and machines are all slow. */
final class RoughFoundingTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allAreReadyWithinAMinute(long seed) {
    long nanos = found(seed);
    assertTrue(nanos < 60 * SECONDS, nanos / SECONDS + " s");
  }

  private static long found(long seed) {
    var world = new World(seed);
    var cluster = new Cluster(world, Settings.standard(256 << 20), 3, 3, _ -> "");
    world
        .network()
        .setWeather(
            new Weather(1 + world.random().nextLong(300 * MILLIS), 0.03, 0.03, 0.02, 800 * MILLIS));
    for (Member node : cluster.members()) {
      node.host().setSyncNanos(world.random().nextLong(300 * MILLIS));
      node.host().setStalls(0.002, 2 * SECONDS);
      pauseNowAndThen(world, node.host());
    }
    world.runUntil(() -> cluster.members().stream().allMatch(Member::isReady), 300 * SECONDS);
    return world.nowNanos();
  }

  private static void pauseNowAndThen(World world, Host host) {
    world.after(
        world.random().nextLong(20 * SECONDS),
        () -> {
          host.pause();
          world.after(
              world.random().nextLong(2 * SECONDS),
              () -> {
                host.resume();
                pauseNowAndThen(world, host);
              });
        });
  }
}
