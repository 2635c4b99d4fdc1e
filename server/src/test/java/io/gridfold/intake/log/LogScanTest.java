package io.gridfold.intake.log;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Checksums;
import io.gridfold.env.Disk;
import io.gridfold.env.Stored;
import io.gridfold.env.UnusableFolderException;
import io.gridfold.intake.Chunk;
import io.gridfold.intake.log.LogFile.Place;
import io.gridfold.intake.log.LogScan.Gap;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.runtime.FileDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LogScanTest {
  enum Kind {
    OF_0_4,
    NEW,
    /** Each record lies exactly on a stale one. */
    OVER_EQUAL_RECORDS,
    OVER_OTHER_RECORDS
  }

  @TempDir Path folder;
  private Disk disk;
  private final String path = "intake/0000000000000007.log";
  private final List<Place> places = new ArrayList<>();
  private byte[] stale = {};
  private byte[] beforeLast;
  private byte[] sound;

  @BeforeEach
  void open() {
    disk = new FileDisk(folder);
  }

  private static Chunk chunk(int seed, int bytes) {
    byte[] rows = new byte[bytes];
    new SplittableRandom(seed).nextBytes(rows);
    return new Chunk(List.of(new Chunk.Part(1, rows), new Chunk.Part(2, new byte[3])));
  }

  private void write(Kind kind) throws IOException {
    if (kind == Kind.OF_0_4) {
      writeAppended();
      return;
    }
    String spare = null;
    if (kind != Kind.NEW) {
      var used = new LogFile(disk, 6, null);
      for (int index = 0; index < 9; index++) {
        used.append(
            Map.of(
                new ChunkKey(2, index), chunk(-index, kind == Kind.OVER_EQUAL_RECORDS ? 40 : 13)));
      }
      used.close();
      spare = used.path();
      stale = Files.readAllBytes(folder.resolve(spare));
    }
    var file = new LogFile(disk, 7, spare);
    for (int index = 0; index < 3; index++) {
      beforeLast = sound;
      places.addAll(file.append(Map.of(new ChunkKey(1, index), chunk(index, 40))));
      sound = Files.readAllBytes(folder.resolve(path));
      // In a larger file, stale records would lie beyond the zeros that fill the last page.
      int end = (int) places.getLast().end() + LogFormat.REUSABLE.headerBytes;
      if (end < stale.length) {
        System.arraycopy(stale, end, sound, end, stale.length - end);
      }
    }
    file.close();
  }

  private void writeAppended() throws IOException {
    var out = ByteBuffer.allocate(1_000).putLong(0x4746_494E_0001_FFFEL);
    for (int index = 0; index < 3; index++) {
      byte[] body = Stored.encode(chunk(index, 40));
      int at = out.position();
      places.add(new Place(new ChunkKey(1, index), path, LogFormat.APPENDED, at, body.length));
      out.putInt(body.length).putInt(1).putLong(index).putInt(Checksums.crc32c(body));
      out.putInt(Checksums.crc32c(out.array(), at, 20)).put(body);
    }
    sound = Arrays.copyOf(out.array(), out.position());
    Files.createDirectories(folder.resolve("intake"));
  }

  private LogScan scan(byte[] bytes) throws IOException {
    Files.deleteIfExists(folder.resolve(path));
    Files.write(folder.resolve(path), bytes);
    return LogScan.of(disk, path);
  }

  @ParameterizedTest
  @EnumSource
  void aStaleTailIsNeitherDataNorDamage(Kind kind) throws IOException {
    write(kind);
    assertEquals(new LogScan(places, List.of()), scan(sound));
    for (int index = 0; index < 3; index++) {
      assertArrayEquals(
          Stored.encode(chunk(index, 40)), Stored.encode(LogFile.read(disk, places.get(index))));
    }
    assertEquals(new LogScan(List.of(), List.of()), scan(stale));
  }

  @ParameterizedTest
  @EnumSource
  void aFlippedBitCostsItsRecordAloneAndIsNeverTakenForATornEnd(Kind kind) throws IOException {
    write(kind);
    for (Place hit : places) {
      for (int bit = 8 * (int) hit.offset(); bit < 8 * hit.end(); bit++) {
        byte[] damaged = sound.clone();
        damaged[bit / 8] ^= (byte) (1 << (bit % 8));
        assertEquals(
            new LogScan(
                places.stream().filter(place -> !place.equals(hit)).toList(),
                List.of(new Gap(hit.offset(), hit.end(), false))),
            scan(damaged));
        assertFalse(LogFile.isWhole(disk, hit));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aDamagedStartCostsNothing(Kind kind) throws IOException {
    write(kind);
    for (int bit = 0; bit < Long.SIZE; bit++) {
      byte[] damaged = sound.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertEquals(new LogScan(places, List.of()), scan(damaged));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRecordThatIsCutShortIsTorn(Kind kind) throws IOException {
    write(kind);
    long last = places.getLast().offset();
    for (int size = (int) last + 1; size < places.getLast().end(); size++) {
      assertEquals(
          new LogScan(places.subList(0, 2), List.of(new Gap(last, size, true))),
          scan(Arrays.copyOf(sound, size)));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"OVER_EQUAL_RECORDS", "OVER_OTHER_RECORDS"})
  void aWriteThatBreaksOffAnywhereIsNoDamage(Kind kind) throws IOException {
    write(kind);
    Place last = places.getLast();
    for (int end = (int) last.offset(); end < sound.length; end++) {
      byte[] torn = beforeLast.clone();
      System.arraycopy(sound, 0, torn, 0, end);
      boolean whole = Arrays.equals(sound, 0, (int) last.end(), torn, 0, (int) last.end());
      LogScan scan = scan(torn);
      assertEquals(places.subList(0, whole ? 3 : 2), scan.places());
      assertTrue(scan.gaps().stream().allMatch(Gap::torn), scan::toString);
    }
  }

  @Test
  void aStaleRecordInPlaceOfALostOneIsDamage() throws IOException {
    write(Kind.OVER_EQUAL_RECORDS);
    Place lost = places.get(1);
    int from = (int) lost.offset();
    System.arraycopy(stale, from, sound, from, (int) lost.end() - from);
    assertEquals(
        new LogScan(
            List.of(places.get(0), places.get(2)), List.of(new Gap(from, lost.end(), false))),
        scan(sound));
  }

  @Test
  void aLargeChunkIsReadBackWhole() {
    var file = new LogFile(disk, 7, "intake/spare-that-was-deleted");
    Chunk large = chunk(1, 1_000_003);
    file.append(Map.of(new ChunkKey(1, 0), chunk(0, 40)));
    Place place = file.append(Map.of(new ChunkKey(1, 1), large)).getFirst();
    file.close();
    assertEquals(place, LogScan.of(disk, path).places().get(1));
    assertArrayEquals(Stored.encode(large), Stored.encode(LogFile.read(disk, place)));
  }

  @Test
  void aLaterFormatIsRefused() throws IOException {
    write(Kind.NEW);
    ByteBuffer.wrap(sound).putLong(0x4746_494E_0003_FFFCL);
    assertThrows(UnusableFolderException.class, () -> scan(sound));
  }
}
