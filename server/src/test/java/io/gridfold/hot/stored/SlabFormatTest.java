package io.gridfold.hot.stored;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.hot.SlabFeed;
import io.gridfold.hot.SlabOracle;
import io.gridfold.hot.memory.Pages;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A file has the layout of memory, so tuning that could change the format by accident. These files
 * were written with formats 1 and 2, and are never written again.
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
    SlabVersion version = SlabVersion.of(List.of(open("slabs-1/" + name)));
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

  /** One is joined, and has a cell of several blocks. The others are a slab's two parts. */
  @ParameterizedTest
  @CsvSource({"point, ONE_POINT", "cars-1 cars-2, CARS"})
  void filesOfTheSecondGiveTheirRowsAndCanBeJoined(String names, SlabFeed feed) throws IOException {
    var files = new ArrayList<SlabFile>();
    for (String name : names.split(" ", -1)) {
      files.add(open("slabs-2/" + name));
    }
    assertEquals(2, files.getFirst().outline.format());
    SlabVersion version = SlabVersion.of(files);
    var oracle = new SlabOracle(feed.rows(new Random(1)), new Random(2));
    oracle.verify(version);
    oracle.verify(SlabVersion.of(List.of(SlabRig.write(version.joined(0)))));
  }

  /** A row needs a dozen pages, and its whole block of codes, which is large in the last file. */
  @ParameterizedTest
  @CsvSource({
    "slabs-2/cars-1, CARS, 12",
    "slabs-1/crowd, CROWD, 12",
    "slabs-2/point, ONE_POINT, 90"
  })
  void aDamagedPageCostsOnlyTheRowsThatNeedIt(String name, SlabFeed feed, long mostPages)
      throws IOException {
    SlabFile file = open(name);
    var oracle = new SlabOracle(feed.rows(new Random(1)), new Random(2));
    int pages = (int) file.byteSize() / Pages.BYTES;
    long lost = 0;
    for (int page = 0; page < pages; page++) {
      byte[] bytes = SlabRig.bytes(file).clone();
      bytes[Pages.BYTES * page + 100] ^= 1;
      var salvage = new SlabSalvage();
      salvage.add(name, MemorySegment.ofArray(bytes), file.outline());
      var saved = new ArrayList<SlabRig.Row>();
      salvage.read(some -> saved.addAll(SlabOracle.listOf(some)), _ -> {});
      oracle.verifySome(saved);
      lost += file.rows() - saved.size();
    }
    assertTrue(lost < mostPages * file.rows(), lost / file.rows() + " pages for each row");
  }

  private SlabFile open(String name) throws IOException {
    byte[] bytes;
    try (var in = getClass().getResourceAsStream("/" + name + ".slab")) {
      bytes = in.readAllBytes();
    }
    MemorySegment all = MemorySegment.ofArray(bytes);
    long[] outline = SlabFile.lastWords(new Pages(name, all, Pages.saltOf(all), _ -> {}, false));
    return SlabFile.outlined(outline, new SlabRig.Bytes(bytes));
  }
}
