package io.gridfold.tile.replica;

import io.gridfold.env.DataLossException;
import io.gridfold.env.HeapShare;
import io.gridfold.env.Message;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.ChunkRef;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.ChunkRun;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.StreamInfo;
import io.gridfold.merge.MergeMessage.Pull;
import io.gridfold.merge.MergeMessage.Pulled;
import io.gridfold.merge.MergeWorker;
import io.gridfold.peer.BulkCalls;
import io.gridfold.peer.Peers;
import io.gridfold.tile.follow.Backlog;
import io.gridfold.tile.follow.BacklogRoom;
import io.gridfold.tile.follow.Follower;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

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
  private static final long TIMEOUT_NANOS = Tuning.SECONDS;
  private static final int MAX_CHUNKS = 128;

  /** How one stream's slices have been arriving. */
  private static final class Source {
    /** The last chunk that was pushed, or -1. */
    long pushedIndex = -1;

    long pushedAtNanos;

    /** Whether no push has come since the last pull. Its chunks then get no grace. */
    boolean unpushed;

    /** Pulls that brought nothing, or were slow. Each moves on to the stream's next replica. */
    int failures;
  }

  /** Replicas that are catching up pull apart from the others, so as not to hold them up. */
  private record Lane(int stream, boolean caughtUp) {}

  /** A late chunk, and the tiles that lack it. */
  private record Wanted(long cut, ChunkRef chunk, List<Shape> shapes) {}

  private final Context context;
  private final Tiles tiles;
  private final MergeWorker worker;
  private final BacklogRoom backlogs;
  private final BulkCalls catchUps;
  private final Pacer pacer;
  private final Pacer hurrier;
  private final LongConsumer pulledCounter;

  /** The pulls that are under way, with the size of their chunks. */
  private final Map<Lane, Long> pulling = new HashMap<>();

  private final Map<Integer, Source> sources = new HashMap<>();

  /** Whether the pushes of some open stream have stopped. */
  private boolean hurrying;

  Puller(Context context, Tiles tiles, MergeWorker worker, BacklogRoom backlogs) {
    this.backlogs = backlogs;
    this.context = context;
    this.tiles = tiles;
    this.worker = worker;
    catchUps = new BulkCalls(context.loop(), context.peers(), Peers.GiveUp.WHEN_SILENT);
    pacer = new Pacer(context.loop(), () -> GRACE_NANOS / 2, this::pull);
    hurrier = new Pacer(context.loop(), () -> GRACE_NANOS / 16, this::pull);
    pulledCounter =
        context.counter(
            "gridfold_chunks_pulled_total",
            "Chunks whose slices were read from the buffer because no push brought them.");
  }

  void wake() {
    if (hurrying) {
      hurrier.soon();
    } else {
      pacer.later();
    }
    if (backlogs.isEmpty()) {
      pacer.callOff();
    }
  }

  void onPushed(ChunkKey key) {
    Source source = source(key.stream());
    source.unpushed = false;
    source.pushedIndex = key.index();
    source.pushedAtNanos = context.nowNanos();
  }

  private Source source(int stream) {
    return sources.computeIfAbsent(stream, _ -> new Source());
  }

  /**
   * Pulling from this node's own buffer costs little. Pulling from a peer doubles the traffic if
   * the push is only slow, so it waits longer for a large chunk, and while earlier ones are still
   * coming.
   */
  private boolean isLate(Backlog.Need need) {
    ChunkKey key = need.chunk.key();
    long waited = context.nowNanos() - need.seenAtNanos;
    Source source = source(key.stream());
    if (worker.holds(key)) {
      return waited >= GRACE_NANOS || source.unpushed;
    }
    long quiet =
        source.pushedIndex < 0 ? Long.MAX_VALUE : context.nowNanos() - source.pushedAtNanos;
    if (quiet > Tuning.SECONDS && source.unpushed) {
      return true;
    }
    long grace = 2 * GRACE_NANOS + need.chunk.bytes() * GRACE_NANOS_PER_BYTE;
    return waited >= grace && (source.pushedIndex >= key.index() || quiet >= grace);
  }

  private void pull() {
    List<Replica> behind =
        tiles.awake().stream()
            .filter(replica -> replica.follower != null && replica.follower.backlog.first() != null)
            .toList();
    pull(behind, true);
    pull(behind, false);
    sources.keySet().removeIf(stream -> context.map().stream(stream) == null);
    hurrying =
        sources.entrySet().stream()
            .anyMatch(entry -> entry.getValue().unpushed && context.map().isOpen(entry.getKey()));
  }

  /**
   * Pulls for one kind of replica, oldest first, while their slices stay within one sum, however
   * many tiles they are. Past that it pulls only what none of them can go on without.
   */
  private void pull(List<Replica> behind, boolean caughtUp) {
    long windowBytes = context.tuning().bytesFor(HeapShare.PULLED_SLICES);
    long room = windowBytes + context.tuning().bytesFor(HeapShare.WRITE_QUEUES) / 2;
    boolean stuck = true;
    for (var pull : pulling.entrySet()) {
      if (pull.getKey().caughtUp == caughtUp) {
        room -= pull.getValue();
        stuck = false;
      }
    }
    var wanted = new LinkedHashMap<Lane, TreeMap<Long, Wanted>>();
    var urgent = new HashSet<Lane>();
    for (Replica replica : behind) {
      if (!(replica.follower instanceof Follower follower) || follower.hasCaughtUp() != caughtUp) {
        continue;
      }
      Backlog.Window window = follower.backlog.window(windowBytes);
      room -= window.heldBytes() + follower.addingBytes();
      stuck = stuck && !follower.canGoOn();
      for (Backlog.Need need : window.missing()) {
        pacer.later();
        ChunkKey key = need.chunk.key();
        var lane = new Lane(key.stream(), caughtUp);
        if (!pulling.containsKey(lane)
            && !worker.isSlicing(key)
            && !ChunkRun.anyHas(context.map().gaps().missing(), key)
            && isLate(need)) {
          wanted
              .computeIfAbsent(lane, _ -> new TreeMap<>())
              .computeIfAbsent(
                  key.index(), _ -> new Wanted(need.cut, need.chunk, new ArrayList<>()))
              .shapes
              .add(replica.tile.shape());
          if (follower.isUrgent()) {
            urgent.add(lane);
          }
        }
      }
    }
    var inTurn = new ArrayList<>(wanted.entrySet());
    inTurn.sort(Comparator.comparingLong(lane -> lane.getValue().firstEntry().getValue().cut));
    room = stuck ? Math.max(room, windowBytes) : room;
    for (var lane : inTurn) {
      var some = new ArrayList<Wanted>();
      for (Wanted next : lane.getValue().values()) {
        if (room > 0 && some.size() < MAX_CHUNKS) {
          some.add(next);
          room -= next.chunk.bytes();
        }
      }
      if (!some.isEmpty()) {
        send(lane.getKey(), some, urgent.contains(lane.getKey()));
      }
    }
  }

  private void send(Lane lane, List<Wanted> wanted, boolean urgent) {
    StreamInfo stream = context.map().stream(lane.stream);
    if (stream == null) {
      return;
    }
    var chunks = wanted.stream().map(one -> one.chunk.key()).toList();
    var shapes = wanted.stream().flatMap(one -> one.shapes.stream()).distinct().toList();
    ChunkKey first = chunks.getFirst();
    if (context.map().isLone()
        && !worker.holds(first)
        && first.index() >= context.cuts().progress(stream.id()).trimmed()) {
      throw new DataLossException(
          "acknowledged readings are damaged or missing in intake/, and no other node has them");
    }
    Source source = source(lane.stream);
    int own = stream.replicas().indexOf(context.self());
    int failed = worker.holds(first) ? 0 : source.failures;
    NodeId replica =
        context
            .bestFirst(
                stream.replicas(), (own >= 0 ? own : context.self().hashCode() & 0xffff) + failed)
            .getFirst();
    pulling.put(lane, wanted.stream().mapToLong(one -> one.chunk.bytes()).sum());
    source.unpushed |= lane.caughtUp;
    context.peers().probe(replica);
    long askedAtNanos = context.nowNanos();
    LongFunction<Message> request = call -> new Pull(call, chunks, shapes, urgent);
    Consumer<@Nullable Pulled> done =
        reply -> {
          pulling.remove(lane);
          if (reply == null || reply.chunks() == 0) {
            source.failures = failed + 1;
            pacer.later();
          } else {
            if (context.nowNanos() - askedAtNanos > TIMEOUT_NANOS) {
              source.failures = failed + 1;
            }
            pulledCounter.accept(reply.chunks());
            hurrier.soon();
          }
        };
    boolean ownBuffer = replica.equals(context.self());
    if (ownBuffer || lane.caughtUp) {
      // Queries wait for these, so a slow peer is soon passed over. Its slices still count.
      long timeoutNanos = ownBuffer ? OWN_TIMEOUT_NANOS : TIMEOUT_NANOS;
      context
          .peers()
          .call(replica, request, Pulled.class, timeoutNanos, Peers.GiveUp.WHEN_SILENT, done);
    } else {
      catchUps.call(replica, request, Pulled.class, done);
    }
  }
}
