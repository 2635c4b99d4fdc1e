package io.gridfold.http.query;

import java.nio.charset.StandardCharsets;
import java.util.List;

/** Prints one window as gauges, and leaves out those that are null. Any thread may call. */
final class PrometheusReply {
  private final StringBuilder text = new StringBuilder();
  private final String dataset;
  private String lastGauge = "";

  private PrometheusReply(String dataset) {
    this.dataset = dataset;
  }

  /** A dataset's name needs no escapes. */
  static byte[] print(String dataset, PlaceFigures figures) {
    var reply = new PrometheusReply(dataset);
    List<String> totals = Figures.cells(figures.totals(), 0);
    for (int figure = 0; figure < totals.size(); figure++) {
      reply.add(Figures.NAMES.get(figure), "", totals.get(figure));
    }
    for (int figure = 0; figure < figures.extraNames().size(); figure++) {
      String name = figures.extraNames().get(figure);
      if (name.startsWith("p")) {
        reply.add(
            "percentile", ",p=\"" + name.substring(1) + "\"", figures.extrasOf(0).get(figure));
      } else {
        reply.add(name, "", figures.extrasOf(0).get(figure));
      }
    }
    return reply.text.toString().getBytes(StandardCharsets.UTF_8);
  }

  private void add(String figure, String labels, String value) {
    if (value.isEmpty()) {
      return;
    }
    String gauge = "gridfold_window_" + figure;
    if (!gauge.equals(lastGauge)) {
      text.append(
          "# HELP " + gauge + " The window's " + figure + ".\n# TYPE " + gauge + " gauge\n");
      lastGauge = gauge;
    }
    text.append(gauge + "{dataset=\"" + dataset + "\"" + labels + "} " + value + "\n");
  }
}
