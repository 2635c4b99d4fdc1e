package io.gridfold.sim.drill;

import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.Message;
import io.gridfold.intake.Chunk;
import io.gridfold.intake.IntakeMessage;
import io.gridfold.merge.MergeMessage;
import io.gridfold.reading.RowsCodec;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What each four-core machine does in one second, priced at the costs that were measured on real
 * machines; see journal/more-machines.md. The world owns it.
 */
final class Bill {
  /** Each simulated row stands for so many. */
  static final int SHRINK = 100;

  static final int CORES = 4;

  /** At each end, with the kernel's, the tunnel's and the main loop's work. */
  private static final long MESSAGE_NANOS = 130_000;

  private static final long ROW_ON_A_WIRE_NANOS = 200;
  private static final long ROW_AT_A_GATEWAY_NANOS = 800;
  private static final long ROW_IN_THE_BUFFER_NANOS = 300;
  private static final long ROW_IN_A_TILE_NANOS = 1_400;
  private static final long REQUEST_NANOS = 300_000;
  private static final long SEARCH_NANOS = 450_000;

  private final Map<Host, Map<String, Long>> nanos = new HashMap<>();
  private final Map<String, Long> messages = new TreeMap<>();
  private final World world;
  private final List<Host> hosts;

  /** Reads that leave together for one peer share a write. Each is priced in full all the same. */
  private final Map<List<Host>, Long> readAtNanos = new HashMap<>();

  /** A pull is priced as storing its chunks was, at the size of the last one. */
  private long chunkRows;

  private Bill(World world) {
    this.world = world;
    hosts = world.hosts();
  }

  /** Runs the world for a second, while clients send so many rows and requests to any node. */
  static Bill ofASecond(World world, long rows, long requests) {
    var bill = new Bill(world);
    long gatewayNanos = rows * ROW_AT_A_GATEWAY_NANOS + requests * REQUEST_NANOS;
    bill.hosts.forEach(host -> bill.add(host, "clients", gatewayNanos / bill.hosts.size()));
    world.network().setSpy(bill::onSent);
    world.network().setWrapper(bill::onReceived);
    world.runFor(SECONDS);
    world.network().setSpy((_, _, _) -> {});
    world.network().setWrapper((_, message) -> message);
    return bill;
  }

  private void onSent(Host from, Host to, Message message) {
    String kind = message.getClass().getSimpleName();
    messages.merge(kind, 1L, Long::sum);
    if (message instanceof TileMessage.Read) {
      Long lastNanos = readAtNanos.put(List.of(from, to), world.nowNanos());
      boolean shared = lastNanos != null && world.nowNanos() - lastNanos < MESSAGE_NANOS;
      messages.merge("writes of Read", shared ? 0L : 1L, Long::sum);
    }
    long cost = MESSAGE_NANOS + rows(message) * ROW_ON_A_WIRE_NANOS;
    add(from, kind, cost);
    add(to, kind, cost);
  }

  private Message onReceived(Host host, Message message) {
    switch (message) {
      case TileMessage.Read read -> add(host, "searching", read.shares().size() * SEARCH_NANOS);
      case MergeMessage.Slices _ -> add(host, "adding rows", rows(message) * ROW_IN_A_TILE_NANOS);
      case IntakeMessage.StoreChunk _ -> {
        chunkRows = rows(message);
        add(host, "buffering", chunkRows * ROW_IN_THE_BUFFER_NANOS);
      }
      case MergeMessage.Pull pull ->
          add(host, "serving pulls", pull.chunks().size() * chunkRows * ROW_IN_THE_BUFFER_NANOS);
      default -> {}
    }
    return message;
  }

  private void add(Host host, String item, long cost) {
    nanos.computeIfAbsent(host, _ -> new HashMap<>()).merge(item, cost, Long::sum);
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

  /** Also gives the busiest node's items of 2% or more, and the kinds of message that are many. */
  void report(String when, Host leader, Report report) {
    var byCost = hosts.stream().sorted(Comparator.comparingLong(this::total)).toList();
    Host busiest = byCost.getLast();
    report.put(
        when + "percent busy: the median node", percent(total(byCost.get(hosts.size() / 2))));
    report.put(when + "percent busy: the leader", percent(total(leader)));
    report.put(when + "percent busy: the busiest node", percent(total(busiest)));
    new TreeMap<>(items(busiest))
        .forEach((item, cost) -> {
          if (percent(cost) >= 2) {
            report.put(when + "  of that, " + item, percent(cost));
          }
        });
    report.put(when + "pulls", messages.getOrDefault("Pull", 0L));
    messages.forEach((kind, count) -> {
      if (count > 10L * hosts.size()) {
        report.put(when + "messages: " + kind, count);
      }
    });
  }

  private Map<String, Long> items(Host host) {
    return nanos.getOrDefault(host, Map.of());
  }

  private long total(Host host) {
    return items(host).values().stream().mapToLong(Long::longValue).sum();
  }

  private static long percent(long nanos) {
    return 100 * nanos / CORES / SECONDS;
  }
}
