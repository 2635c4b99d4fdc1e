package io.gridfold.kernel;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackedTest {
  @Test
  void aNumberIsFoundAtItsFirstRowInARangeAtEveryWidth() {
    var random = new Random(1);
    for (int bits = 0; bits <= Integer.SIZE; bits++) {
      int width = Packed.width(bits);
      long[] numbers = random.longs(80, 0, 1L << width).toArray();
      numbers[random.nextInt(numbers.length)] = Packed.mask(width);
      numbers[random.nextInt(numbers.length)] = 0;
      try (var arena = Arena.ofConfined()) {
        long column =
            Packed.column(arena.allocate(Packed.bytes(numbers.length, width)).address(), width);
        Packed.append(column, 0, numbers, 0, numbers.length, 0);
        for (int turn = 0; turn < 2_000; turn++) {
          int from = random.nextInt(numbers.length);
          int until = random.nextInt(from, numbers.length + 1);
          long sought = numbers[random.nextInt(numbers.length)] + random.nextInt(-1, 2);
          assertEquals(
              from
                  + Arrays.stream(numbers, from, until)
                      .takeWhile(number -> number != sought)
                      .count(),
              Packed.find(column, from, until, sought),
              () -> "%d in rows %d to %d of width %d".formatted(sought, from, until, width));
        }
      }
    }
  }
}
