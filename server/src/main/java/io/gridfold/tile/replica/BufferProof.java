package io.gridfold.tile.replica;

import io.gridfold.env.NodeId;
import io.gridfold.intake.IntakeMessage.FetchChunks;
import io.gridfold.intake.IntakeMessage.FetchedChunks;
import io.gridfold.intake.IntakeMessage.StoreChunk;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.ChunkRef;
import io.gridfold.ledger.cut.CutLog;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.ChunkRun;
import io.gridfold.ledger.map.Gaps;
import io.gridfold.ledger.map.StreamInfo;
import io.gridfold.peer.BulkCalls;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Finds out whether a replica's damaged files may give way to rows from an earlier cut. They may be
 * the last copy of any write since, so it reads each of those from the buffer first. Owned by the
 * main loop.
 */
final class BufferProof {
  private static final int FETCH_CHUNKS = 256;

  private final Context context;
  private final BulkCalls fetches;
  private final Consumer<Boolean> then;
  private final SequencedSet<ChunkKey> unseen = new LinkedHashSet<>();

  /** {@code then} is told, once, whether the buffer has them all. */
  BufferProof(Context context, BulkCalls fetches, Consumer<Boolean> then) {
    this.context = context;
    this.then = then;
    this.fetches = fetches;
  }

  void start(Replica replica, long baseCut) {
    Gaps gaps = context.map().gaps();
    if (baseCut < replica.damagedThrough) {
      for (CutLog.Cut cut : context.cuts().after(baseCut)) {
        for (ChunkRef chunk : cut.chunks()) {
          if (cut.number() <= replica.damagedThrough
              && chunk.tiles().contains(replica.id())
              && !gaps.forgoes(replica.id(), cut.number(), chunk.key())) {
            unseen.add(chunk.key());
          }
        }
      }
    }
    if (unseen.stream().anyMatch(key -> ChunkRun.anyHas(gaps.missing(), key))) {
      then.accept(false);
    } else {
      nextStream();
    }
  }

  private void nextStream() {
    if (unseen.isEmpty()) {
      then.accept(true);
    } else if (context.map().stream(unseen.getFirst().stream()) instanceof StreamInfo stream) {
      List<NodeId> all = stream.replicas();
      fetch(stream.id(), context.bestFirst(all, Math.max(0, all.indexOf(context.self()))));
    } else {
      then.accept(false);
    }
  }

  private void fetch(int stream, List<NodeId> sources) {
    var keys = unseen.stream().filter(key -> key.stream() == stream).limit(FETCH_CHUNKS).toList();
    if (keys.isEmpty()) {
      nextStream();
    } else if (sources.isEmpty()) {
      then.accept(false);
    } else {
      NodeId source = sources.getFirst();
      fetches.call(
          source,
          call -> new FetchChunks(call, keys),
          FetchedChunks.class,
          reply -> {
            if (reply != null) {
              reply.chunks().stream().map(StoreChunk::key).forEach(unseen::remove);
            }
            // This node's own buffer cannot be away. It is only slow.
            boolean again =
                reply == null ? source.equals(context.self()) : !reply.chunks().isEmpty();
            fetch(stream, again ? sources : sources.subList(1, sources.size()));
          });
    }
  }
}
