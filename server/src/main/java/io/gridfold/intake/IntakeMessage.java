package io.gridfold.intake;

import io.gridfold.env.Message;
import io.gridfold.ledger.ChunkKey;
import io.gridfold.ledger.TileSet;
import io.gridfold.peer.Reply;
import java.util.List;

/** Between gateways, streams' writers and their replicas. */
public sealed interface IntakeMessage extends Message {
  /**
   * Whole requests for a stream's writer, with the tiles that they touch as in a {@link ChunkRef}.
   */
  record Append(long batch, int stream, Chunk requests, TileSet tiles, int unknownFromTile)
      implements IntakeMessage {
    @Override
    public int bulkBytes() {
      return requests.bytes();
    }
  }

  /**
   * Asks whether a batch may come. It follows any {@link Append} on the same connection. The answer
   * is {@link Room}, or {@link Appended}: at once to turn it away, or later if the writer has it.
   *
   * @param late whether its clients have waited so long that they may give up before it is stored
   */
  record AskRoom(long batch, int stream, int bytes, boolean late) implements IntakeMessage {
    @Override
    public int bulkBytes() {
      return 1;
    }
  }

  /** The writer keeps room for the batch, for a short while. */
  record Room(long batch, int stream) implements IntakeMessage {}

  /**
   * The cut that added a batch, or 0 if the writer has given it up.
   *
   * @param refusedBy the writer's incarnation, if it has not stored the batch and never will; else
   *     0
   */
  record Appended(long batch, int stream, long cut, long refusedBy) implements IntakeMessage {}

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
}
