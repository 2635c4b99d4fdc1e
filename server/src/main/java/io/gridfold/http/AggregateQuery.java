package io.gridfold.http;

import io.gridfold.api.Service;
import io.gridfold.reading.Totals;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An {@code aggregate} request, or one tick of a watch. Immutable. */
final class AggregateQuery {
  static final List<String> PARAMETERS = List.of("bbox", "from", "to", "window", "step", "tz");

  private static final int TEXT_BYTES_A_WINDOW = 200;
  private static final int HEAP_BYTES_A_WINDOW = 1000;

  private final String dataset;
  private final Area area;
  private final Windows windows;
  private final long[] edges;

  AggregateQuery(String dataset, Area area, Windows windows) {
    this.dataset = dataset;
    this.area = area;
    this.windows = windows;
    edges = windows.edges();
  }

  static AggregateQuery parse(Parameters parameters, long nowMillis) {
    return new AggregateQuery(
        parameters.dataset(),
        Area.parse(parameters.get("bbox")),
        Windows.parse(parameters, nowMillis));
  }

  void serve(Exchange exchange, Service service) {
    long count = windows.ranges().size();
    if (count * TEXT_BYTES_A_WINDOW > Shared.INLINE_BYTES) {
      // Small queries take no lease, so they go on while writes have filled the budget.
      exchange.lease.resize(count * HEAP_BYTES_A_WINDOW);
    }
    exchange.await(
        ask(service),
        answer ->
            Printed.reply(exchange, Json.TYPE, count * TEXT_BYTES_A_WINDOW, () -> print(answer)));
  }

  CompletableFuture<Service.Answer> ask(Service service) {
    return service.aggregate(dataset, area.during(edges));
  }

  byte[] print(Service.Answer answer) {
    Totals spans = Figures.addParts(answer);
    List<TimeRange> ranges = windows.ranges();
    Totals totals = ranges.size() == 1 ? spans : windows.combine(edges, spans);
    return Json.object(out -> {
      out.writeNumberProperty("cut", answer.cut());
      out.writeArrayPropertyStart("windows");
      for (int window = 0; window < ranges.size(); window++) {
        out.writeStartObject();
        Figures.write(out, ranges.get(window));
        Figures.write(out, totals, window);
        out.writeEndObject();
      }
      out.writeEndArray();
      Figures.writeStats(out, spans, answer);
    });
  }
}
