package io.gridfold.http.query;

import io.gridfold.input.export.CsvExport;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.util.ByteArrayBuilder;

/** Prints an aggregate as CSV, with an empty cell where JSON has null. Any thread may call. */
final class CsvReply {
  private CsvReply() {}

  /** Without features there is one place, whose region is empty. */
  static byte[] print(
      @Nullable Features features,
      Windows windows,
      List<String> extraNames,
      IntFunction<PlaceFigures> ofPlace) {
    List<String> labels = IntStream.range(0, windows.count()).mapToObj(windows::csvLabel).toList();
    // It grows in segments, so a long reply is never held more than twice.
    var text = new ByteArrayBuilder();
    addLine(
        text, "region," + (windows.fold() == null ? "from,to" : "slot"), Figures.NAMES, extraNames);
    for (int place = 0; place < (features == null ? 1 : features.all.size()); place++) {
      String region = features == null ? "" : region(features.all.get(place));
      PlaceFigures figures = ofPlace.apply(place);
      for (int window = 0; window < labels.size(); window++) {
        addLine(
            text,
            region + "," + labels.get(window),
            Figures.cells(figures.totals(), window),
            figures.extrasOf(window));
      }
    }
    return text.toByteArray();
  }

  static void addLine(
      ByteArrayBuilder text, String start, List<String> totals, List<String> extras) {
    var line = new StringBuilder(start);
    totals.forEach(cell -> line.append(',').append(cell));
    extras.forEach(cell -> line.append(',').append(cell));
    text.write(line.append('\n').toString().getBytes(StandardCharsets.UTF_8));
  }

  private static String region(Features.Feature feature) {
    return feature.idIsText() ? CsvExport.cell(feature.id()) : feature.id();
  }
}
