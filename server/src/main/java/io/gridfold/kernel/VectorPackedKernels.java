package io.gridfold.kernel;

import static io.gridfold.kernel.Packed.ALIGNED_ROWS;
import static io.gridfold.kernel.Packed.ALL;
import static io.gridfold.kernel.Packed.ORDER;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * The loops of the hot index, in vectors. A vector of packed rows is one load, one permutation of
 * bytes, a shift and a mask. Columns of up to 16 bits load half a vector, which touches fewer cache
 * lines. Those of over 32 bits are left to the scalar form.
 *
 * <p>The loops repeat each other to keep the rules of {@link Species}. The compiler would broadcast
 * a number again in each turn of a loop, so the busiest loops load their constants, or add them to
 * a zero that they have loaded.
 */
final class VectorPackedKernels implements PackedKernels {
  private static final VectorSpecies<Integer> INTS = Species.INTS;
  private static final VectorSpecies<Long> LONGS = Species.LONGS;
  private static final VectorSpecies<Short> SHORTS = INTS.withLanes(short.class);
  private static final VectorSpecies<Byte> BYTES = INTS.withLanes(byte.class);
  private static final VectorSpecies<Byte> HALF =
      BYTES.withShape(VectorShape.forBitSize(INTS.vectorBitSize() / 2));
  private static final VectorSpecies<Integer> HALF_INTS = HALF.withLanes(int.class);
  private static final int LANES = INTS.length();

  /** A vector of rows takes so many bytes for each bit of its width. */
  private static final int STRIDE = LANES / Byte.SIZE;

  /** With this bit flipped on both sides, a signed comparison is an unsigned one. */
  private static final int SIGN = Integer.MIN_VALUE;

  /** For each width, the bytes that each lane takes, and how far it then shifts them. */
  private static final byte[] PICKS = new byte[(Integer.SIZE + 1) * Integer.BYTES * LANES];

  private static final int[] SHIFTS = new int[(Integer.SIZE + 1) * LANES];
  private static final int[] MASKS = new int[SHIFTS.length];
  private static final short[] NO_SHORTS = new short[2 * LANES];
  private static final short[] SHORT_LANES = new short[2 * LANES];
  private static final int[] INT_LANES = new int[LANES];

  /** The widest column that it takes. Four rows need not end on a byte, so four lanes take none. */
  private static final int WIDEST = STRIDE == 0 ? -1 : Integer.SIZE;

  private static final PackedKernels SCALAR = new ScalarPackedKernels();

  static {
    for (int lane = 0; lane < SHORT_LANES.length; lane++) {
      SHORT_LANES[lane] = (short) (lane ^ Short.MIN_VALUE);
    }
    for (int lane = 0; lane < LANES; lane++) {
      INT_LANES[lane] = lane ^ SIGN;
      for (int width = 0; width <= Integer.SIZE; width++) {
        SHIFTS[width * LANES + lane] = lane * width % Byte.SIZE;
        MASKS[width * LANES + lane] = (int) Packed.mask(width);
        for (int i = 0; i < Integer.BYTES; i++) {
          PICKS[Integer.BYTES * (width * LANES + lane) + i] = (byte) (lane * width / Byte.SIZE + i);
        }
      }
    }
  }

  @Override
  public void scan(long[] scans, int firstScan, int endScan, int filters, long[] totals) {
    int width = Packed.widthOf(scans[SCAN_WORDS * firstScan + NUMBERS]);
    if (width > WIDEST) {
      SCALAR.scan(scans, firstScan, endScan, filters, totals);
    } else if (filters == 0 && width <= SHORT_WIDTH) {
      scanShorts(scans, firstScan, endScan, width, totals);
    } else if (filters < 2) {
      scanByOne(scans, firstScan, endScan, width, totals);
    } else {
      scanByTwo(scans, firstScan, endScan, width, totals);
    }
  }

  /** It unpacks as {@link #unpack(long, int, short[])} does. */
  private static void scanShorts(
      long[] scans, int firstScan, int endScan, int width, long[] totals) {
    ShortVector none = ShortVector.zero(SHORTS);
    ShortVector most = ShortVector.broadcast(SHORTS, Short.MAX_VALUE);
    IntVector sums = IntVector.zero(INTS);
    ShortVector mins = most;
    ShortVector maxes = none;
    ByteVector picks = ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * 2 * width);
    IntVector shifts = IntVector.fromArray(INTS, SHIFTS, LANES * 2 * width);
    IntVector low = IntVector.broadcast(INTS, (int) Packed.mask(width));
    IntVector high = low.lanewise(LSHL, Short.SIZE);
    IntVector gap = IntVector.broadcast(INTS, Short.SIZE - width);
    int count = 0;
    for (int at = SCAN_WORDS * firstScan; at < SCAN_WORDS * endScan; at += SCAN_WORDS) {
      int from = (int) scans[at + FROM];
      int until = (int) scans[at + UNTIL];
      long numbers = Packed.address(scans[at + NUMBERS], from & -ALIGNED_ROWS);
      ShortVector least =
          ShortVector.broadcast(
              SHORTS, (short) (scans[at + FIRST_FILTER + LEAST] ^ Short.MIN_VALUE));
      ShortVector more =
          ShortVector.broadcast(
              SHORTS, (short) (scans[at + FIRST_FILTER + MORE] ^ Short.MIN_VALUE));
      ShortVector length =
          ShortVector.broadcast(SHORTS, (short) ((until - from) ^ Short.MIN_VALUE));
      ShortVector ranks =
          ShortVector.fromArray(SHORTS, SHORT_LANES, 0).sub((short) (from & (ALIGNED_ROWS - 1)));
      for (long row = from & -ALIGNED_ROWS; row < until; row += 2L * LANES) {
        ByteVector raw = ByteVector.fromMemorySegment(BYTES, ALL, numbers, ORDER);
        IntVector pairs = picks.selectFrom(raw).reinterpretAsInts().lanewise(LSHR, shifts);
        ShortVector number =
            pairs.lanewise(LSHL, gap).and(high).or(pairs.and(low)).reinterpretAsShorts();
        VectorMask<Short> in = ranks.lt(length).and(number.sub(least).compare(LE, more));
        ShortVector taken = none.blend(number, in);
        pairs = taken.reinterpretAsInts();
        sums = sums.add(pairs.lanewise(LSHR, Short.SIZE).add(pairs.and(low)));
        mins = mins.min(most.blend(number, in));
        maxes = maxes.max(taken);
        count += in.trueCount();
        ranks = ranks.add((short) (2 * LANES));
        numbers += 2L * STRIDE * width;
      }
    }
    IntVector lows = mins.reinterpretAsInts();
    IntVector highs = maxes.reinterpretAsInts();
    int min = lows.min(lows.lanewise(LSHL, Short.SIZE)).reduceLanes(VectorOperators.MIN);
    int max = highs.max(highs.lanewise(LSHL, Short.SIZE)).reduceLanes(VectorOperators.MAX);
    ScalarPackedKernels.put(
        totals, count, sums.reduceLanes(ADD), 0, min >> Short.SIZE, max >> Short.SIZE);
  }

  private static void scanByOne(
      long[] scans, int firstScan, int endScan, int width, long[] totals) {
    IntVector none = IntVector.zero(INTS);
    IntVector most = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector sums = none;
    IntVector highs = none;
    IntVector mins = most;
    IntVector maxes = none;
    ByteVector picks = ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * width);
    IntVector shifts = IntVector.fromArray(INTS, SHIFTS, LANES * width);
    IntVector mask = IntVector.fromArray(INTS, MASKS, LANES * width);
    IntVector zero = IntVector.fromArray(INTS, MASKS, 0);
    IntVector one = IntVector.fromArray(INTS, MASKS, LANES);
    IntVector counts = none;
    for (int at = SCAN_WORDS * firstScan; at < SCAN_WORDS * endScan; at += SCAN_WORDS) {
      int from = (int) scans[at + FROM];
      int until = (int) scans[at + UNTIL];
      long numbers = Packed.address(scans[at + NUMBERS], from & -ALIGNED_ROWS);
      int firstWidth = Packed.widthOf(scans[at + FIRST_FILTER + COLUMN]);
      long firsts = Packed.address(scans[at + FIRST_FILTER + COLUMN], from & -ALIGNED_ROWS);
      ByteVector firstPicks =
          ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * firstWidth);
      IntVector firstShifts = IntVector.fromArray(INTS, SHIFTS, LANES * firstWidth);
      IntVector firstMask = IntVector.fromArray(INTS, MASKS, LANES * firstWidth);
      IntVector firstLeast = zero.add((int) scans[at + FIRST_FILTER + LEAST] ^ SIGN);
      IntVector firstMore = zero.add((int) scans[at + FIRST_FILTER + MORE] ^ SIGN);
      IntVector last = zero.add((until - from - 1) ^ SIGN);
      IntVector ranks = IntVector.fromArray(INTS, INT_LANES, 0).sub(from & (ALIGNED_ROWS - 1));
      for (long row = from & -ALIGNED_ROWS; row < until && from < until; row += LANES) {
        ByteVector raw =
            width > Short.SIZE
                ? ByteVector.fromMemorySegment(BYTES, ALL, numbers, ORDER)
                : (ByteVector)
                    ByteVector.fromMemorySegment(HALF, ALL, numbers, ORDER)
                        .reinterpretShape(BYTES, 0);
        IntVector number =
            picks.selectFrom(raw).reinterpretAsInts().lanewise(LSHR, shifts).and(mask);
        IntVector first =
            firstPicks
                .selectFrom(ByteVector.fromMemorySegment(BYTES, ALL, firsts, ORDER))
                .reinterpretAsInts()
                .lanewise(LSHR, firstShifts)
                .and(firstMask);
        VectorMask<Integer> out = last.lt(ranks).or(firstMore.lt(first.sub(firstLeast)));
        IntVector taken = number.blend(none, out);
        sums = sums.add(taken);
        highs = highs.add(taken.lanewise(LSHR, Short.SIZE));
        mins = mins.min(number.blend(most, out));
        maxes = maxes.max(taken);
        counts = counts.add(one.blend(none, out));
        ranks = ranks.add(LANES);
        firsts += (long) STRIDE * firstWidth;
        numbers += (long) STRIDE * width;
      }
    }
    long sum = join(sums.reduceLanes(ADD), highs.reduceLanes(ADD));
    ScalarPackedKernels.put(
        totals,
        counts.reduceLanes(ADD),
        sum,
        0,
        mins.reduceLanes(VectorOperators.MIN),
        maxes.reduceLanes(VectorOperators.MAX));
  }

  private static void scanByTwo(
      long[] scans, int firstScan, int endScan, int width, long[] totals) {
    IntVector none = IntVector.zero(INTS);
    IntVector most = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector sums = none;
    IntVector highs = none;
    IntVector mins = most;
    IntVector maxes = none;
    ByteVector picks = ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * width);
    IntVector shifts = IntVector.fromArray(INTS, SHIFTS, LANES * width);
    IntVector mask = IntVector.fromArray(INTS, MASKS, LANES * width);
    IntVector zero = IntVector.fromArray(INTS, MASKS, 0);
    IntVector one = IntVector.fromArray(INTS, MASKS, LANES);
    IntVector counts = none;
    for (int at = SCAN_WORDS * firstScan; at < SCAN_WORDS * endScan; at += SCAN_WORDS) {
      int from = (int) scans[at + FROM];
      int until = (int) scans[at + UNTIL];
      long numbers = Packed.address(scans[at + NUMBERS], from & -ALIGNED_ROWS);
      int firstWidth = Packed.widthOf(scans[at + FIRST_FILTER + COLUMN]);
      long firsts = Packed.address(scans[at + FIRST_FILTER + COLUMN], from & -ALIGNED_ROWS);
      ByteVector firstPicks =
          ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * firstWidth);
      IntVector firstShifts = IntVector.fromArray(INTS, SHIFTS, LANES * firstWidth);
      IntVector firstMask = IntVector.fromArray(INTS, MASKS, LANES * firstWidth);
      IntVector firstLeast = zero.add((int) scans[at + FIRST_FILTER + LEAST] ^ SIGN);
      IntVector firstMore = zero.add((int) scans[at + FIRST_FILTER + MORE] ^ SIGN);
      int secondWidth = Packed.widthOf(scans[at + SECOND_FILTER + COLUMN]);
      long seconds = Packed.address(scans[at + SECOND_FILTER + COLUMN], from & -ALIGNED_ROWS);
      ByteVector secondPicks =
          ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * secondWidth);
      IntVector secondShifts = IntVector.fromArray(INTS, SHIFTS, LANES * secondWidth);
      IntVector secondMask = IntVector.fromArray(INTS, MASKS, LANES * secondWidth);
      IntVector secondLeast = zero.add((int) scans[at + SECOND_FILTER + LEAST] ^ SIGN);
      IntVector secondMore = zero.add((int) scans[at + SECOND_FILTER + MORE] ^ SIGN);
      IntVector last = zero.add((until - from - 1) ^ SIGN);
      IntVector ranks = IntVector.fromArray(INTS, INT_LANES, 0).sub(from & (ALIGNED_ROWS - 1));
      for (long row = from & -ALIGNED_ROWS; row < until && from < until; row += LANES) {
        IntVector number =
            picks
                .selectFrom(ByteVector.fromMemorySegment(BYTES, ALL, numbers, ORDER))
                .reinterpretAsInts()
                .lanewise(LSHR, shifts)
                .and(mask);
        IntVector first =
            firstPicks
                .selectFrom(ByteVector.fromMemorySegment(BYTES, ALL, firsts, ORDER))
                .reinterpretAsInts()
                .lanewise(LSHR, firstShifts)
                .and(firstMask);
        IntVector second =
            secondPicks
                .selectFrom(ByteVector.fromMemorySegment(BYTES, ALL, seconds, ORDER))
                .reinterpretAsInts()
                .lanewise(LSHR, secondShifts)
                .and(secondMask);
        VectorMask<Integer> out =
            last.lt(ranks)
                .or(firstMore.lt(first.sub(firstLeast)))
                .or(secondMore.lt(second.sub(secondLeast)));
        IntVector taken = number.blend(none, out);
        sums = sums.add(taken);
        highs = highs.add(taken.lanewise(LSHR, Short.SIZE));
        mins = mins.min(number.blend(most, out));
        maxes = maxes.max(taken);
        counts = counts.add(one.blend(none, out));
        ranks = ranks.add(LANES);
        firsts += (long) STRIDE * firstWidth;
        seconds += (long) STRIDE * secondWidth;
        numbers += (long) STRIDE * width;
      }
    }
    long sum = join(sums.reduceLanes(ADD), highs.reduceLanes(ADD));
    ScalarPackedKernels.put(
        totals,
        counts.reduceLanes(ADD),
        sum,
        0,
        mins.reduceLanes(VectorOperators.MIN),
        maxes.reduceLanes(VectorOperators.MAX));
  }

  @Override
  public void sift(
      long[] scans,
      int firstScan,
      int endScan,
      int filters,
      TagSet passing,
      int least,
      int most,
      long[] totals) {
    int width = Packed.widthOf(scans[SCAN_WORDS * firstScan + NUMBERS]);
    int widest = width;
    for (int at = SCAN_WORDS * firstScan; at < SCAN_WORDS * endScan; at += SCAN_WORDS) {
      widest = Math.max(widest, Packed.widthOf(scans[at + TAGS]));
    }
    if (width > WIDEST) {
      SCALAR.sift(scans, firstScan, endScan, filters, passing, least, most, totals);
    } else if (filters == 0 && widest <= SHORT_WIDTH && passing.ranges.length > 0) {
      siftShorts(scans, firstScan, endScan, passing.ranges, least, most, totals);
    } else if (filters < 2) {
      siftByOne(scans, firstScan, endScan, filters, passing.bits, least, most, totals);
    } else {
      siftByTwo(scans, firstScan, endScan, passing.bits, least, most, totals);
    }
  }

  /** It unpacks as {@link #unpack(long, int, short[])} does. */
  private static void siftShorts(
      long[] scans,
      int firstScan,
      int endScan,
      short[] ranges,
      int least,
      int most,
      long[] totals) {
    int width = Packed.widthOf(scans[SCAN_WORDS * firstScan + NUMBERS]);
    ShortVector none = ShortVector.zero(SHORTS);
    ShortVector greatest = ShortVector.broadcast(SHORTS, Short.MAX_VALUE);
    IntVector sums = IntVector.zero(INTS);
    ShortVector counts = none;
    ShortVector mins = greatest;
    ShortVector maxes = none;
    ByteVector picks = ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * 2 * width);
    IntVector shifts = IntVector.fromArray(INTS, SHIFTS, LANES * 2 * width);
    IntVector low = IntVector.fromArray(INTS, MASKS, LANES * width);
    IntVector high = low.lanewise(LSHL, Short.SIZE);
    IntVector gap = IntVector.broadcast(INTS, Short.SIZE - width);
    ShortVector zero = ShortVector.fromArray(SHORTS, NO_SHORTS, 0);
    ShortVector leastNumber = zero.add((short) (least ^ Short.MIN_VALUE));
    ShortVector numberCount = zero.add((short) ((most - least + 1) ^ Short.MIN_VALUE));
    ShortVector firstLow = zero.add(ranges[0]);
    ShortVector firstLows = zero.add(ranges[1]);
    ShortVector secondLow = zero.add(ranges[2]);
    ShortVector secondLows = zero.add(ranges[3]);
    ShortVector firstHigh = zero.add(ranges[4]);
    ShortVector firstHighs = zero.add(ranges[5]);
    ShortVector secondHigh = zero.add(ranges[6]);
    ShortVector secondHighs = zero.add(ranges[7]);
    for (int at = SCAN_WORDS * firstScan; at < SCAN_WORDS * endScan; at += SCAN_WORDS) {
      int from = (int) scans[at + FROM];
      int until = (int) scans[at + UNTIL];
      long numbers = Packed.address(scans[at + NUMBERS], from & -ALIGNED_ROWS);
      int tagWidth = Packed.widthOf(scans[at + TAGS]);
      long tags = Packed.address(scans[at + TAGS], from & -ALIGNED_ROWS);
      ByteVector tagPicks =
          ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * 2 * tagWidth);
      IntVector tagShifts = IntVector.fromArray(INTS, SHIFTS, LANES * 2 * tagWidth);
      IntVector tagLow = IntVector.fromArray(INTS, MASKS, LANES * tagWidth);
      IntVector tagHigh = tagLow.lanewise(LSHL, Short.SIZE);
      IntVector tagGap = IntVector.broadcast(INTS, Short.SIZE - tagWidth);
      ShortVector length = zero.add((short) ((until - from) ^ Short.MIN_VALUE));
      ShortVector ranks =
          ShortVector.fromArray(SHORTS, SHORT_LANES, 0).sub((short) (from & (ALIGNED_ROWS - 1)));
      for (long row = from & -ALIGNED_ROWS; row < until; row += 2L * LANES) {
        ByteVector raw = ByteVector.fromMemorySegment(BYTES, ALL, numbers, ORDER);
        IntVector pairs = picks.selectFrom(raw).reinterpretAsInts().lanewise(LSHR, shifts);
        ShortVector number =
            pairs.lanewise(LSHL, gap).and(high).or(pairs.and(low)).reinterpretAsShorts();
        raw = ByteVector.fromMemorySegment(BYTES, ALL, tags, ORDER);
        pairs = tagPicks.selectFrom(raw).reinterpretAsInts().lanewise(LSHR, tagShifts);
        ShortVector tag =
            pairs.lanewise(LSHL, tagGap).and(tagHigh).or(pairs.and(tagLow)).reinterpretAsShorts();
        ShortVector part = tag.and((short) TagSet.LOW_MASK);
        ShortVector rest = tag.lanewise(LSHR, TagSet.LOW_BITS);
        VectorMask<Short> in =
            ranks
                .lt(length)
                .and(number.sub(leastNumber).lt(numberCount))
                .andNot(
                    part.sub(firstLow)
                        .lt(firstLows)
                        .or(part.sub(secondLow).lt(secondLows))
                        .or(rest.sub(firstHigh).lt(firstHighs))
                        .or(rest.sub(secondHigh).lt(secondHighs)));
        ShortVector taken = none.blend(number, in);
        pairs = taken.reinterpretAsInts();
        sums = sums.add(pairs.lanewise(LSHR, Short.SIZE).add(pairs.and(low)));
        mins = mins.min(greatest.blend(number, in));
        maxes = maxes.max(taken);
        counts = counts.sub(in.toVector());
        ranks = ranks.add((short) (2 * LANES));
        numbers += 2L * STRIDE * width;
        tags += 2L * STRIDE * tagWidth;
      }
    }
    IntVector lows = mins.reinterpretAsInts();
    IntVector highs = maxes.reinterpretAsInts();
    IntVector pairs = counts.reinterpretAsInts();
    int count = pairs.lanewise(LSHR, Short.SIZE).add(pairs.and(0xFFFF)).reduceLanes(ADD);
    int min = lows.min(lows.lanewise(LSHL, Short.SIZE)).reduceLanes(VectorOperators.MIN);
    int max = highs.max(highs.lanewise(LSHL, Short.SIZE)).reduceLanes(VectorOperators.MAX);
    ScalarPackedKernels.put(
        totals, count, sums.reduceLanes(ADD), 0, min >> Short.SIZE, max >> Short.SIZE);
  }

  /**
   * Each tag looks up its two bits with permutations, so any set of tags costs the same. With no
   * filter, it takes one that every row passes.
   */
  private static void siftByOne(
      long[] scans,
      int firstScan,
      int endScan,
      int filters,
      int[] bits,
      int leastNumber,
      int mostNumber,
      long[] totals) {
    int width = Packed.widthOf(scans[SCAN_WORDS * firstScan + NUMBERS]);
    IntVector none = IntVector.zero(INTS);
    IntVector most = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector sums = none;
    IntVector highs = none;
    IntVector mins = most;
    IntVector maxes = none;
    ByteVector picks = ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * width);
    IntVector shifts = IntVector.fromArray(INTS, SHIFTS, LANES * width);
    IntVector mask = IntVector.fromArray(INTS, MASKS, LANES * width);
    IntVector zero = IntVector.fromArray(INTS, MASKS, 0);
    IntVector least = zero.add(leastNumber ^ SIGN);
    IntVector more = zero.add((mostNumber - leastNumber) ^ SIGN);
    IntVector firstTags = IntVector.fromArray(INTS, bits, 0);
    IntVector laterTags = IntVector.fromArray(INTS, bits, TagSet.LOW_INTS - LANES);
    IntVector highTags = IntVector.fromArray(INTS, bits, TagSet.LOW_INTS);
    IntVector counts = none;
    for (int at = SCAN_WORDS * firstScan; at < SCAN_WORDS * endScan; at += SCAN_WORDS) {
      int from = (int) scans[at + FROM];
      int until = (int) scans[at + UNTIL];
      long numbers = Packed.address(scans[at + NUMBERS], from & -ALIGNED_ROWS);
      int tagWidth = Packed.widthOf(scans[at + TAGS]);
      long tags = Packed.address(scans[at + TAGS], from & -ALIGNED_ROWS);
      ByteVector tagPicks = ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * tagWidth);
      IntVector tagShifts = IntVector.fromArray(INTS, SHIFTS, LANES * tagWidth);
      IntVector tagMask = IntVector.fromArray(INTS, MASKS, LANES * tagWidth);
      long firstColumn = scans[at + (filters == 0 ? NUMBERS : FIRST_FILTER + COLUMN)];
      int firstWidth = Packed.widthOf(firstColumn);
      long firsts = Packed.address(firstColumn, from & -ALIGNED_ROWS);
      ByteVector firstPicks =
          ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * firstWidth);
      IntVector firstShifts = IntVector.fromArray(INTS, SHIFTS, LANES * firstWidth);
      IntVector firstMask = IntVector.fromArray(INTS, MASKS, LANES * firstWidth);
      IntVector firstLeast = zero.add((int) scans[at + FIRST_FILTER + LEAST] ^ SIGN);
      int passing = filters == 0 ? -1 : (int) scans[at + FIRST_FILTER + MORE];
      IntVector firstMore = zero.add(passing ^ SIGN);
      IntVector last = zero.add((until - from - 1) ^ SIGN);
      IntVector ranks = IntVector.fromArray(INTS, INT_LANES, 0).sub(from & (ALIGNED_ROWS - 1));
      for (long row = from & -ALIGNED_ROWS; row < until && from < until; row += LANES) {
        IntVector number =
            picks
                .selectFrom(ByteVector.fromMemorySegment(BYTES, ALL, numbers, ORDER))
                .reinterpretAsInts()
                .lanewise(LSHR, shifts)
                .and(mask);
        IntVector tag =
            tagPicks
                .selectFrom(ByteVector.fromMemorySegment(BYTES, ALL, tags, ORDER))
                .reinterpretAsInts()
                .lanewise(LSHR, tagShifts)
                .and(tagMask);
        IntVector word = tag.lanewise(LSHR, 5);
        IntVector high = tag.lanewise(LSHR, TagSet.LOW_BITS);
        IntVector verdicts =
            word.selectFrom(firstTags)
                .blend(word.selectFrom(laterTags), none.lt(word.and(TagSet.LOW_INTS / 2)))
                .lanewise(LSHR, tag)
                .and(high.lanewise(LSHR, 5).selectFrom(highTags).lanewise(LSHR, high))
                .and(1);
        IntVector first =
            firstPicks
                .selectFrom(ByteVector.fromMemorySegment(BYTES, ALL, firsts, ORDER))
                .reinterpretAsInts()
                .lanewise(LSHR, firstShifts)
                .and(firstMask);
        verdicts = verdicts.blend(none, firstMore.lt(first.sub(firstLeast)));
        verdicts = verdicts.blend(none, last.lt(ranks).or(more.lt(number.sub(least))));
        IntVector taken = number.and(zero.sub(verdicts));
        sums = sums.add(taken);
        highs = highs.add(taken.lanewise(LSHR, Short.SIZE));
        mins = mins.min(most.blend(number, none.lt(verdicts)));
        maxes = maxes.max(taken);
        counts = counts.add(verdicts);
        ranks = ranks.add(LANES);
        firsts += (long) STRIDE * firstWidth;
        tags += (long) STRIDE * tagWidth;
        numbers += (long) STRIDE * width;
      }
    }
    long sum = join(sums.reduceLanes(ADD), highs.reduceLanes(ADD));
    ScalarPackedKernels.put(
        totals,
        counts.reduceLanes(ADD),
        sum,
        0,
        mins.reduceLanes(VectorOperators.MIN),
        maxes.reduceLanes(VectorOperators.MAX));
  }

  private static void siftByTwo(
      long[] scans,
      int firstScan,
      int endScan,
      int[] bits,
      int leastNumber,
      int mostNumber,
      long[] totals) {
    int width = Packed.widthOf(scans[SCAN_WORDS * firstScan + NUMBERS]);
    IntVector none = IntVector.zero(INTS);
    IntVector most = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector sums = none;
    IntVector highs = none;
    IntVector mins = most;
    IntVector maxes = none;
    ByteVector picks = ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * width);
    IntVector shifts = IntVector.fromArray(INTS, SHIFTS, LANES * width);
    IntVector mask = IntVector.fromArray(INTS, MASKS, LANES * width);
    IntVector zero = IntVector.fromArray(INTS, MASKS, 0);
    IntVector least = zero.add(leastNumber ^ SIGN);
    IntVector more = zero.add((mostNumber - leastNumber) ^ SIGN);
    IntVector firstTags = IntVector.fromArray(INTS, bits, 0);
    IntVector laterTags = IntVector.fromArray(INTS, bits, TagSet.LOW_INTS - LANES);
    IntVector highTags = IntVector.fromArray(INTS, bits, TagSet.LOW_INTS);
    IntVector counts = none;
    for (int at = SCAN_WORDS * firstScan; at < SCAN_WORDS * endScan; at += SCAN_WORDS) {
      int from = (int) scans[at + FROM];
      int until = (int) scans[at + UNTIL];
      long numbers = Packed.address(scans[at + NUMBERS], from & -ALIGNED_ROWS);
      int tagWidth = Packed.widthOf(scans[at + TAGS]);
      long tags = Packed.address(scans[at + TAGS], from & -ALIGNED_ROWS);
      ByteVector tagPicks = ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * tagWidth);
      IntVector tagShifts = IntVector.fromArray(INTS, SHIFTS, LANES * tagWidth);
      IntVector tagMask = IntVector.fromArray(INTS, MASKS, LANES * tagWidth);
      long firstColumn = scans[at + FIRST_FILTER + COLUMN];
      int firstWidth = Packed.widthOf(firstColumn);
      long firsts = Packed.address(firstColumn, from & -ALIGNED_ROWS);
      ByteVector firstPicks =
          ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * firstWidth);
      IntVector firstShifts = IntVector.fromArray(INTS, SHIFTS, LANES * firstWidth);
      IntVector firstMask = IntVector.fromArray(INTS, MASKS, LANES * firstWidth);
      IntVector firstLeast = zero.add((int) scans[at + FIRST_FILTER + LEAST] ^ SIGN);
      IntVector firstMore = zero.add((int) scans[at + FIRST_FILTER + MORE] ^ SIGN);
      long secondColumn = scans[at + SECOND_FILTER + COLUMN];
      int secondWidth = Packed.widthOf(secondColumn);
      long seconds = Packed.address(secondColumn, from & -ALIGNED_ROWS);
      ByteVector secondPicks =
          ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * secondWidth);
      IntVector secondShifts = IntVector.fromArray(INTS, SHIFTS, LANES * secondWidth);
      IntVector secondMask = IntVector.fromArray(INTS, MASKS, LANES * secondWidth);
      IntVector secondLeast = zero.add((int) scans[at + SECOND_FILTER + LEAST] ^ SIGN);
      IntVector secondMore = zero.add((int) scans[at + SECOND_FILTER + MORE] ^ SIGN);
      IntVector last = zero.add((until - from - 1) ^ SIGN);
      IntVector ranks = IntVector.fromArray(INTS, INT_LANES, 0).sub(from & (ALIGNED_ROWS - 1));
      for (long row = from & -ALIGNED_ROWS; row < until && from < until; row += LANES) {
        IntVector number =
            picks
                .selectFrom(ByteVector.fromMemorySegment(BYTES, ALL, numbers, ORDER))
                .reinterpretAsInts()
                .lanewise(LSHR, shifts)
                .and(mask);
        IntVector tag =
            tagPicks
                .selectFrom(ByteVector.fromMemorySegment(BYTES, ALL, tags, ORDER))
                .reinterpretAsInts()
                .lanewise(LSHR, tagShifts)
                .and(tagMask);
        IntVector word = tag.lanewise(LSHR, 5);
        IntVector high = tag.lanewise(LSHR, TagSet.LOW_BITS);
        IntVector verdicts =
            word.selectFrom(firstTags)
                .blend(word.selectFrom(laterTags), none.lt(word.and(TagSet.LOW_INTS / 2)))
                .lanewise(LSHR, tag)
                .and(high.lanewise(LSHR, 5).selectFrom(highTags).lanewise(LSHR, high))
                .and(1);
        IntVector first =
            firstPicks
                .selectFrom(ByteVector.fromMemorySegment(BYTES, ALL, firsts, ORDER))
                .reinterpretAsInts()
                .lanewise(LSHR, firstShifts)
                .and(firstMask);
        verdicts = verdicts.blend(none, firstMore.lt(first.sub(firstLeast)));
        IntVector second =
            secondPicks
                .selectFrom(ByteVector.fromMemorySegment(BYTES, ALL, seconds, ORDER))
                .reinterpretAsInts()
                .lanewise(LSHR, secondShifts)
                .and(secondMask);
        verdicts = verdicts.blend(none, secondMore.lt(second.sub(secondLeast)));
        verdicts = verdicts.blend(none, last.lt(ranks).or(more.lt(number.sub(least))));
        IntVector taken = number.and(zero.sub(verdicts));
        sums = sums.add(taken);
        highs = highs.add(taken.lanewise(LSHR, Short.SIZE));
        mins = mins.min(most.blend(number, none.lt(verdicts)));
        maxes = maxes.max(taken);
        counts = counts.add(verdicts);
        ranks = ranks.add(LANES);
        firsts += (long) STRIDE * firstWidth;
        seconds += (long) STRIDE * secondWidth;
        tags += (long) STRIDE * tagWidth;
        numbers += (long) STRIDE * width;
      }
    }
    long sum = join(sums.reduceLanes(ADD), highs.reduceLanes(ADD));
    ScalarPackedKernels.put(
        totals,
        counts.reduceLanes(ADD),
        sum,
        0,
        mins.reduceLanes(VectorOperators.MIN),
        maxes.reduceLanes(VectorOperators.MAX));
  }

  /** The sum of few numbers, from their sum in 32 bits and that of their high 16 bits. */
  private static long join(int wrappedSum, int highs) {
    long high = (long) highs << Short.SIZE;
    return high + ((wrappedSum - high) & 0xFFFF_FFFFL);
  }

  @Override
  public long sum(long column, int from, int until) {
    int width = Packed.widthOf(column);
    if (width > WIDEST) {
      return SCALAR.sum(column, from, until);
    }
    IntVector none = IntVector.zero(INTS);
    IntVector sums = none;
    IntVector highs = none;
    ByteVector picks = ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * width);
    IntVector shifts = IntVector.fromArray(INTS, SHIFTS, LANES * width);
    IntVector mask = IntVector.broadcast(INTS, (int) Packed.mask(width));
    IntVector length = IntVector.broadcast(INTS, (until - from) ^ SIGN);
    IntVector ranks = IntVector.fromArray(INTS, INT_LANES, 0).sub(from & (ALIGNED_ROWS - 1));
    long at = Packed.address(column, from & -ALIGNED_ROWS);
    for (long row = from & -ALIGNED_ROWS; row < until; row += LANES, at += (long) STRIDE * width) {
      ByteVector raw =
          width > Short.SIZE
              ? ByteVector.fromMemorySegment(BYTES, ALL, at, ORDER)
              : (ByteVector)
                  ByteVector.fromMemorySegment(HALF, ALL, at, ORDER).reinterpretShape(BYTES, 0);
      IntVector taken =
          none.blend(
              picks.selectFrom(raw).reinterpretAsInts().lanewise(LSHR, shifts).and(mask),
              ranks.lt(length));
      sums = sums.add(taken);
      highs = highs.add(taken.lanewise(LSHR, Short.SIZE));
      ranks = ranks.add(LANES);
    }
    return join(sums.reduceLanes(ADD), width > Short.SIZE ? highs.reduceLanes(ADD) : 0);
  }

  @Override
  public long sumMarked(long column, int rows, long[] marks, int firstWord) {
    int width = Packed.widthOf(column);
    if (width > WIDEST) {
      return SCALAR.sumMarked(column, rows, marks, firstWord);
    }
    IntVector none = IntVector.zero(INTS);
    IntVector sums = none;
    IntVector highs = none;
    ByteVector picks = ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * width);
    IntVector shifts = IntVector.fromArray(INTS, SHIFTS, LANES * width);
    IntVector mask = IntVector.broadcast(INTS, (int) Packed.mask(width));
    long at = Packed.address(column, 0);
    for (long row = 0; row < rows; row += LANES, at += (long) STRIDE * width) {
      VectorMask<Integer> in =
          VectorMask.fromLong(INTS, marks[firstWord + ((int) row >>> 6)] >>> row);
      ByteVector raw =
          width > Short.SIZE
              ? ByteVector.fromMemorySegment(BYTES, ALL, at, ORDER)
              : (ByteVector)
                  ByteVector.fromMemorySegment(HALF, ALL, at, ORDER).reinterpretShape(BYTES, 0);
      IntVector taken =
          none.blend(
              picks.selectFrom(raw).reinterpretAsInts().lanewise(LSHR, shifts).and(mask), in);
      sums = sums.add(taken);
      highs = highs.add(taken.lanewise(LSHR, Short.SIZE));
    }
    return join(sums.reduceLanes(ADD), width > Short.SIZE ? highs.reduceLanes(ADD) : 0);
  }

  @Override
  public void addMarked(long column, int from, int until, long[] marks, long[] totals) {
    int width = Packed.widthOf(column);
    if (width > WIDEST) {
      SCALAR.addMarked(column, from, until, marks, totals);
      return;
    }
    IntVector none = IntVector.zero(INTS);
    IntVector most = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector sums = none;
    IntVector highs = none;
    IntVector mins = most;
    IntVector maxes = none;
    ByteVector picks = ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * width);
    IntVector shifts = IntVector.fromArray(INTS, SHIFTS, LANES * width);
    IntVector mask = IntVector.broadcast(INTS, (int) Packed.mask(width));
    int count = 0;
    long at = Packed.address(column, from);
    for (long row = from; row < until; row += LANES, at += (long) STRIDE * width) {
      VectorMask<Integer> in = VectorMask.fromLong(INTS, marks[(int) row >>> 6] >>> row);
      ByteVector raw =
          width > Short.SIZE
              ? ByteVector.fromMemorySegment(BYTES, ALL, at, ORDER)
              : (ByteVector)
                  ByteVector.fromMemorySegment(HALF, ALL, at, ORDER).reinterpretShape(BYTES, 0);
      IntVector number = picks.selectFrom(raw).reinterpretAsInts().lanewise(LSHR, shifts).and(mask);
      IntVector taken = none.blend(number, in);
      sums = sums.add(taken);
      highs = highs.add(taken.lanewise(LSHR, Short.SIZE));
      mins = mins.min(most.blend(number, in));
      maxes = maxes.max(taken);
      count += in.trueCount();
    }
    long sum = join(sums.reduceLanes(ADD), highs.reduceLanes(ADD));
    ScalarPackedKernels.put(
        totals,
        count,
        sum,
        0,
        mins.reduceLanes(VectorOperators.MIN),
        maxes.reduceLanes(VectorOperators.MAX));
  }

  @Override
  public void markBelow(long column, int rows, long limit, long[] marks) {
    int width = Packed.widthOf(column);
    if (width > WIDEST) {
      SCALAR.markBelow(column, rows, limit, marks);
      return;
    }
    ByteVector picks = ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * width);
    IntVector shifts = IntVector.fromArray(INTS, SHIFTS, LANES * width);
    IntVector mask = IntVector.broadcast(INTS, (int) Packed.mask(width));
    IntVector limits = IntVector.broadcast(INTS, (int) limit);
    long at = Packed.address(column, 0);
    long last = Packed.address(column, (rows - 1) & -LANES);
    for (long row = 0; row < rows; row += Long.SIZE) {
      long word = 0;
      for (int lane = 0; lane < Long.SIZE; lane += LANES, at += (long) STRIDE * width) {
        ByteVector raw = ByteVector.fromMemorySegment(BYTES, ALL, Math.min(at, last), ORDER);
        IntVector number =
            picks.selectFrom(raw).reinterpretAsInts().lanewise(LSHR, shifts).and(mask);
        word |= number.compare(VectorOperators.ULT, limits).toLong() << lane;
      }
      marks[(int) row >>> 6] = word;
    }
    if (rows > 0) {
      marks[(rows - 1) >>> 6] &= -1L >>> -rows;
    }
  }

  @Override
  public void unpack(long column, int rows, int origin, int[] into) {
    int width = Packed.widthOf(column);
    if (width > WIDEST) {
      SCALAR.unpack(column, rows, origin, into);
      return;
    }
    ByteVector picks = ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * width);
    IntVector shifts = IntVector.fromArray(INTS, SHIFTS, LANES * width);
    IntVector mask = IntVector.broadcast(INTS, (int) Packed.mask(width));
    long at = Packed.address(column, 0);
    for (int row = 0; row < rows; row += LANES, at += (long) STRIDE * width) {
      IntVector number =
          picks
              .selectFrom(ByteVector.fromMemorySegment(BYTES, ALL, at, ORDER))
              .reinterpretAsInts()
              .lanewise(LSHR, shifts)
              .and(mask);
      number.add(origin).intoArray(into, row);
    }
  }

  /** Each lane takes two rows as one number, and then moves them apart. */
  @Override
  public void unpack(long column, int rows, short[] into) {
    int width = Packed.widthOf(column);
    if (width > Math.min(WIDEST, SHORT_WIDTH)) {
      SCALAR.unpack(column, rows, into);
      return;
    }
    ByteVector picks = ByteVector.fromArray(BYTES, PICKS, Integer.BYTES * LANES * 2 * width);
    IntVector shifts = IntVector.fromArray(INTS, SHIFTS, LANES * 2 * width);
    IntVector low = IntVector.broadcast(INTS, (int) Packed.mask(width));
    IntVector high = low.lanewise(LSHL, Short.SIZE);
    IntVector gap = IntVector.broadcast(INTS, Short.SIZE - width);
    long at = Packed.address(column, 0);
    for (int row = 0; row < rows; row += 2 * LANES, at += 2L * STRIDE * width) {
      ByteVector raw = ByteVector.fromMemorySegment(BYTES, ALL, at, ORDER);
      IntVector pairs = picks.selectFrom(raw).reinterpretAsInts().lanewise(LSHR, shifts);
      pairs
          .lanewise(LSHL, gap)
          .and(high)
          .or(pairs.and(low))
          .reinterpretAsShorts()
          .intoArray(into, row);
    }
  }

  /**
   * Sums stay in shorts for as long as those cannot overflow. The last steps take two neighbours to
   * a lane, since shorts are slow to reduce.
   */
  @Override
  public void addMarked(
      short[] numbers, int width, int firstWord, int endWord, long[] marks, long[] totals) {
    IntVector sums = IntVector.zero(INTS);
    ShortVector mins = ShortVector.broadcast(SHORTS, Short.MAX_VALUE);
    ShortVector maxes = ShortVector.zero(SHORTS);
    int count = 0;
    for (int row = Long.SIZE * firstWord, rows = Long.SIZE * endWord; row < rows; ) {
      ShortVector few = ShortVector.zero(SHORTS);
      int end = Math.min(rows, row + ((2 * LANES) << (Short.SIZE - width)));
      for (; row < end; row += 2 * LANES) {
        VectorMask<Short> in = VectorMask.fromLong(SHORTS, marks[row >>> 6] >>> row);
        ShortVector some = ShortVector.fromArray(SHORTS, numbers, row);
        few = few.add(some, in);
        mins = mins.lanewise(VectorOperators.MIN, some, in);
        maxes = maxes.lanewise(VectorOperators.MAX, some, in);
      }
      IntVector pairs = few.reinterpretAsInts();
      sums = sums.add(pairs.lanewise(LSHR, Short.SIZE)).add(pairs.and(0xFFFF));
    }
    for (int word = firstWord; word < endWord; word++) {
      count += Long.bitCount(marks[word]);
    }
    IntVector least = mins.reinterpretAsInts();
    IntVector most = maxes.reinterpretAsInts();
    int min = least.min(least.lanewise(LSHL, Short.SIZE)).reduceLanes(VectorOperators.MIN);
    int max = most.max(most.lanewise(LSHL, Short.SIZE)).reduceLanes(VectorOperators.MAX);
    ScalarPackedKernels.put(
        totals, count, sums.reduceLanes(ADD), 0, min >> Short.SIZE, max >> Short.SIZE);
  }

  @Override
  public void keepTagged(short[] tags, int rows, TagSet passing, long[] marks) {
    short[] ranges = passing.ranges;
    if (ranges.length == 0) {
      SCALAR.keepTagged(tags, rows, passing, marks);
      return;
    }
    ShortVector zero = ShortVector.fromArray(SHORTS, NO_SHORTS, 0);
    ShortVector firstLow = zero.add(ranges[0]);
    ShortVector firstLows = zero.add(ranges[1]);
    ShortVector secondLow = zero.add(ranges[2]);
    ShortVector secondLows = zero.add(ranges[3]);
    ShortVector firstHigh = zero.add(ranges[4]);
    ShortVector firstHighs = zero.add(ranges[5]);
    ShortVector secondHigh = zero.add(ranges[6]);
    ShortVector secondHighs = zero.add(ranges[7]);
    for (int first = 0; first < rows; first += Long.SIZE) {
      long failing = 0;
      for (int lane = 0; lane < Long.SIZE; lane += 2 * LANES) {
        ShortVector tag = ShortVector.fromArray(SHORTS, tags, first + lane);
        ShortVector part = tag.and((short) TagSet.LOW_MASK);
        ShortVector rest = tag.lanewise(LSHR, TagSet.LOW_BITS);
        failing |=
            part.sub(firstLow)
                    .lt(firstLows)
                    .or(part.sub(secondLow).lt(secondLows))
                    .or(rest.sub(firstHigh).lt(firstHighs))
                    .or(rest.sub(secondHigh).lt(secondHighs))
                    .toLong()
                << lane;
      }
      marks[first >>> 6] &= ~failing;
    }
  }

  @Override
  public long reaching(int[] ends, int at, int ranges, int mostLow, int leastHigh) {
    long found = 0;
    for (int i = 0; i < ranges; i += LANES) {
      IntVector lows = IntVector.fromArray(INTS, ends, at + i);
      IntVector highs = IntVector.fromArray(INTS, ends, at + ranges + i);
      found |= lows.compare(LE, mostLow).and(highs.compare(GE, leastHigh)).toLong() << i;
    }
    return found;
  }

  @Override
  public long within(int[] ends, int at, int ranges, int least, int most) {
    long found = 0;
    for (int i = 0; i < ranges; i += LANES) {
      IntVector lows = IntVector.fromArray(INTS, ends, at + i);
      IntVector highs = IntVector.fromArray(INTS, ends, at + ranges + i);
      found |= lows.compare(GE, least).and(highs.compare(LE, most)).toLong() << i;
    }
    return found;
  }

  /** In place of a column that needs no test, one that is at hand is compared with no limits. */
  @Override
  public void scanParts(
      int[] lons,
      int[] lats,
      long[] times,
      long[] values,
      int[] parts,
      int firstPart,
      int endPart,
      long[] limits,
      long[] totals) {
    LongVector sums = LongVector.zero(LONGS);
    LongVector highs = sums;
    LongVector mins = LongVector.broadcast(LONGS, Long.MAX_VALUE);
    LongVector maxes = LongVector.broadcast(LONGS, Long.MIN_VALUE);
    LongVector lanes = LongVector.fromArray(LONGS, Species.LONG_LANES, 0);
    long count = 0;
    for (int at = PART_WORDS * firstPart; at < PART_WORDS * endPart; at += PART_WORDS) {
      int until = parts[at + PART_UNTIL];
      boolean byLon = (parts[at + PART_TESTS] & TESTS_LON) != 0;
      boolean byLat = (parts[at + PART_TESTS] & TESTS_LAT) != 0;
      boolean byTime = (parts[at + PART_TESTS] & TESTS_TIME) != 0;
      int[] firsts = byLon ? lons : lats;
      int[] seconds = byLat ? lats : firsts;
      long[] thirds = byTime ? times : values;
      long west = byLon ? limits[0] : Long.MIN_VALUE;
      long east = byLon ? limits[1] : Long.MAX_VALUE;
      long south = byLat ? limits[2] : Long.MIN_VALUE;
      long north = byLat ? limits[3] : Long.MAX_VALUE;
      long earliest = byTime ? limits[4] : Long.MIN_VALUE;
      long latest = byTime ? limits[5] : Long.MAX_VALUE;
      for (int row = parts[at + PART_FROM]; row < until; row += LONGS.length()) {
        var first =
            (LongVector) IntVector.fromArray(HALF_INTS, firsts, row).convertShape(I2L, LONGS, 0);
        var second =
            (LongVector) IntVector.fromArray(HALF_INTS, seconds, row).convertShape(I2L, LONGS, 0);
        LongVector third = LongVector.fromArray(LONGS, thirds, row);
        LongVector value = LongVector.fromArray(LONGS, values, row);
        VectorMask<Long> in =
            lanes
                .lt(until - row)
                .and(first.compare(GE, west))
                .and(first.compare(LE, east))
                .and(second.compare(GE, south))
                .and(second.compare(LE, north))
                .and(third.compare(GE, earliest))
                .and(third.compare(LE, latest));
        sums = sums.add(value, in);
        highs = highs.add(value.lanewise(ASHR, 32), in);
        mins = mins.lanewise(VectorOperators.MIN, value, in);
        maxes = maxes.lanewise(VectorOperators.MAX, value, in);
        count += in.trueCount();
      }
    }
    // AVX2 cannot reduce longs to an extreme, and the stand-in for that allocates.
    for (long step = 1; step < LONGS.length(); step *= 2) {
      LongVector others = lanes.lanewise(VectorOperators.XOR, step);
      mins = mins.min(others.selectFrom(mins));
      maxes = maxes.max(others.selectFrom(maxes));
    }
    ScalarPackedKernels.put(
        totals, count, sums.reduceLanes(ADD), highs.reduceLanes(ADD), mins.lane(0), maxes.lane(0));
  }
}
