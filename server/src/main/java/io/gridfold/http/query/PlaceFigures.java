package io.gridfold.http.query;

import io.gridfold.reading.Totals;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/**
 * What an answer has for one place.
 *
 * @param totals with a bucket for each window
 * @param extraNames those of the {@link Extras}
 * @param extras each window's in turn, as a number's text or as nothing for null
 */
record PlaceFigures(Totals totals, List<String> extraNames, List<String> extras) {
  List<String> extrasOf(int window) {
    return extras.subList(window * extraNames.size(), (window + 1) * extraNames.size());
  }

  void write(JsonGenerator out, int window) {
    Figures.write(out, totals, window);
    for (int figure = 0; figure < extraNames.size(); figure++) {
      String text = extrasOf(window).get(figure);
      out.writeName(extraNames.get(figure));
      var _ = text.isEmpty() ? out.writeNull() : out.writeNumber(text);
    }
  }
}
