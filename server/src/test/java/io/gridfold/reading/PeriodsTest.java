package io.gridfold.reading;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeriodsTest {
  @Test
  void theyAgreeWithSetsOfBits() {
    for (int some = 0; some < 64; some++) {
      assertEquals(of(some), Periods.parse(of(some).text()));
      for (int other = 0; other < 64; other++) {
        assertEquals(of(some | other), of(some).plus(of(other)));
        assertEquals(of(some & ~other), of(some).minus(of(other)));
        assertEquals(of(some & other), of(some).within(of(other)));
      }
    }
  }

  @Test
  void joiningSparesThePresent() {
    assertEquals("1-2,4-11,90-91", Periods.parse("1-2,4-5,10-11,90-91").joinedTo(3, 3).text());
  }

  @Test
  void otherTextIsRefused() {
    for (String text : List.of("1", "2-1", "-1-2", "1-2,", "a-b", "1-2-3")) {
      assertThrows(IllegalArgumentException.class, () -> Periods.parse(text), text);
    }
  }

  private static Periods of(int bits) {
    return new Periods(
        IntStream.range(0, 6)
            .filter(bit -> (bits >> bit & 1) == 1)
            .mapToObj(bit -> new Periods.Period(bit, bit + 1L))
            .toList());
  }
}
