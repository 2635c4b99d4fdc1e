package io.gridfold.env;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.intake.Chunk;
import io.gridfold.intake.IntakeMessage.StoreChunk;
import io.gridfold.ledger.map.ChunkKey;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PiecesTest {
  @Test
  @SuppressWarnings({"ByteBufferBackingArray", "ReferenceEquality"}) // sharing is what is tested
  void piecesAreTheWholeBytesAndShareLongArrays() {
    var random = new Random(1);
    var parts = new ArrayList<Chunk.Part>();
    for (int length : new int[] {0, 1023, 1024, 7, 65_535, 65_536, 300_000, 30}) {
      byte[] rows = new byte[length];
      random.nextBytes(rows);
      parts.add(new Chunk.Part(length, rows));
    }
    var message = new StoreChunk(new ChunkKey(3, 4), new Chunk(parts));
    List<ByteBuffer> pieces = Wire.encodeInPieces(message);
    var joined = new ByteArrayOutputStream();
    pieces.forEach(piece -> joined.write(piece.array(), 0, piece.remaining()));
    assertArrayEquals(Wire.encode(message), joined.toByteArray());
    List<Chunk.Part> back = Wire.decode(joined.toByteArray(), StoreChunk.class).chunk().parts();
    for (int i = 0; i < parts.size(); i++) {
      assertArrayEquals(parts.get(i).rows(), back.get(i).rows());
    }
    assertEquals(
        List.of(1024, 65_535, 65_536, 300_000),
        parts.stream()
            .filter(part -> pieces.stream().anyMatch(piece -> piece.array() == part.rows()))
            .map(Chunk.Part::dataset)
            .toList());
  }
}
