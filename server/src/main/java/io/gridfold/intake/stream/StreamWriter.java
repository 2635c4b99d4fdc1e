package io.gridfold.intake.stream;

import io.gridfold.admission.WriteMemory;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.intake.Chunk;
import io.gridfold.intake.IntakeMessage.Append;
import io.gridfold.intake.IntakeMessage.AskCredit;
import io.gridfold.intake.IntakeMessage.StoreChunk;
import io.gridfold.intake.stream.WriterReplies.Sender;
import io.gridfold.ledger.Beat;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.LeaderMessage.Report;
import io.gridfold.ledger.cut.ChunkRef;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.StreamInfo;
import io.gridfold.ledger.map.TileSet;
import io.gridfold.ledger.map.Voters;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The one writer of an open stream. It groups batches into chunks, sends each to the replicas, and
 * reports it once a majority has synced it and every chunk before it. Owned by the main loop.
 */
final class StreamWriter {
  private static final long REPEAT_NANOS = 100 * Tuning.MILLIS;

  /** When the last chunk that a replica synced had been sent, and when it said so. */
  private record Progress(long sentAtNanos, long heardAtNanos) {}

  private static final class Unconfirmed {
    final ChunkRef ref;
    final Chunk chunk;
    final Map<Sender, FlowQueue.Debt> senders;
    final Set<NodeId> synced = new HashSet<>();
    long madeAtNanos;
    long sentAtNanos;
    long syncNanos;
    boolean onBeat;
    boolean reported;

    Unconfirmed(ChunkRef ref, Chunk chunk, Map<Sender, FlowQueue.Debt> senders) {
      this.ref = ref;
      this.chunk = chunk;
      this.senders = senders;
    }
  }

  final WriterCredits credits;

  private final Context context;
  private final StreamInfo stream;
  private final WriterReplies replies;
  private final TreeMap<Long, Unconfirmed> uncommitted = new TreeMap<>();
  private final Beat chunker;
  private final Pacer repeater;
  private final Map<NodeId, Progress> progress = new HashMap<>();
  private long timeoutNanos = REPEAT_NANOS;
  private long nextIndex;

  StreamWriter(Context context, StreamInfo stream, WriteMemory memory, WriterReplies replies) {
    this.replies = replies;
    this.context = context;
    this.stream = stream;
    chunker = new Beat(context, this::makeChunk);
    credits = new WriterCredits(context, stream.id(), memory, replies, chunker::soon);
    repeater = new Pacer(context.loop(), () -> REPEAT_NANOS / 2, this::repeat);
  }

  void append(Sender sender, Append append) {
    if (!isInAChunk(sender)) {
      if (append.onBeat()) {
        chunker.linger();
      }
      credits.offer(sender, append);
    }
  }

  void onAskCredit(Sender sender, AskCredit ask) {
    if (!isInAChunk(sender)) {
      credits.onAsk(sender, ask);
    }
  }

  private boolean isInAChunk(Sender sender) {
    return uncommitted.values().stream().anyMatch(chunk -> chunk.senders.containsKey(sender));
  }

  void onStored(NodeId replica, long index) {
    Unconfirmed chunk = uncommitted.get(index);
    if (chunk != null && stream.replicas().contains(replica) && chunk.synced.add(replica)) {
      progress.put(replica, new Progress(chunk.sentAtNanos, context.nowNanos()));
      timeoutNanos = replica.equals(context.self()) ? timeoutNanos : REPEAT_NANOS;
      report(false);
    }
  }

  /**
   * Answers for the chunks below an index: with the cut that added them, or 0 if it is not known.
   */
  void settleBelow(long index, long cut) {
    while (!uncommitted.isEmpty() && uncommitted.firstKey() < index) {
      Unconfirmed chunk = uncommitted.pollFirstEntry().getValue();
      long byCut = cut > 0 ? cut : context.view().cut();
      chunk.senders.forEach((sender, debt) -> replies.added(sender, cut, debt.onCommitted(byCut)));
    }
  }

  /** Gives up everything that the stream did not commit. */
  void close() {
    for (Unconfirmed chunk : uncommitted.values()) {
      chunk.senders.keySet().forEach(sender -> replies.refuse(sender, false));
    }
    uncommitted.clear();
    credits.close();
  }

  private void makeChunk() {
    var parts = new ArrayList<Chunk.Part>();
    var senders = new LinkedHashMap<Sender, FlowQueue.Debt>();
    var tiles = new BitSet();
    int unknownFromTile = Integer.MAX_VALUE;
    boolean onBeat = false;
    for (WriterCredits.Taken next : credits.take(4L * context.tuning().pageBytes())) {
      Append append = next.append();
      senders.put(next.sender(), next.debt());
      parts.addAll(append.requests().parts());
      append.tiles().addTo(tiles);
      unknownFromTile = Math.min(unknownFromTile, append.unknownFromTile());
      onBeat |= append.onBeat();
    }
    if (parts.isEmpty()) {
      return;
    }
    var chunk = new Chunk(parts);
    var made =
        new Unconfirmed(
            new ChunkRef(
                new ChunkKey(stream.id(), nextIndex),
                chunk.bytes(),
                chunk.rows(),
                TileSet.of(tiles),
                unknownFromTile),
            chunk,
            senders);
    made.onBeat = onBeat;
    made.madeAtNanos = context.nowNanos();
    made.sentAtNanos = made.madeAtNanos;
    uncommitted.put(nextIndex++, made);
    send(made, context.map()::isUp);
    repeater.later();
  }

  private void send(Unconfirmed chunk, Predicate<NodeId> wanted) {
    var replicas =
        stream.replicas().stream()
            .filter(replica -> !chunk.synced.contains(replica) && wanted.test(replica))
            .toList();
    for (NodeId replica : replicas) {
      chunk.sentAtNanos = context.nowNanos();
      context.send(replica, new StoreChunk(chunk.ref.key(), chunk.chunk));
    }
  }

  private boolean isDurable(Unconfirmed chunk) {
    if (chunk.reported) {
      return true;
    }
    var copies =
        context.map().dependable(stream.replicas()).stream()
            .filter(chunk.synced::contains)
            .toList();
    return copies.size() >= Voters.majority(stream.replicas().size())
        && context.map().isSpread(copies)
        && context.map().outlivesAZone(copies);
  }

  /** Tells the leader of the durable chunks that it has not been told of, or of all of them. */
  void report(boolean again) {
    var refs = new ArrayList<ChunkRef>();
    long syncNanos = 0;
    boolean onBeat = false;
    for (Unconfirmed chunk : uncommitted.values()) {
      if (!isDurable(chunk)) {
        break;
      }
      if (again || !chunk.reported) {
        chunk.syncNanos = chunk.reported ? chunk.syncNanos : context.nowNanos() - chunk.madeAtNanos;
        chunk.reported = true;
        refs.add(chunk.ref);
        syncNanos = chunk.syncNanos;
        onBeat = chunk.onBeat;
      }
    }
    NodeId leader = context.view().leader();
    if (!refs.isEmpty() && leader != null) {
      context.send(leader, new Report(refs, syncNanos, onBeat));
    }
  }

  private void repeat() {
    if (uncommitted.isEmpty()) {
      return;
    }
    long now = context.nowNanos();
    if (now - uncommitted.firstEntry().getValue().sentAtNanos >= REPEAT_NANOS) {
      report(true);
      if (context.view().leader() instanceof NodeId leader) {
        context.peers().probe(leader);
      }
    }
    // A slow replica must not be sent its whole queue again. A chunk counts as lost only when a
    // later one has overtaken it, or when it is the oldest and the replica has gone quiet.
    boolean oldest = true;
    for (Unconfirmed chunk : uncommitted.values()) {
      long sentAtNanos = chunk.sentAtNanos;
      if (isDurable(chunk) || now - sentAtNanos < REPEAT_NANOS) {
        oldest &= isDurable(chunk);
      } else if (oldest && now - sentAtNanos > timeoutNanos + chunk.chunk.slownessNanos()) {
        send(chunk, replica -> hasSyncedSince(replica, sentAtNanos) || isQuiet(replica));
        timeoutNanos = Math.min(2 * timeoutNanos, Tuning.SECONDS);
        oldest = false;
      } else {
        send(chunk, replica -> hasSyncedSince(replica, sentAtNanos));
        oldest = false;
      }
    }
    repeater.later();
  }

  private boolean hasSyncedSince(NodeId replica, long sentAtNanos) {
    return progress.get(replica) instanceof Progress last && last.sentAtNanos - sentAtNanos > 0;
  }

  private boolean isQuiet(NodeId replica) {
    return !(progress.get(replica) instanceof Progress last)
        || context.nowNanos() - last.heardAtNanos > REPEAT_NANOS;
  }
}
