import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Random;
import java.util.zip.CRC32C;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** What it costs to copy a block out of a mapping and check it, in three ways. */
public final class CheckBench {
  static final VectorSpecies<Long> WORDS = LongVector.SPECIES_PREFERRED;
  static final long[] WEIGHTS = new Random(1).longs(512).map(weight -> weight | 1).toArray();
  static final long[] BLOCK = new long[512];
  static final byte[] BYTES = new byte[4096];
  static final CRC32C CRC = new CRC32C();
  static long sink;

  static long read(String how, MemorySegment file, long at, int words) {
    if (how == "crc32c") {
      MemorySegment.copy(file, ValueLayout.JAVA_BYTE, at, BYTES, 0, 8 * words);
      CRC.reset();
      CRC.update(BYTES, 0, 8 * words);
      return CRC.getValue();
    }
    MemorySegment.copy(file, ValueLayout.JAVA_LONG, at, BLOCK, 0, words);
    return how == "vector" ? vector(words) : how == "scalar" ? scalar(words) : BLOCK[1];
  }

  static long vector(int words) {
    LongVector sums = LongVector.zero(WORDS);
    for (int at = 0; at < words; at += WORDS.length()) {
      LongVector some = LongVector.fromArray(WORDS, BLOCK, at);
      some = some.lanewise(VectorOperators.XOR, some.lanewise(VectorOperators.LSHR, 32));
      sums = sums.add(some.mul(LongVector.fromArray(WORDS, WEIGHTS, at)));
    }
    return sums.reduceLanes(VectorOperators.ADD);
  }

  static long scalar(int words) {
    long sum = 0;
    for (int at = 0; at < words; at++) {
      sum += (BLOCK[at] ^ (BLOCK[at] >>> 32)) * WEIGHTS[at];
    }
    return sum;
  }

  public static void main(String[] args) {
    MemorySegment file = Arena.global().allocate(1 << 30, 64).fill((byte) 7);
    String how = args[0].intern();
    for (int round = 0; round < 2; round++) {
      for (long span : new long[] {1 << 14, 1 << 29}) {
        for (int words : new int[] {14, 120}) {
          long start = System.nanoTime();
          for (long i = 0; i < 3_000_000; i++) {
            sink += read(how, file, (i * 0x9E3779B97F4A7C15L >>> 20) & (span - 8), words);
          }
          if (round == 1) {
            System.out.printf("%s, %d words, %s: %.0f ns%n", how, words, span > 1 << 20 ? "cold" : "hot", (System.nanoTime() - start) / 3e6);
          }
        }
      }
    }
  }
}
