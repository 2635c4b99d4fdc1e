package io.gridfold.http.query;

import io.gridfold.api.Service;
import io.gridfold.http.text.TimeRange;
import io.gridfold.input.text.Decimals;
import io.gridfold.input.text.Times;
import io.gridfold.reading.Box;
import io.gridfold.reading.Totals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.core.JsonGenerator;

/** Prints the figures of an answer. Any thread may call. */
final class Figures {

  static final List<String> NAMES = List.of("count", "sum", "avg", "min", "max");

  private static final long UNITS_IN_ONE = 1_000_000;
  private static final long EXACT_IN_A_DOUBLE = 1L << 53;

  /** Enough digits to tell any quotient from the midpoint of two doubles, or to equal it. */
  private static final MathContext QUOTIENT = new MathContext(100);

  private Figures() {}

  /** Adds up an answer's parts, which have the same buckets. */
  static Totals addParts(Service.Answer answer) {
    if (answer.totals().size() == 1) {
      return answer.totals().getFirst();
    }
    var whole = new Totals(answer.totals().getFirst().buckets());
    answer.totals().forEach(part -> whole.addPacked(part.pack()));
    return whole;
  }

  /** The count of all the buckets together. */
  static long count(Totals totals) {
    return IntStream.range(0, totals.buckets()).mapToLong(totals::count).sum();
  }

  /** Writes count, sum, avg, min and max. */
  static void write(JsonGenerator out, Totals totals, int bucket) {
    long count = totals.count(bucket);
    out.writeNumberProperty("count", count);
    if (count == 0) {
      out.writeNumberProperty("sum", 0);
      out.writeNullProperty("avg").writeNullProperty("min").writeNullProperty("max");
      return;
    }
    BigInteger sumE6 = totals.sumE6(bucket);
    out.writeName("sum").writeNumber(Decimals.value(sumE6));
    out.writeNumberProperty("avg", average(sumE6, count));
    out.writeName("min").writeNumber(Decimals.value(totals.minE6(bucket)));
    out.writeName("max").writeNumber(Decimals.value(totals.maxE6(bucket)));
  }

  /** The same as text, which for null is nothing. */
  static List<String> cells(Totals totals, int bucket) {
    long count = totals.count(bucket);
    if (count == 0) {
      return List.of("0", "0", "", "", "");
    }
    BigInteger sumE6 = totals.sumE6(bucket);
    return List.of(
        Long.toString(count),
        Decimals.value(sumE6),
        averageText(sumE6, count),
        Decimals.value(totals.minE6(bucket)),
        Decimals.value(totals.maxE6(bucket)));
  }

  static String averageText(BigInteger sumE6, long count) {
    return BigDecimal.valueOf(average(sumE6, count)).toPlainString();
  }

  /** The double nearest to the exact average. */
  static double average(BigInteger sumE6, long count) {
    if (sumE6.bitLength() <= 53 && count <= EXACT_IN_A_DOUBLE / UNITS_IN_ONE) {
      return sumE6.doubleValue() / (double) (count * UNITS_IN_ONE);
    }
    return new BigDecimal(sumE6, Decimals.VALUE_SCALE)
        .divide(BigDecimal.valueOf(count), QUOTIENT)
        .doubleValue();
  }

  /** Writes the bounds that were used. */
  static void write(JsonGenerator out, TimeRange range) {
    out.writeStringProperty("from", Times.format(range.fromMillis()));
    out.writeStringProperty(
        "to", range.toMillis() == Box.FOREVER ? null : Times.format(range.toMillis()));
  }

  /** Writes the work that the answer took. */
  static void writeStats(JsonGenerator out, Service.Answer answer) {
    var whole = new Totals(0);
    for (Totals part : answer.totals()) {
      whole.addWork(part.cellsSummarized(), part.rowsScanned(), part.rowsBuffered());
    }
    out.writeObjectPropertyStart("stats");
    out.writeNumberProperty("cells_summarized", whole.cellsSummarized());
    out.writeNumberProperty("rows_scanned", whole.rowsScanned());
    out.writeNumberProperty("rows_buffered", whole.rowsBuffered());
    out.writeNumberProperty("nodes", answer.nodes());
    out.writeEndObject();
  }
}
