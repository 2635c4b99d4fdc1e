package io.gridfold.hot.stored;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.hot.SlabFeed;
import io.gridfold.hot.SlabOracle;
import io.gridfold.hot.memory.Pages;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A file has the layout of memory, so tuning that could change the format by accident. These files
 * were written with format 1, and are never written again.
 */
class SlabFormatTest {
  @ParameterizedTest
  @CsvSource({
    "tags, TAGS_THAT_COME_AND_GO, false",
    "crowd, CROWD, true",
    "wide, WIDE_VALUES, false",
    "world, EDGES_OF_THE_WORLD, false"
  })
  void aFileOfTheFirstFormatStillGivesItsRows(String name, SlabFeed feed, boolean dense)
      throws IOException {
    byte[] bytes;
    try (var in = getClass().getResourceAsStream("/slabs-1/" + name + ".slab")) {
      bytes = in.readAllBytes();
    }
    MemorySegment all = MemorySegment.ofArray(bytes);
    long[] outline = SlabFile.lastWords(new Pages(name, all, Pages.saltOf(all), _ -> {}, false));
    SlabVersion version =
        SlabVersion.of(List.of(SlabFile.outlined(outline, new SlabRig.Bytes(bytes))));
    try (var access = new SlabAccess(version)) {
      assertEquals(dense, access.view(0).slab().bins.hasMoments);
    }
    SlabVersion rewritten = SlabVersion.of(List.of(SlabRig.write(version.joined(0))));
    var oracle = new SlabOracle(feed.rows(new Random(1)), new Random(2));
    for (int round = 0; round < 5; round++) {
      oracle.verify(version);
      oracle.verify(rewritten);
    }
  }
}
