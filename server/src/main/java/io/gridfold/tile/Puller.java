package io.gridfold.tile;

import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.ChunkKey;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Shape;
import io.gridfold.ledger.StreamInfo;
import io.gridfold.merge.MergeMessage.Pull;
import io.gridfold.merge.MergeMessage.Pulled;
import io.gridfold.merge.MergeWorker;
import io.gridfold.peer.Peers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * Reads late slices from the intake replicas, once for all the tiles that lack them, so that no
 * query waits for a merge worker. Owned by the main loop.
 */
final class Puller {
  /** How long a pushed slice may trail its cut. */
  private static final long GRACE_NANOS = 8 * Tuning.MILLIS;

  /** A pull from this node's own buffer cannot get lost; it is only slow when the node is. */
  private static final long OWN_TIMEOUT_NANOS = 5 * Tuning.SECONDS;

  private static final long GRACE_NANOS_PER_BYTE = 150;
  private static final long TIMEOUT_NANOS = 250 * Tuning.MILLIS;
  private static final int MAX_CHUNKS = 128;

  private record Push(long index, long atNanos) {}

  /** Replicas that are catching up pull apart from the others, so as not to hold them up. */
  private record Lane(int stream, boolean caughtUp) {}

  private final Context context;
  private final Tiles tiles;
  private final MergeWorker worker;
  private final Pacer pacer;
  private final Pacer hurrier;
  private final LongConsumer pulledCounter;
  private final Set<Lane> pulling = new HashSet<>();
  private final Map<Integer, Integer> failures = new HashMap<>();

  private final Map<Integer, Push> lastPushes = new HashMap<>();

  /** By stream, how many pulls in a row went unanswered. */
  private final Map<Integer, Integer> timeouts = new HashMap<>();

  /** Streams from which no push has come since the last pull. Their chunks get no grace. */
  private final Set<Integer> unpushed = new HashSet<>();

  Puller(Context context, Tiles tiles, MergeWorker worker) {
    this.context = context;
    this.tiles = tiles;
    this.worker = worker;
    pacer = new Pacer(context.loop(), () -> GRACE_NANOS / 2, this::pull);
    hurrier = new Pacer(context.loop(), () -> GRACE_NANOS / 16, this::pull);
    pulledCounter =
        context.counter(
            "gridfold_chunks_pulled_total",
            "Chunks whose slices were read from the buffer because no push brought them.");
  }

  void wake() {
    if (unpushed.isEmpty()) {
      pacer.later();
    } else {
      hurrier.soon();
    }
  }

  void onPushed(ChunkKey key) {
    unpushed.remove(key.stream());
    lastPushes.put(key.stream(), new Push(key.index(), context.nowNanos()));
  }

  /**
   * Pulling from this node's own buffer costs little. Pulling from a peer doubles the traffic if
   * the push is only slow, so it waits longer for a large chunk, and while earlier ones are still
   * coming.
   */
  private boolean isLate(Backlog.Need need) {
    ChunkKey key = need.chunk.key();
    long waited = context.nowNanos() - need.seenAtNanos;
    if (worker.holds(key)) {
      return waited >= GRACE_NANOS || unpushed.contains(key.stream());
    }
    Push last = lastPushes.get(key.stream());
    long quiet = last == null ? Long.MAX_VALUE : context.nowNanos() - last.atNanos;
    if (quiet > Tuning.SECONDS && unpushed.contains(key.stream())) {
      return true;
    }
    long grace = 2 * GRACE_NANOS + need.chunk.bytes() * GRACE_NANOS_PER_BYTE;
    return waited >= grace && (last == null || last.index >= key.index() || quiet >= grace);
  }

  private void pull() {
    var wanted = new LinkedHashMap<Lane, TreeMap<Long, List<Shape>>>();
    for (Replica replica : tiles.all()) {
      Follower follower = replica.follower;
      if (follower == null || follower.backlog.first() == null) {
        continue;
      }
      boolean caughtUp = follower.hasCaughtUp();
      for (Backlog.Need need : follower.backlog.missing(context.tuning().memoryBytes() / 64)) {
        pacer.later();
        ChunkKey key = need.chunk.key();
        var lane = new Lane(key.stream(), caughtUp);
        if (!pulling.contains(lane) && !worker.isSlicing(key) && isLate(need)) {
          wanted
              .computeIfAbsent(lane, _ -> new TreeMap<>())
              .computeIfAbsent(key.index(), _ -> new ArrayList<>())
              .add(replica.tile.shape());
        }
      }
    }
    failures.keySet().removeIf(stream -> context.map().stream(stream) == null);
    unpushed.removeIf(id -> !context.map().isOpen(id));
    lastPushes.keySet().removeIf(id -> !context.map().isOpen(id));
    timeouts.keySet().retainAll(failures.keySet());
    wanted.forEach(this::send);
  }

  private void send(Lane lane, Map<Long, List<Shape>> shapesByIndex) {
    StreamInfo stream = context.map().stream(lane.stream);
    if (stream == null) {
      return;
    }
    var chunks =
        shapesByIndex.keySet().stream()
            .limit(MAX_CHUNKS)
            .map(index -> new ChunkKey(lane.stream, index))
            .toList();
    var shapes =
        shapesByIndex.values().stream().limit(MAX_CHUNKS).flatMap(List::stream).distinct().toList();
    int own = stream.replicas().indexOf(context.self());
    int failed = worker.holds(chunks.getFirst()) ? 0 : failures.getOrDefault(lane.stream, 0);
    NodeId source =
        context
            .bestFirst(
                stream.replicas(), (own >= 0 ? own : context.self().hashCode() & 0xffff) + failed)
            .getFirst();
    pulling.add(lane);
    if (lane.caughtUp) {
      unpushed.add(lane.stream);
    }
    // A busy network makes every peer seem silent, and asking again would make it busier. So only
    // the
    // first try of a short pull gives up that quickly, and the others wait long.
    int unanswered = timeouts.getOrDefault(lane.stream, 0);
    boolean eager = unanswered == 0 && chunks.size() <= 4;
    context.peers().probe(source);
    context
        .peers()
        .call(
            source,
            call -> new Pull(call, chunks, shapes),
            Pulled.class,
            source.equals(context.self()) ? OWN_TIMEOUT_NANOS : TIMEOUT_NANOS * (eager ? 1 : 8),
            eager ? Peers.GiveUp.WHEN_SILENT : Peers.GiveUp.AT_TIMEOUT,
            reply -> {
              pulling.remove(lane);
              timeouts.put(lane.stream, reply == null ? unanswered + 1 : 0);
              if (reply == null || reply.chunks() == 0) {
                failures.put(lane.stream, failed + 1);
                pacer.later();
              } else {
                pulledCounter.accept(reply.chunks());
                hurrier.soon();
              }
            });
  }
}
