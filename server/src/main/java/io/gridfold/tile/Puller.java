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

  private static final int MAX_CHUNKS = 128;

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

  void onPushed(int stream) {
    if (!unpushed.isEmpty()) {
      unpushed.remove(stream);
    }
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
        if ((context.nowNanos() - need.seenAtNanos >= GRACE_NANOS
                || unpushed.contains(key.stream()))
            && !pulling.contains(lane)
            && !worker.isSlicing(key)) {
          wanted
              .computeIfAbsent(lane, _ -> new TreeMap<>())
              .computeIfAbsent(key.index(), _ -> new ArrayList<>())
              .add(replica.tile.shape());
        }
      }
    }
    failures.keySet().removeIf(stream -> context.map().stream(stream) == null);
    unpushed.removeIf(id -> !context.map().isOpen(id));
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
    context
        .peers()
        .call(
            source,
            call -> new Pull(call, chunks, shapes),
            Pulled.class,
            source.equals(context.self()) ? OWN_TIMEOUT_NANOS : Tuning.SECONDS,
            Peers.GiveUp.WHEN_SILENT,
            reply -> {
              pulling.remove(lane);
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
