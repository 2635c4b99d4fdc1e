package io.gridfold.intake;

import io.gridfold.admission.Flow;
import io.gridfold.admission.WriteBudget;
import io.gridfold.env.Message;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.TileSet;
import io.gridfold.peer.Reply;
import java.util.List;

/** Between gateways, streams' writers and their replicas. */
public sealed interface IntakeMessage extends Message {
  /**
   * Whole requests for a stream's writer, with the tiles that they touch as in a {@code ChunkRef}.
   *
   * @param onBeat whether other gateways are sending theirs just now; see {@code BatchTimer}
   */
  record Append(
      long batch,
      int stream,
      Flow flow,
      Chunk requests,
      TileSet tiles,
      int unknownFromTile,
      boolean onBeat)
      implements IntakeMessage {
    @Override
    public int bulkBytes() {
      return requests.bytes();
    }
  }

  /**
   * Asks whether a batch may come. It follows any {@link Append} on the same connection. The answer
   * is a {@link CreditReply}, or an {@link Appended} in due course if the writer has the batch.
   */
  record AskCredit(long batch, int stream, Flow flow) implements IntakeMessage {
    @Override
    public int bulkBytes() {
      return 1;
    }
  }

  /** Says that nobody waits for this copy of a batch any more. */
  record Withdraw(long batch, int stream, Flow flow) implements IntakeMessage {
    @Override
    public int bulkBytes() {
      return 1;
    }
  }

  /**
   * Answers {@link AskCredit}, and promises nothing.
   *
   * @param overloaded as in {@link Appended}
   */
  record CreditReply(long batch, int stream, Kind kind, boolean overloaded)
      implements IntakeMessage {
    /** What the gateway should do with the batch. */
    public enum Kind {
      GRANTED,
      DENIED,
      /** The writer has it, and it waits for the tiles. */
      HELD
    }
  }

  /**
   * The cut that added a batch, or 0 if the writer has given it up.
   *
   * @param refusedBy the writer's incarnation, if it has not stored the batch and never will; else
   *     0
   * @param overloaded whether its flow has long been coming faster than it is stored
   * @param waitNanos how long searches have lately waited for a core on the writer's node
   */
  record Appended(
      long batch, int stream, long cut, long refusedBy, boolean overloaded, long waitNanos)
      implements IntakeMessage {}

  /**
   * A stream's writer asks a node how far its replicas of some tiles have come.
   *
   * @param atNanos on the writer's clock
   */
  record AskProgress(int stream, long atNanos, List<Integer> tiles) implements IntakeMessage {}

  /**
   * Answers {@link AskProgress}.
   *
   * @param cuts for each tile, the cut through which it is applied, or one of the constants
   * @param level whether it keeps up, with room to spare
   */
  record Progress(AskProgress ask, long[] cuts, WriteBudget budget, boolean level)
      implements IntakeMessage {
    /** The tile is not here yet. */
    public static final long ABSENT = -1;

    /** The replica has yet to draw level with the cuts, and answers no query until it has. */
    public static final long CATCHING_UP = -2;

    /** It has copied the tile but for the rows that came meanwhile, and is fetching those. */
    public static final long TOPPING_UP = -3;
  }

  /** What a writer would ask one node. */
  record MemberAsk(NodeId node, AskProgress ask) {}

  /** A writer asks a {@code ProgressRelay} about the nodes of its group. */
  record AskGroup(List<MemberAsk> members) implements IntakeMessage {}

  /** What one node would have answered. */
  record MemberProgress(NodeId node, Progress progress) {}

  /** Answers {@link AskGroup}, for the nodes that replied in time. */
  record GroupProgress(List<MemberProgress> members) implements IntakeMessage {}

  /** Asks a node how large a write it has memory for. */
  record AskWriteLimit(long call) implements IntakeMessage {}

  /** The most bytes of rows in one write, as they are on the heap. */
  record WriteLimit(long call, long bytes) implements IntakeMessage, Reply {}

  /** A chunk for a replica to keep. */
  record StoreChunk(ChunkKey key, Chunk chunk) implements IntakeMessage {
    @Override
    public int bulkBytes() {
      return chunk.bytes();
    }
  }

  /** The replica has synced the chunk. */
  record ChunkStored(ChunkKey key) implements IntakeMessage {}

  /** Asks another replica for committed chunks. */
  record FetchChunks(long call, List<ChunkKey> keys) implements IntakeMessage {}

  /** Those of the chunks that it has, or the first of them. */
  record FetchedChunks(long call, List<StoreChunk> chunks) implements IntakeMessage, Reply {
    @Override
    public int bulkBytes() {
      return chunks.stream().mapToInt(StoreChunk::bulkBytes).sum();
    }
  }

  /** A command waits to drop readings of these datasets. Only its progress rests on this. */
  record PauseWrites(List<Integer> datasets) implements IntakeMessage {}
}
