package io.gridfold.hot.stored;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.Loss;
import io.gridfold.hot.SlabFeed;
import io.gridfold.hot.SlabOracle;
import io.gridfold.hot.memory.BlockPool;
import io.gridfold.hot.memory.Epochs;
import io.gridfold.hot.memory.Pages;
import io.gridfold.hot.stored.SlabRig.Row;
import io.gridfold.reading.Box;
import io.gridfold.runtime.FileDisk;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A slab's file that is damaged, short or another gives an error or the right answer. */
class DamagedSlabTest {
  private record OnDisk(Disk disk, String name) implements SlabFile.Source {
    @Override
    public MemorySegment map(SlabFile file) {
      return disk.map(name);
    }
  }

  private final Random random = new Random(1);
  private final SlabRig rig = SlabFeed.TAGS_THAT_COME_AND_GO.rig(random);
  private final List<SlabFile> parts = rig.saveAll(8);
  private final SlabFile file = SlabRig.write(rig.stored.version().joined(0));
  private final byte[] sound = SlabRig.bytes(file);
  private final int pages = sound.length / Pages.BYTES;
  private final SlabOracle oracle = new SlabOracle(rig.written, random);

  @Test
  void aBitThatFlipsInAnyPageAtAnyTimeIsNoticed() {
    long lost = 0;
    for (int page = 0; page < pages; page++) {
      byte[] bytes = sound.clone();
      SlabVersion inUse = open(bytes);
      oracle.verifySearch(inUse, 2);
      bytes[Pages.BYTES * page + random.nextInt(Pages.BYTES)] ^= (byte) (1 << random.nextInt(8));
      verifyOrFail(inUse);
      assertThrows(DamagedFileException.class, () -> readEveryPage(open(bytes)));
      lost += file.rows() - salvage(bytes, page % 2 == 0 ? file.outline() : null);
    }
    // A row needs the pages with its six fields, its leaf, its id, and two or three offsets.
    assertTrue(lost < 11L * file.rows(), lost / file.rows() + " pages for each row");
  }

  @Test
  void aPageOfZerosOrFromElsewhereIsNoticed() {
    byte[] other = SlabRig.bytes(SlabFeed.MANY_CARS.rig(random).saveAll(128).getFirst());
    for (int page = 0; page < pages; page++) {
      byte[] bytes = sound.clone();
      int at = Pages.BYTES * page;
      switch (page % 3) {
        case 0 -> Arrays.fill(bytes, at, at + Pages.BYTES, (byte) 0);
        case 1 -> System.arraycopy(sound, at - Pages.BYTES, bytes, at, Pages.BYTES);
        default -> System.arraycopy(other, at, bytes, at, Pages.BYTES);
      }
      verifyOrFail(open(bytes));
      assertThrows(DamagedFileException.class, () -> readEveryPage(open(bytes)));
      salvage(bytes, file.outline());
    }
  }

  @Test
  void aFileOfAnotherLengthIsRefusedAndItsSoundRowsAreSalvaged() {
    for (int length = 0; length < sound.length + 3_000; length += 3 * Pages.BYTES / 2) {
      byte[] bytes = Arrays.copyOf(sound, length == sound.length ? length - 1 : length);
      assertThrows(DamagedFileException.class, () -> oracle.verifyScan(open(bytes), Box.ALL));
      salvage(bytes, file.outline());
    }
    byte[] cut = Arrays.copyOf(sound, sound.length - 2 * Pages.BYTES);
    assertTrue(salvage(cut, file.outline()) > 0.9 * file.rows());
    assertThrows(DamagedFileException.class, () -> salvage(cut, null));
  }

  @Test
  void aFileThatIsCutShortWhileItIsMappedGivesAnError(@TempDir Path folder) throws IOException {
    Path path = Files.write(folder.resolve("1.slab"), sound);
    SlabFile mapped = SlabFile.outlined(file.outline(), new OnDisk(new FileDisk(folder), "1.slab"));
    SlabVersion version = SlabVersion.of(List.of(mapped));
    oracle.verify(version);
    try (var channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.truncate(sound.length / 2);
    }
    assertThrows(
        DamagedFileException.class,
        () ->
            DamagedFileException.whileMapped(() -> {
              oracle.verifyScan(version, Box.ALL);
              return version;
            }));
  }

  @Test
  void aLoadThatMeetsDamageKeepsNothing() {
    byte[] bytes = sound.clone();
    bytes[bytes.length - 3 * Pages.BYTES]++;
    var damaged = List.of(SlabFile.outlined(file.outline(), new SlabRig.Bytes(bytes)));
    var pool = new BlockPool(1 << 20);
    SlabLoad load = new StoredSlab(damaged, rig.shape, new Epochs(pool)).beginLoad(0);
    assertThrows(DamagedFileException.class, load::run);
    assertEquals(1 << 20, pool.allocate(1 << 20).bytes());
  }

  /** The twin differs in its sensors' ids alone. */
  @Test
  void anotherSlabsFileIsRefused() {
    List<Row> renamed =
        SlabFeed.TAGS_THAT_COME_AND_GO.rows(new Random(1)).stream()
            .map(row ->
                new Row(
                    row.sensor().replace('c', 'b'),
                    row.time(),
                    row.lon(),
                    row.lat(),
                    row.value(),
                    row.tag()))
            .toList();
    List<SlabFile> twins = new SlabRig(renamed, 7, 7).saveAll(8);
    byte[] twin = SlabRig.bytes(SlabRig.write(SlabVersion.of(twins).joined(0)));
    assertEquals(sound.length, twin.length);
    assertThrows(DamagedFileException.class, () -> oracle.verifyScan(open(twin), Box.ALL));
    assertThrows(DamagedFileException.class, () -> salvage(twin, file.outline()));
    assertThrows(
        DamagedFileException.class, () -> SlabVersion.of(List.of(twins.getFirst(), parts.get(1))));
  }

  @Test
  void aMissingPartIsNoticedAndTheOthersAreSalvaged() {
    List<SlabFile> left = List.of(parts.getFirst(), parts.getLast());
    assertThrows(DamagedFileException.class, () -> SlabVersion.of(left));
    assertThrows(DamagedFileException.class, () -> SlabVersion.of(parts.subList(1, 3)));
    var salvage = new SlabSalvage();
    left.forEach(part -> salvage.add("a part", part.bytes(), part.outline()));
    int rows = file.rows() - parts.get(1).rows();
    assertTrue(read(salvage, rows) > 0.99 * rows);
  }

  private SlabVersion open(byte[] bytes) {
    return SlabVersion.of(List.of(SlabFile.outlined(file.outline(), new SlabRig.Bytes(bytes))));
  }

  private void verifyOrFail(SlabVersion version) {
    for (int kind = 0; kind < 9; kind++) {
      try {
        switch (kind) {
          case 6 -> oracle.verifyScan(version, Box.ALL);
          case 7 -> oracle.verifyRepeats(version);
          case 8 -> oracle.verifySensors(version, Box.ALL, List.of(rig.written.getLast().sensor()));
          default -> oracle.verifySearch(version, kind);
        }
      } catch (DamagedFileException _) {
        // That is the other right outcome.
      }
    }
  }

  private int salvage(byte[] bytes, long[] outline) {
    var salvage = new SlabSalvage();
    salvage.add("a slab", MemorySegment.ofArray(bytes), outline);
    return read(salvage, file.rows());
  }

  /** Every row is either saved as it was, or counted as lost. */
  private int read(SlabSalvage salvage, int rows) {
    var saved = new ArrayList<Row>();
    var losses = new ArrayList<Loss>();
    salvage.read(some -> saved.addAll(SlabOracle.listOf(some)), losses::add);
    oracle.verifySome(saved);
    assertEquals(rows, saved.size() + losses.stream().mapToLong(Loss::rows).sum());
    return saved.size();
  }

  /** A join reads all but the index of ids, which it makes anew. */
  private void readEveryPage(SlabVersion version) {
    SlabRig.write(version.joined(0));
    oracle.verifySensors(version, Box.ALL, rig.written.stream().map(Row::sensor).toList());
  }
}
