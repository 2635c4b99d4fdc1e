package io.gridfold.http;

import io.gridfold.input.CsvExport;
import io.gridfold.input.Decimals;
import io.gridfold.input.Times;
import io.gridfold.reading.Box;
import io.gridfold.reading.Totals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.util.ByteArrayBuilder;

/** Prints an aggregate as CSV, with an empty cell where JSON has null. Any thread may call. */
final class CsvReply {
  private CsvReply() {}

  /** Without features there is one place, whose region is empty. */
  static byte[] print(
      @Nullable Features features, List<TimeRange> windows, IntFunction<Totals> totalsOfPlace) {
    List<String> bounds = windows.stream().map(CsvReply::bounds).toList();
    // It grows in segments, so a long reply is never held more than twice.
    var text = new ByteArrayBuilder();
    text.write("region,from,to,count,sum,avg,min,max\n".getBytes(StandardCharsets.UTF_8));
    for (int place = 0; place < (features == null ? 1 : features.all.size()); place++) {
      String region = features == null ? "" : region(features.all.get(place));
      Totals totals = totalsOfPlace.apply(place);
      for (int window = 0; window < windows.size(); window++) {
        var line = new StringBuilder(region).append(bounds.get(window));
        appendFigures(line, totals, window);
        text.write(line.toString().getBytes(StandardCharsets.UTF_8));
      }
    }
    return text.toByteArray();
  }

  private static String region(Features.Feature feature) {
    return feature.idIsText() ? CsvExport.cell(feature.id()) : feature.id();
  }

  private static String bounds(TimeRange window) {
    String to = window.toMillis() == Box.FOREVER ? "" : Times.format(window.toMillis());
    return "," + Times.format(window.fromMillis()) + "," + to + ",";
  }

  private static void appendFigures(StringBuilder text, Totals totals, int window) {
    long count = totals.count(window);
    if (count == 0) {
      text.append("0,0,,,\n");
      return;
    }
    BigInteger sumE6 = totals.sumE6(window);
    text.append(count).append(',');
    text.append(Decimals.value(sumE6)).append(',');
    text.append(BigDecimal.valueOf(Figures.average(sumE6, count)).toPlainString()).append(',');
    text.append(Decimals.value(totals.minE6(window))).append(',');
    text.append(Decimals.value(totals.maxE6(window))).append('\n');
  }
}
