package io.gridfold.input.text;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class DecimalsTest {
  private static final BigDecimal LIMIT = BigDecimal.valueOf(Decimals.LIMIT);

  @Property(tries = 40_000)
  void agreesWithBigDecimal(
      @ForAll("numbers") String text,
      @ForAll @IntRange(min = -6, max = 7) int scale,
      @ForAll boolean floor) {
    assertEquals(
        expected(text, scale, floor),
        Decimals.scan(text.toCharArray(), 0, text.length(), '.', scale, floor));
  }

  @Property(tries = 5_000)
  void formatsAsBigDecimalDoes(@ForAll long scaled, @ForAll @IntRange(max = 70) int shift) {
    BigInteger wide = BigInteger.valueOf(scaled).shiftLeft(shift);
    assertEquals(
        new BigDecimal(wide, 6).stripTrailingZeros().toPlainString(), Decimals.value(wide));
  }

  @Example
  void roundsTheDigitsWithTiesToEven() {
    assertEquals(0, Decimals.parse("0.0000005", 6));
    assertEquals(2, Decimals.parse("0.0000015", 6));
    assertEquals(-2, Decimals.parse("-2.5e-6", 6));
    assertEquals(3, Decimals.parse("0.00000250000000000000000000000001", 6));
    assertEquals(999_999_999_999_999_998L, Decimals.parse("999999999999.9999985", 6));
    assertEquals(0, Decimals.parse("1e-99999999999999999999", 6));
    assertThrows(BadInputException.class, () -> Decimals.parse("999999999999.9999995", 6));
    assertThrows(BadInputException.class, () -> Decimals.parse("1e99999999999999999999", 6));
  }

  /** Few distinct digits make ties, carries and long runs of zeros common. */
  @Provide
  Arbitrary<String> numbers() {
    Arbitrary<String> digits =
        Arbitraries.of("0123456789", "05", "59", "0", "9")
            .flatMap(set -> Arbitraries.strings().withChars(set).ofMaxLength(13));
    Arbitrary<String> exponent =
        Arbitraries.integers().between(-30, 30).map(n -> n % 2 == 0 ? "" : "e" + n / 2);
    Arbitrary<String> wellFormed =
        Combinators.combine(Arbitraries.of("", "-", "+"), digits, digits, digits, exponent)
            .as((sign, whole, fraction, more, e) -> sign + whole + "." + fraction + more + e);
    return Arbitraries.oneOf(
        wellFormed,
        wellFormed.map(text -> text.replace(".", "")),
        Arbitraries.strings().withChars("015.eE+- x").ofMaxLength(5));
  }

  private static long expected(String text, int scale, boolean floor) {
    try {
      return new BigDecimal(text)
          .scaleByPowerOfTen(scale)
          .setScale(0, floor ? RoundingMode.FLOOR : RoundingMode.HALF_EVEN)
          .min(LIMIT)
          .max(LIMIT.negate())
          .longValueExact();
    } catch (NumberFormatException e) {
      return Decimals.NOT_A_NUMBER;
    }
  }
}
