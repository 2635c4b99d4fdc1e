package io.gridfold.sim.drill;

import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.Message;
import io.gridfold.intake.Chunk;
import io.gridfold.intake.IntakeMessage;
import io.gridfold.merge.MergeMessage;
import io.gridfold.reading.RowsCodec;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.drill.Fleet.Load;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Works out how busy each four-core machine of a large cluster would be. It runs all the requests
 * of a load, each with a hundredth of its rows, and prices what each node does at the costs that
 * were measured on real machines; see journal/more-machines.md. Work takes no fake time.
 */
public final class CostDrill {
  private static final int SHRINK = 100;
  private static final int CORES = 4;
  private static final String PULLED = "gridfold_chunks_pulled_total";
  private static final int RAMP_SECONDS = 8;
  private static final int MEASURED_SECONDS = 1;

  /** At each end, with the kernel's, the tunnel's and the main loop's work. */
  private static final long MESSAGE_NANOS = 130_000;

  private static final long ROW_ON_A_WIRE_NANOS = 200;
  private static final long ROW_AT_A_GATEWAY_NANOS = 800;
  private static final long ROW_IN_THE_BUFFER_NANOS = 300;
  private static final long ROW_IN_A_TILE_NANOS = 1_400;
  private static final long REQUEST_NANOS = 300_000;
  private static final long SEARCH_NANOS = 450_000;

  private final Map<Host, Long> nanos = new HashMap<>();
  private final Map<String, Long> messages = new TreeMap<>();

  private CostDrill() {}

  /** The scale multiplies 400,000 readings and 2,000 queries a second. */
  public static Report run(World world, int nodes, int scale) {
    Settings settings = Settings.standard(1L << 30);
    settings =
        settings
            .with("tileRowsPerSecond", settings.tuning().tileRowsPerSecond() / SHRINK)
            .with("prefixRowsPerSecond", settings.tuning().prefixRowsPerSecond() / SHRINK)
            .with("retileNanos", 2 * SECONDS)
            .with("pageBytes", settings.tuning().pageBytes() / SHRINK)
            .with("checkpointNanos", SECONDS);
    Rig rig = Rig.start(world, settings, nodes, nodes);
    rig.health().await();
    var load = new Load(scale * 400_000 / SHRINK, 1_000 / SHRINK, 10, 160, 2_000_000, 1);
    var fleet = new Fleet(rig, load, 0);
    world.runFor(RAMP_SECONDS * SECONDS);
    awaitCalm(world);
    fleet.askMore(scale * 2_000);
    world.runFor(SECONDS / 4);

    var report = new Report();
    long rowsBefore = fleet.acknowledgedRows();
    var drill = new CostDrill();
    drill.measure(world);
    long rows = (fleet.acknowledgedRows() - rowsBefore) * SHRINK / MEASURED_SECONDS;
    report.put("readings a second", rows);
    report.put("tiles", rig.health().latest().orElseThrow().tileCount());
    long gatewayNanos = (rows * ROW_AT_A_GATEWAY_NANOS + scale * 2_400L * REQUEST_NANOS) / nodes;
    drill.report(rig, gatewayNanos, report);
    fleet.finish(report);
    return report;
  }

  /** A new layer's replicas pull what they missed, so a second without that shows a settled map. */
  private static void awaitCalm(World world) {
    long before = -1;
    for (int i = 0; i < 2 * RAMP_SECONDS && before != world.meters().count(PULLED); i++) {
      before = world.meters().count(PULLED);
      world.runFor(SECONDS);
    }
  }

  private void measure(World world) {
    world
        .network()
        .setSpy((from, to, message) -> {
          messages.merge(message.getClass().getSimpleName(), 1L, Long::sum);
          long cost = MESSAGE_NANOS + rows(message) * ROW_ON_A_WIRE_NANOS;
          nanos.merge(from, cost, Long::sum);
          nanos.merge(to, cost, Long::sum);
        });
    world
        .network()
        .setWrapper((host, message) -> {
          nanos.merge(host, work(message), Long::sum);
          return message;
        });
    world.runFor(MEASURED_SECONDS * SECONDS);
    world.network().setSpy((_, _, _) -> {});
    world.network().setWrapper((_, message) -> message);
  }

  private static long work(Message message) {
    return switch (message) {
      case TileMessage.Read read -> read.shares().size() * SEARCH_NANOS;
      case MergeMessage.Slices _ -> rows(message) * ROW_IN_A_TILE_NANOS;
      case IntakeMessage.StoreChunk _ -> rows(message) * ROW_IN_THE_BUFFER_NANOS;
      default -> 0;
    };
  }

  private static long rows(Message message) {
    Stream<byte[]> parts =
        switch (message) {
          case IntakeMessage.Append append ->
              append.requests().parts().stream().map(Chunk.Part::rows);
          case IntakeMessage.StoreChunk store ->
              store.chunk().parts().stream().map(Chunk.Part::rows);
          case MergeMessage.Slices pushed ->
              pushed.slices().stream().flatMap(slice -> slice.parts().stream());
          case MergeMessage.Parcels relayed ->
              relayed.parcels().stream().flatMap(parcel -> parcel.slice().parts().stream());
          default -> Stream.empty();
        };
    return SHRINK * parts.mapToLong(part -> RowsCodec.decode(part).size()).sum();
  }

  private void report(Rig rig, long gatewayNanos, Report report) {
    Map<Host, Long> percents = new HashMap<>();
    for (Host host : rig.world().hosts()) {
      long busyNanos = gatewayNanos + nanos.getOrDefault(host, 0L) / MEASURED_SECONDS;
      percents.put(host, 100 * busyNanos / CORES / SECONDS);
    }
    long[] sorted = percents.values().stream().mapToLong(Long::longValue).sorted().toArray();
    report.put("percent busy: the busiest node", sorted[sorted.length - 1]);
    report.put("percent busy: the median node", sorted[sorted.length / 2]);
    report.put(
        "percent busy: the leader",
        percents.getOrDefault(rig.health().inLedger("leader").getFirst().host(), 0L));
    messages.forEach(
        (kind, count) -> report.put("messages a second: " + kind, count / MEASURED_SECONDS));
  }
}
