package io.gridfold.sim.drill;

import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.drill.Fleet.Load;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.Traffic;
import io.gridfold.sim.world.World;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Counts messages in a large cluster with production time-outs, and then breaks it. Requests,
 * prefixes and tiles are those of 400,000 readings and 2,000 queries a second, but each request has
 * a hundredth of the rows, and the rates that size tiles and prefixes are cut to match.
 */
public final class ScaleDrill {
  private static final int SHRINK = 100;
  private static final int NODES_PER_MACHINE = 20;
  private static final int MEASURED_SECONDS = 5;

  private ScaleDrill() {}

  /** With a divisor above 1, that many times fewer requests and queries are sent. */
  public static Report run(World world, int nodes, int divisor) {
    Settings settings = Settings.standard(256 << 20);
    settings =
        settings
            .with("tileRowsPerSecond", settings.tuning().tileRowsPerSecond() / SHRINK)
            .with("prefixRowsPerSecond", settings.tuning().prefixRowsPerSecond() / SHRINK)
            .with("giveUpNanos", 10 * SECONDS);
    Rig rig =
        Rig.start(world, settings, nodes, Math.max(Math.min(nodes, 5), nodes / NODES_PER_MACHINE));
    var report = new Report();
    rig.health().await();
    report.put("milliseconds from a cold start to all ready", world.nowNanos() / 1_000_000);
    report.put("cuts that the cold start took", rig.health().latest().orElseThrow().cut());
    countMessages(rig, "idle", report);
    var load =
        new Load(400_000 / SHRINK / divisor, 1_000 / SHRINK, 2_000 / divisor, 40, 2_000_000, 1);
    var fleet = new Fleet(rig, load, 0);
    world.runFor(15 * SECONDS);
    countMessages(rig, "loaded", report);
    report.put("tiles", rig.health().latest().orElseThrow().tileCount());
    report.put("queries refused before any fault", fleet.refused());
    breakThings(rig);
    fleet.finish(report);
    rig.health().await();
    return report;
  }

  private static void countMessages(Rig rig, String when, Report report) {
    List<Traffic> all = rig.world().hosts().stream().map(Host::traffic).toList();
    all.forEach(Traffic::reset);
    rig.world().runFor(MEASURED_SECONDS * SECONDS);
    Traffic leader = leader(rig).host().traffic();
    Traffic busiest = Collections.max(all, Comparator.comparingLong(ScaleDrill::perSecond));
    long median = all.stream().map(ScaleDrill::perSecond).sorted().toList().get(all.size() / 2);
    report.put(when + ", leader: messages a second, in and out", perSecond(leader));
    report.put(when + ", leader: distinct peers", leader.peers());
    report.put(when + ", busiest node: messages a second, in and out", perSecond(busiest));
    report.put(when + ", busiest node: distinct peers", busiest.peers());
    report.put(
        when + ", most distinct peers of any node",
        all.stream().mapToInt(Traffic::peers).max().orElseThrow());
    report.put(when + ", median node: messages a second, in and out", median);
  }

  private static long perSecond(Traffic traffic) {
    return (traffic.sent() + traffic.received()) / MEASURED_SECONDS;
  }

  /** The leader crashes, a machine is cut off, and then the new leader's machine is emptied. */
  private static void breakThings(Rig rig) {
    World world = rig.world();
    leader(rig).host().losePower();
    world.runFor(2 * SECONDS);
    String cutOff = rig.anyNode().machine();
    world.network().isolate(rig.cluster().on(cutOff).stream().map(Member::host).toList());
    world.runFor(4 * SECONDS);
    world.network().heal();
    rig.health().await();
    List<Member> lost = rig.cluster().on(leader(rig).machine());
    for (Member member : lost) {
      rig.cluster().holdDown(member);
      member.host().crash();
      member.host().disk().wipe();
    }
    world.runFor(12 * SECONDS);
    lost.forEach(rig.cluster()::release);
  }

  private static Member leader(Rig rig) {
    return rig.health().inLedger("leader").getFirst();
  }
}
