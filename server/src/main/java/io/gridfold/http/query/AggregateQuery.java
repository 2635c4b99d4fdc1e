package io.gridfold.http.query;

import io.gridfold.api.Service;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.ServerState;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Json;
import io.gridfold.http.text.Parameters;
import io.gridfold.http.text.SlidingWindow;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import tools.jackson.core.JsonGenerator;

/** An {@code aggregate} request, or one tick of a watch. Immutable. */
public final class AggregateQuery {
  public static final List<String> PARAMETERS =
      Scope.withRegions(
          List.of(
              "bbox",
              "from",
              "to",
              "window",
              "step",
              "fold",
              "tz",
              "with",
              "percentiles",
              "format"));

  private static final int TEXT_BYTES_A_WINDOW = 200;
  private static final int HEAP_BYTES_A_WINDOW = 1000;

  private static final int TEXT_BYTES_AN_EXTRA = 32;

  /** Text is held as it is built, as one array, and gzipped or as an event. */
  private static final int COPIES_OF_TEXT = 3;

  /** An answer without its tallies, and its figures by place. */
  record Answered(Service.Answer answer, IntFunction<PlaceFigures> ofPlace) {}

  private final String dataset;
  private final Scope scope;
  private final Windows windows;
  private final Extras extras;
  private final AggregateFormat format;
  private final long[] edges;
  private final List<String> names;

  AggregateQuery(String dataset, Scope scope, Windows windows, Extras extras) {
    this(dataset, scope, windows, extras, AggregateFormat.JSON);
  }

  private AggregateQuery(
      String dataset, Scope scope, Windows windows, Extras extras, AggregateFormat format) {
    this.extras = extras;
    this.format = format;
    this.dataset = dataset;
    this.scope = scope;
    this.windows = windows;
    edges = windows.edges();
    names = extras.names();
  }

  public static AggregateQuery parse(Exchange exchange, Service service, Parameters parameters) {
    return parse(exchange, service, parameters, exchange.nowMillis(parameters, service));
  }

  private static AggregateQuery parse(
      Exchange exchange, Service service, Parameters parameters, long nowMillis) {
    var format = AggregateFormat.of(parameters, "json", "csv", "geojson", "prometheus");
    if (format == AggregateFormat.PROMETHEUS
        && (SlidingWindow.parse(parameters) != null
            || !exchange.request.method().equals(HttpMethod.GET))) {
      throw HttpError.badRequest(
          "format=prometheus gives one window of one place, so it needs a GET with no window or step, such as from=now-5m");
    }
    return new AggregateQuery(
        parameters.dataset(),
        Scope.parse(exchange, service, parameters),
        Windows.parse(parameters, nowMillis),
        Extras.parse(parameters),
        format);
  }

  /**
   * Serves a POST, whose body has the regions. Its times count from when the request began. Its
   * windows are made again once the body has come, since nothing leases them until then.
   */
  public static void serveBody(Exchange exchange, Service service, Parameters parameters) {
    long nowMillis = exchange.nowMillis(parameters, service);
    AggregateQuery head = parse(exchange, service, parameters, nowMillis);
    Scope scope = head.scope;
    Extras extras = head.extras;
    AggregateFormat format = head.format;
    Features.read(
        exchange,
        head.windows.count(),
        scope.tags(),
        features ->
            new AggregateQuery(
                    parameters.dataset(),
                    scope.of(features),
                    Windows.parse(parameters, nowMillis),
                    extras,
                    format)
                .serve(exchange, service));
  }

  public void serve(Exchange exchange, Service service) {
    if (format == AggregateFormat.GEOJSON && scope.features() == null) {
      throw HttpError.badRequest("format=geojson gives back the features that a POST sends");
    }
    claim(exchange);
    // Tallies can take seconds to add up, during which others need the room for the text.
    long laterBytes =
        extras.isEmpty()
            ? 0
            : Math.min(printingBytes(), COPIES_OF_TEXT * TEXT_BYTES_A_WINDOW * figures());
    exchange.lease.grow(-laterBytes);
    exchange.await(
        ask(service, exchange, exchange.waitedNanos()),
        answered -> {
          Service.Answer answer = answered.answer();
          exchange.permit.searched(answer);
          HomesHeader.reply(exchange, service, dataset, scope);
          exchange.lease.grow(laterBytes);
          AnswerBody.reply(exchange, format, answer.cut(), textBytes(), () -> print(answered));
        });
  }

  /**
   * Claims its place and its memory. Small queries take no lease, so they go on while writes have
   * filled the budget.
   */
  void claim(Exchange exchange) {
    exchange.permit.claim(
        scope, extras.isEmpty() && !scope.namesSensors() ? figures() : Extras.weighed(figures()));
    scope.lease(exchange.lease);
    exchange.lease.grow(printingBytes());
  }

  /** The heap for the windows, their totals and their text. */
  private long printingBytes() {
    return textBytes() > ServerState.INLINE_BYTES
        ? figures() * HEAP_BYTES_A_WINDOW + COPIES_OF_TEXT * (echoedBytes() + extraBytes())
        : 0;
  }

  private long figures() {
    return (long) scope.places() * windows.count();
  }

  private long extraBytes() {
    return figures() * names.size() * TEXT_BYTES_AN_EXTRA;
  }

  /** How much of the body the reply repeats. */
  private long echoedBytes() {
    if (!(scope.features() instanceof Features features)) {
      return 0;
    }
    return switch (format) {
      case JSON, PROMETHEUS -> features.idBytes;
      case CSV -> features.idBytes * windows.count();
      case GEOJSON -> features.text.length;
    };
  }

  /** About how long the reply is. */
  long textBytes() {
    return figures() * TEXT_BYTES_A_WINDOW + echoedBytes() + extraBytes();
  }

  CompletableFuture<Answered> ask(Service service, Exchange exchange, long waitedNanos) {
    var steps = new QuerySteps<Answered>(service, exchange, dataset, waitedNanos);
    if (extras.isEmpty()) {
      steps.askTotals(
          scope,
          parts(),
          answer -> steps.whole.complete(new Answered(answer, place -> figuresOf(answer, place))));
    } else {
      steps.beginDear(
          scope,
          edges,
          around ->
              steps.ifFew(
                  Figures.count(inWindows(around)) * scope.layers() <= extras.mostReadings(),
                  parts(),
                  this::requireFew,
                  () -> tally(steps)));
    }
    return steps.whole;
  }

  private void tally(QuerySteps<Answered> steps) {
    steps.askTallies(
        parts(),
        extras.breakdown(scope, windows),
        answer -> new Tallying(scope, windows, extras, answer, requireFew(answer)).start(steps));
  }

  private List<Buckets> parts() {
    List<Buckets> parts = scope.during(edges);
    return windows.fold() == null
        ? parts
        : parts.stream().map(part -> part.with(windows.fold(), null)).toList();
  }

  /** A bucket for each window, for one feature of the body or for the URL's one place. */
  private Totals totals(Service.Answer answer, int place) {
    Totals spans =
        scope.features() instanceof Features features
            ? features.groups.spans(answer.totals(), place, windows.spans(edges))
            : Figures.addParts(answer);
    return inWindows(spans);
  }

  private Totals inWindows(Totals spans) {
    return windows.ranges().size() == 1 ? spans : windows.combine(edges, spans);
  }

  /** Gives each place's totals, or throws a 413 if their counts add up to too many to scan. */
  private List<PlaceFigures> requireFew(Service.Answer answer) {
    var places = new ArrayList<PlaceFigures>();
    long readings = 0;
    for (int place = 0; place < scope.places(); place++) {
      places.add(figuresOf(answer, place));
      readings += Figures.count(places.getLast().totals());
    }
    extras.requireFew(readings);
    return places;
  }

  /** Its extras are yet to be added. */
  private PlaceFigures figuresOf(Service.Answer answer, int place) {
    return new PlaceFigures(totals(answer, place), names, new ArrayList<>());
  }

  byte[] print(Answered answered) {
    scope.tags().requireUnchanged();
    Service.Answer answer = answered.answer();
    IntFunction<PlaceFigures> ofPlace = answered.ofPlace();
    return switch (format) {
      case JSON -> printJson(answer, ofPlace);
      case CSV -> CsvReply.print(scope.features(), windows, names, ofPlace);
      case GEOJSON ->
          new GeoJsonReply(Objects.requireNonNull(scope.features()), windows, names, ofPlace)
              .print(answer);
      case PROMETHEUS -> PrometheusReply.print(dataset, ofPlace.apply(0));
    };
  }

  private byte[] printJson(Service.Answer answer, IntFunction<PlaceFigures> ofPlace) {
    return Json.object(out -> {
      out.writeNumberProperty("cut", answer.cut());
      if (scope.features() instanceof Features features) {
        out.writeArrayPropertyStart("regions");
        for (int place = 0; place < features.all.size(); place++) {
          out.writeStartObject();
          features.all.get(place).writeId(out);
          writeWindows(out, ofPlace.apply(place));
          out.writeEndObject();
        }
        out.writeEndArray();
      } else {
        writeWindows(out, ofPlace.apply(0));
      }
      Figures.writeStats(out, answer);
    });
  }

  private void writeWindows(JsonGenerator out, PlaceFigures figures) {
    out.writeArrayPropertyStart("windows");
    for (int window = 0; window < windows.count(); window++) {
      out.writeStartObject();
      windows.writeLabel(out, window);
      figures.write(out, window);
      out.writeEndObject();
    }
    out.writeEndArray();
  }
}
