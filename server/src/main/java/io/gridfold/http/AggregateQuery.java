package io.gridfold.http;

import io.gridfold.api.Service;
import io.gridfold.reading.Totals;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import tools.jackson.core.JsonGenerator;

/** An {@code aggregate} request, or one tick of a watch. Immutable. */
final class AggregateQuery {
  static final List<String> PARAMETERS =
      Scope.withRegions(List.of("bbox", "from", "to", "window", "step", "tz", "format"));

  private static final int TEXT_BYTES_A_WINDOW = 200;
  private static final int HEAP_BYTES_A_WINDOW = 1000;

  /** Text is held as it is built, as one array, and gzipped or as an event. */
  private static final int COPIES_OF_TEXT = 3;

  private final String dataset;
  private final Scope scope;
  private final Windows windows;
  private final AggregateFormat format;
  private final long[] edges;

  AggregateQuery(String dataset, Scope scope, Windows windows) {
    this(dataset, scope, windows, AggregateFormat.JSON);
  }

  private AggregateQuery(String dataset, Scope scope, Windows windows, AggregateFormat format) {
    this.format = format;
    this.dataset = dataset;
    this.scope = scope;
    this.windows = windows;
    edges = windows.edges();
  }

  static AggregateQuery parse(Parameters parameters, long nowMillis) {
    return new AggregateQuery(
        parameters.dataset(),
        Scope.parse(parameters),
        Windows.parse(parameters, nowMillis),
        AggregateFormat.parse(parameters));
  }

  /** Serves a POST, whose body has the regions. Its times count from when the request began. */
  void serveBody(Exchange exchange, Service service) {
    Features.read(
        exchange,
        windows.ranges().size(),
        features ->
            new AggregateQuery(dataset, scope.of(features), windows, format)
                .serve(exchange, service));
  }

  void serve(Exchange exchange, Service service) {
    if (format == AggregateFormat.GEOJSON && scope.features() == null) {
      throw HttpError.badRequest("format=geojson gives back the features that a POST sends");
    }
    claim(exchange);
    exchange.await(
        ask(service, exchange.waitedNanos()),
        answer -> {
          exchange.permit.searched(answer);
          HomesHeader.reply(exchange, service, dataset, scope);
          if (format == AggregateFormat.CSV) {
            exchange.replyHeaders.set("Gridfold-Cut", answer.cut());
          }
          AnswerBody.reply(exchange, format.type, textBytes(), () -> print(answer));
        });
  }

  /**
   * Claims its place and its memory. Small queries take no lease, so they go on while writes have
   * filled the budget.
   */
  void claim(Exchange exchange) {
    exchange.permit.claim(scope, figures());
    scope.lease(exchange.lease);
    if (textBytes() > Shared.INLINE_BYTES) {
      exchange.lease.grow(figures() * HEAP_BYTES_A_WINDOW + COPIES_OF_TEXT * echoedBytes());
    }
  }

  private long figures() {
    return (long) scope.places() * windows.ranges().size();
  }

  /** How much of the body the reply repeats. */
  private long echoedBytes() {
    if (!(scope.features() instanceof Features features)) {
      return 0;
    }
    return switch (format) {
      case JSON -> features.idBytes;
      case CSV -> features.idBytes * windows.ranges().size();
      case GEOJSON -> features.text.length;
    };
  }

  /** About how long the reply is. */
  long textBytes() {
    return figures() * TEXT_BYTES_A_WINDOW + echoedBytes();
  }

  CompletableFuture<Service.Answer> ask(Service service, long waitedNanos) {
    return service.aggregate(dataset, scope.during(edges), waitedNanos);
  }

  /** A bucket for each window, for one feature of the body or for the URL's one place. */
  Totals totals(Service.Answer answer, int place) {
    Totals spans =
        scope.features() instanceof Features features
            ? features.groups.spans(answer.totals(), place, edges.length - 1)
            : Figures.addParts(answer);
    return windows.ranges().size() == 1 ? spans : windows.combine(edges, spans);
  }

  byte[] print(Service.Answer answer) {
    return switch (format) {
      case JSON -> printJson(answer);
      case CSV -> CsvReply.print(scope.features(), windows.ranges(), at -> totals(answer, at));
      case GEOJSON ->
          new GeoJsonReply(
                  Objects.requireNonNull(scope.features()),
                  windows.ranges(),
                  at -> totals(answer, at))
              .print(answer);
    };
  }

  private byte[] printJson(Service.Answer answer) {
    return Json.object(out -> {
      out.writeNumberProperty("cut", answer.cut());
      if (scope.features() instanceof Features features) {
        out.writeArrayPropertyStart("regions");
        for (int place = 0; place < features.all.size(); place++) {
          out.writeStartObject();
          features.all.get(place).writeId(out);
          writeWindows(out, totals(answer, place));
          out.writeEndObject();
        }
        out.writeEndArray();
      } else {
        writeWindows(out, totals(answer, 0));
      }
      Figures.writeStats(out, answer);
    });
  }

  private void writeWindows(JsonGenerator out, Totals totals) {
    List<TimeRange> ranges = windows.ranges();
    out.writeArrayPropertyStart("windows");
    for (int window = 0; window < ranges.size(); window++) {
      out.writeStartObject();
      Figures.write(out, ranges.get(window));
      Figures.write(out, totals, window);
      out.writeEndObject();
    }
    out.writeEndArray();
  }
}
