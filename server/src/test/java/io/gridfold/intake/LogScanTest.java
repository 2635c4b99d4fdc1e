package io.gridfold.intake;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.env.Disk;
import io.gridfold.ledger.ChunkKey;
import io.gridfold.runtime.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogScanTest {
  @TempDir Path folder;
  private Disk disk;
  private String path;
  private List<LogFile.Place> places;
  private byte[] sound;

  @BeforeEach
  void write() throws IOException {
    disk = new FileDisk(folder);
    var file = new LogFile(disk, 0);
    var chunks = new LinkedHashMap<ChunkKey, Chunk>();
    for (int index = 0; index < 3; index++) {
      chunks.put(new ChunkKey(1, index), new Chunk(List.of(new Chunk.Part(1, new byte[40]))));
    }
    places = file.append(chunks);
    file.close();
    path = file.path();
    sound = Files.readAllBytes(folder.resolve(path));
  }

  private LogScan scan(byte[] bytes) throws IOException {
    Files.write(folder.resolve(path), bytes);
    return LogScan.of(disk, path);
  }

  @Test
  void aFlippedBitCostsItsRecordAloneAndIsNeverTakenForATornEnd() throws IOException {
    for (LogFile.Place hit : places) {
      for (int bit = 8 * (int) hit.offset(); bit < 8 * hit.end(); bit++) {
        byte[] damaged = sound.clone();
        damaged[bit / 8] ^= (byte) (1 << (bit % 8));
        assertEquals(
            new LogScan(
                places.stream().filter(place -> !place.equals(hit)).toList(),
                List.of(new LogScan.Gap(hit.offset(), hit.end(), false))),
            scan(damaged));
      }
    }
  }

  @Test
  void aRecordThatIsCutShortIsTorn() throws IOException {
    long last = places.getLast().offset();
    for (int size = (int) last + 1; size < sound.length; size++) {
      assertEquals(
          new LogScan(places.subList(0, 2), List.of(new LogScan.Gap(last, size, true))),
          scan(Arrays.copyOf(sound, size)));
    }
  }
}
