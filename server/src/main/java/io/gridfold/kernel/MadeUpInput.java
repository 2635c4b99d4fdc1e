package io.gridfold.kernel;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.SplittableRandom;

/**
 * Calls each kernel once, for the {@link VectorTrial}. Compiled code is thrown away when it first
 * takes a branch, so the sizes vary as real ones do. One thread uses it.
 */
final class MadeUpInput {
  private static final int ROOM = 1_024;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] longs = random.longs(ROOM).toArray();
  private final int[] ints = random.ints(ROOM, -100, 100).toArray();
  private final float[] floats = new float[ROOM];
  private final long[] marks = random.longs(ROOM, 0, 3).toArray();
  private final long[] someLongs = new long[ROOM];
  private final long[] moreLongs = new long[ROOM];
  private final int[] someInts = new int[ROOM];
  private final short[] shorts = new short[ROOM];
  private final int[] moreInts = new int[ROOM];
  private final long[] scans = new long[ROOM];
  private final int[] parts = new int[ROOM];
  private final MemorySegment outside = Arena.global().allocate(ROOM);
  private final TagSet[] tagSets = {
    new TagSet(new int[] {0, 1}, new int[] {2}), new TagSet(new int[0], new int[] {1, 2, 3, 4, 5})
  };
  private int calls;

  /** Each size comes twice, once for each form. */
  private int size(int most) {
    return 1 + (calls / 2 * 7 & Integer.MAX_VALUE) % most;
  }

  void planes(PlaneKernels form) {
    int strips = size(11);
    int bits = 4 + size(13);
    calls++;
    form.transpose(someLongs, strips, 16);
    form.unpack(longs, Math.min(strips, 2), bits, 1, someInts);
    form.markBelow(longs, strips, bits, 5, someLongs);
    form.keepEqual(longs, strips, bits, 5, someLongs);
    moreLongs[0] += form.sum(longs, strips, 0, bits, marks);
    moreLongs[0] += form.extreme(longs, strips, bits, marks, bits % 2 == 0);
    moreLongs[0] += form.weigh(someLongs, strips * (bits - 5), longs);
  }

  void rows(RowKernels form) {
    int rows = 30 + size(131);
    calls++;
    form.markBelow(ints, 1, rows, 0, someLongs);
    form.markBelow(longs, 1, rows, 0, someLongs);
    form.keepWithin(ints, ints, 1, rows / 64, -50, -50, 50, 50, someLongs);
    form.total(longs, 1, rows, marks, moreLongs);
    form.stepPast(ints, rows, ints, rows % 7, 1, someInts);
    form.setAside(someLongs, someInts, 0, rows, 0, 32, 0, moreLongs, moreInts, 0);
  }

  void packed(PackedKernels form) {
    int rows = 8 + size(53);
    int few = size(3);
    int tests = size(8) - 1;
    long column = Packed.column(outside.address(), 6 + size(13));
    calls++;
    for (int i = 0; i < few; i++) {
      int at = PackedKernels.SCAN_WORDS * i;
      scans[at + PackedKernels.NUMBERS] = column;
      scans[at + PackedKernels.UNTIL] = i == 2 ? 0 : rows;
      scans[at + PackedKernels.FIRST_FILTER] = column;
      scans[at + PackedKernels.SECOND_FILTER] = column;
      scans[at + PackedKernels.TAGS] = Packed.column(outside.address(), 4 * few);
      parts[PackedKernels.PART_WORDS * i + PackedKernels.PART_UNTIL] = i == 2 ? 0 : rows;
      parts[PackedKernels.PART_WORDS * i + PackedKernels.PART_TESTS] = tests;
    }
    for (int filters = 0; filters <= 2; filters++) {
      form.scan(scans, 0, few, filters, moreLongs);
      form.sift(scans, 0, few, filters, tagSets[tests % tagSets.length], 1, 99, moreLongs);
    }
    form.scanParts(ints, ints, longs, longs, parts, 0, few, longs, moreLongs);
    form.addMarked(column, 0, rows, marks, moreLongs);
    form.markBelow(column, rows, 1, someLongs);
    form.unpack(column, rows, 1, someInts);
    form.unpack(Packed.column(outside.address(), few), rows, shorts);
    form.keepTagged(shorts, 4 * rows, tagSets[0], someLongs);
    form.addMarked(shorts, 7 + tests, 0, few, marks, moreLongs);
    moreLongs[0] += form.sum(column, 0, rows * (few - 1)) + form.sumMarked(column, rows, marks, 0);
    moreLongs[0] += form.reaching(ints, 0, 16 * few, 0, 0) + form.within(ints, 0, 16 * few, 0, 9);
  }

  void regions(RegionKernels form) {
    int count = size(5);
    calls++;
    someLongs[0] = -1;
    form.keepNearChords(ints, ints, 0, 0, 0, floats, floats, count, 1, 2, someLongs, moreLongs);
    form.keepInRing(
        ints, ints, 0, 0, 0, ints, floats, count - 1, count % 2 == 0, someLongs, moreLongs);
  }
}
