package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cell.RowDigest;
import io.gridfold.cell.Run;
import io.gridfold.cell.codec.Image;
import io.gridfold.env.DamagedFileException;
import io.gridfold.reading.Box;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Example;

/** A segment that was built wrongly has sound checksums, and is found out by its contents. */
class RunCheckTest {
  private static final String FOLDER = "spoilt";

  private record Block(int offset, int words) {}

  private static List<Block> blocks(Image image) {
    var blocks = new ArrayList<Block>();
    for (int offset = 0, words = 0; offset + words < image.words() && words < 200; words++) {
      if (image.isSound(offset, words)) {
        blocks.add(new Block(offset, words));
        offset += words + 1;
        words = -1;
      }
    }
    return blocks;
  }

  private static Run flipped(long[] words, Block block, int bit) {
    long[] changed = Image.buffer(block.words);
    System.arraycopy(words, block.offset, changed, 0, block.words);
    changed[bit / Long.SIZE] ^= 1L << bit;
    var out = new Image.Writer();
    out.unchecked(words, block.offset);
    out.block(changed, block.words);
    long[] rest = Arrays.copyOfRange(words, out.offset(), words.length);
    out.unchecked(rest, rest.length);
    return Run.open(FOLDER, out.finish().bytes());
  }

  private static boolean passes(Run run, RowDigest own) {
    var theirs = new RowDigest();
    try {
      theirs.addChecking(run, Box.ALL);
    } catch (DamagedFileException _) {
      return false;
    }
    return theirs.equalsInRows(own);
  }

  /** Some bits mean nothing, such as those past a leaf's last row. */
  @Example
  void aWrongBitInItsTreesIsFoundOrChangesNoAnswer() {
    Rig rig = PeriodTest.rig(32, Feed.Kind.TRAFFIC, 1);
    rig.add(256);
    Run sound = PeriodTest.rewrite(rig, Box.ALL, 2, 32);
    var own = new RowDigest();
    own.add(sound, Box.ALL);
    assertTrue(sound.hasPeriod() && passes(sound, own));
    MemorySegment bytes = sound.bytes();
    long[] words = bytes.toArray(Image.WORD);
    List<Block> blocks =
        blocks(new Image(FOLDER, bytes)).stream().filter(block -> block.words > 0).toList();
    int found = 0;
    for (int flip = 0; flip < 600; flip++) {
      Block block = blocks.get(rig.random.nextInt(blocks.size()));
      Run spoilt = flipped(words, block, rig.random.nextInt(block.words * Long.SIZE));
      if (!passes(spoilt, own)) {
        found++;
        continue;
      }
      var folder = new Folder(rig.disk, new Mappings(rig.disk, 1 << 20), FOLDER);
      folder.clear();
      folder.commit(new Manifest(rig.cut, List.of(folder.write(spoilt).file())));
      rig.store = rig.stores.open(FOLDER, rig.damage::add);
      rig.store.add(rig.cut, List.of(Reading.rows(List.copyOf(rig.held))));
      rig.verify();
    }
    assertTrue(found > 200, found + " were found");
  }
}
