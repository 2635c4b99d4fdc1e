package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cell.Run;
import io.gridfold.cell.RunSalvage;
import io.gridfold.env.AtomicFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Loss;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No damage to a segment changes a reading, and a salvage accounts for every one. */
class DamagedSegmentTest {
  private static final int ROWS = 160;
  private static final String PATH = "tile/1.segment";

  private final Rig rig =
      new Rig(new StoreSettings(8, 512, 3, 512, 512, 2_000, 1 << 20, 0), Feed.Kind.TRAFFIC, 1);
  private final List<Reading> saved = new ArrayList<>();
  private final List<Loss> losses = new ArrayList<>();

  /** These ids make pages of 32 words with their checks, so a flipped offset names another page. */
  @BeforeEach
  void seal() {
    rig.add(
        IntStream.range(0, ROWS)
            .mapToObj(i -> new Reading("%06d".formatted(i) + (i % 4 == 0 ? "" : "x"), i, i, i, i))
            .toList());
    rig.checkpoint();
  }

  private static void addTo(List<Reading> readings, Rows rows) {
    IntStream.range(0, rows.size()).forEach(row -> readings.add(Reading.of(rows, row)));
  }

  private void salvage() {
    saved.clear();
    losses.clear();
    new StoredTile(rig.disk, "tile").salvage(rows -> addTo(saved, rows), losses::add);
    assertTrue(rig.held.containsAll(saved));
    assertEquals(saved.size(), Set.copyOf(saved).size());
  }

  private void withEachBitFlipped(IntConsumer check) {
    byte[] bytes = rig.disk.bytes(PATH);
    for (int bit = 0; bit < 8 * bytes.length; bit++) {
      bytes[bit / 8] ^= (byte) (1 << (bit % 8));
      check.accept(bit);
      bytes[bit / 8] ^= (byte) (1 << (bit % 8));
    }
  }

  @Test
  void noFlippedBitChangesAScan() {
    Run run = Run.open(PATH, rig.disk.map(PATH));
    withEachBitFlipped(bit -> {
      var read = new ArrayList<Reading>();
      try {
        run.scan(Box.ALL).forEachRemaining(rows -> addTo(read, rows.rows()));
        assertEquals(ROWS, read.size(), "bit " + bit);
      } catch (DamagedFileException refused) {
        assertTrue(refused.getMessage().startsWith(PATH));
      }
      assertTrue(rig.held.containsAll(read), "bit " + bit);
    });
  }

  @Test
  void noneLeavesItSoundEnoughToPassForAnother() {
    assertTrue(RunSalvage.isSound(PATH, rig.disk.bytes(PATH)));
    withEachBitFlipped(bit -> assertFalse(RunSalvage.isSound(PATH, rig.disk.bytes(PATH))));
  }

  @Test
  void aFlippedBitCostsASalvageOneLeafOrOnePageOfSensorsAtMost() {
    withEachBitFlipped(bit -> {
      // Mending a block of cells takes thousands of tries, so this takes a few bits of each word.
      if (bit % 29 == 0) {
        salvage();
        assertEquals(ROWS - saved.size(), losses.stream().mapToLong(Loss::rows).sum());
        assertEquals(saved.size() == ROWS, losses.isEmpty());
        assertTrue(saved.size() >= ROWS - 32, "bit " + bit);
      }
    });
  }

  @Test
  void aSalvageNeedsNoManifestButSaysThatItHadNone() {
    rig.disk.bytes("tile/manifest")[3] ^= 1;
    salvage();
    assertEquals(ROWS, saved.size());
    assertTrue(losses.getFirst().what().startsWith("tile/manifest is damaged"));

    rig.disk.delete("tile/manifest");
    salvage();
    assertEquals(ROWS, saved.size());
    assertTrue(losses.getFirst().what().startsWith("tile/manifest is missing"));
  }

  /**
   * As when a folder has been put together from two copies. One other sensor leaves the outline as
   * it is.
   */
  @ParameterizedTest
  @CsvSource({"x, 1", "y, 0"})
  void aSoundSegmentThatIsNotTheManifestsIsLeftOut(String suffix, int added) {
    var other =
        new Rig(new StoreSettings(8, 512, 3, 512, 512, 2_000, 1 << 20, 0), Feed.Kind.TRAFFIC, 1);
    other.add(
        IntStream.range(0, ROWS)
            .mapToObj(i ->
                new Reading(
                    "%06d".formatted(i) + (i % 4 == 0 ? "" : i == 81 ? suffix : "x"),
                    i,
                    i,
                    i,
                    i + added))
            .toList());
    other.checkpoint();
    rig.disk.delete(PATH);
    AtomicFile.write(rig.disk, PATH, other.disk.bytes(PATH));
    salvage();
    assertEquals(
        List.of(Loss.uncounted(PATH + " is damaged: it is not the segment that was written")),
        losses);
  }

  @Test
  void aMissingSegmentIsALossAndTheOthersAreSaved() {
    rig.add(List.of(new Reading("late", 1L << 40, 0, 0, 0)));
    rig.checkpoint();
    rig.disk.delete(PATH);
    salvage();
    assertEquals(List.of(new Reading("late", 1L << 40, 0, 0, 0)), saved);
    assertEquals(List.of(Loss.uncounted(PATH + " is damaged: it is missing")), losses);
  }
}
