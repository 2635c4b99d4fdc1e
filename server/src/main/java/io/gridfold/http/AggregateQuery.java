package io.gridfold.http;

import io.gridfold.api.Service;
import io.gridfold.breakdown.TileTallies;
import io.gridfold.reading.Breakdown;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** An {@code aggregate} request, or one tick of a watch. Immutable. */
final class AggregateQuery {
  static final List<String> PARAMETERS =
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

  /** Adding up a window's tallies takes so many times their size, at most. */
  private static final int COPIES_OF_TALLIES = 4;

  /** Text is held as it is built, as one array, and gzipped or as an event. */
  private static final int COPIES_OF_TEXT = 3;

  private final String dataset;
  private final Scope scope;
  private final Windows windows;
  private final Extras extras;
  private final AggregateFormat format;
  private final long[] edges;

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
  }

  static AggregateQuery parse(Exchange exchange, Service service, Parameters parameters) {
    long nowMillis = parameters.nowMillis(service);
    var format =
        AggregateFormat.named(parameters.oneOf("format", "json", "csv", "geojson", "prometheus"));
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

  /** Serves a POST, whose body has the regions. Its times count from when the request began. */
  void serveBody(Exchange exchange, Service service) {
    Features.read(
        exchange,
        windows.count(),
        scope.tags(),
        features ->
            new AggregateQuery(dataset, scope.of(features), windows, extras, format)
                .serve(exchange, service));
  }

  void serve(Exchange exchange, Service service) {
    if (format == AggregateFormat.GEOJSON && scope.features() == null) {
      throw HttpError.badRequest("format=geojson gives back the features that a POST sends");
    }
    claim(exchange);
    exchange.await(
        ask(service, exchange.lease, exchange.waitedNanos()),
        answer -> {
          exchange.permit.searched(answer);
          HomesHeader.reply(exchange, service, dataset, scope);
          if (format == AggregateFormat.CSV || format == AggregateFormat.PROMETHEUS) {
            exchange.replyHeaders.set("Gridfold-Cut", answer.cut());
          }
          AnswerBody.reply(exchange, format.type, workBytes(), () -> print(answer, exchange.lease));
        });
  }

  /**
   * Claims its place and its memory. Small queries take no lease, so they go on while writes have
   * filled the budget.
   */
  void claim(Exchange exchange) {
    exchange.permit.claim(
        scope,
        extras.isEmpty()
            ? figures()
            : Extras.WEIGHT
                * Permit.PARTS_A_REQUEST
                * Math.ceilDiv(figures(), Permit.PARTS_A_REQUEST));
    scope.lease(exchange.lease);
    if (textBytes() > Shared.INLINE_BYTES) {
      exchange.lease.grow(
          figures() * HEAP_BYTES_A_WINDOW + COPIES_OF_TEXT * (echoedBytes() + extraBytes()));
    }
  }

  private long figures() {
    return (long) scope.places() * windows.count();
  }

  private long extraBytes() {
    return figures() * extras.names().size() * TEXT_BYTES_AN_EXTRA;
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

  /** For choosing the thread that prints, which also adds up the tallies. */
  long workBytes() {
    return extras.isEmpty() ? textBytes() : Math.max(Shared.BULK_BYTES, textBytes());
  }

  /** Before a scan it asks for the totals, which show quickly whether that would be too long. */
  CompletableFuture<Service.Answer> ask(
      Service service, MemoryBudget.Lease lease, long waitedNanos) {
    CompletableFuture<Service.Answer> totals = service.aggregate(dataset, parts(null), waitedNanos);
    if (extras.isEmpty()) {
      return totals;
    }
    long arrivedAtNanos = System.nanoTime() - waitedNanos;
    Breakdown breakdown =
        new Breakdown(
                !extras.percentiles().isEmpty(),
                extras.sensors(),
                windows.stretches(),
                Breakdown.MOST_WORDS)
            .within(lease.mostBytes() / (1 + COPIES_OF_TALLIES) / Long.BYTES);
    var whole = new CompletableFuture<Service.Answer>();
    var _ =
        endingWith(whole, totals)
            .thenCompose(first -> {
              extras.requireFew(readings(first));
              return endingWith(
                  whole,
                  service.aggregate(dataset, parts(breakdown), System.nanoTime() - arrivedAtNanos));
            })
            .handle((answer, failure) ->
                failure == null ? whole.complete(answer) : whole.completeExceptionally(failure));
    return whole;
  }

  private static <T> CompletableFuture<T> endingWith(
      CompletableFuture<?> whole, CompletableFuture<T> step) {
    var _ = whole.handle((_, _) -> step.cancel(false));
    return step;
  }

  private List<Buckets> parts(@Nullable Breakdown breakdown) {
    List<Buckets> parts = scope.during(edges);
    return windows.fold() == null && breakdown == null
        ? parts
        : parts.stream().map(part -> part.with(windows.fold(), breakdown)).toList();
  }

  private int spans() {
    return windows.fold() == null ? edges.length - 1 : windows.count();
  }

  /** A bucket for each window, for one feature of the body or for the URL's one place. */
  private Totals totals(Service.Answer answer, int place) {
    Totals spans =
        scope.features() instanceof Features features
            ? features.groups.spans(answer.totals(), place, spans())
            : Figures.addParts(answer);
    return windows.ranges().size() == 1 ? spans : windows.combine(edges, spans);
  }

  /** The counts of all the places' windows together. */
  private long readings(Service.Answer answer) {
    long readings = 0;
    for (int place = 0; place < scope.places(); place++) {
      Totals totals = totals(answer, place);
      for (int window = 0; window < windows.count(); window++) {
        readings += totals.count(window);
      }
    }
    return readings;
  }

  private PlaceFigures figuresOf(
      Service.Answer answer, int place, List<String> names, AtomicLong pairs) {
    Totals totals = totals(answer, place);
    if (names.isEmpty()) {
      return new PlaceFigures(totals, names, names);
    }
    RegionGroups groups = scope.features() instanceof Features features ? features.groups : null;
    List<List<long[]>> parts =
        groups == null ? answer.tallies() : List.of(answer.tallies().get(groups.partOf(place)));
    List<TileTallies> tiles = parts.stream().flatMap(List::stream).map(TileTallies::new).toList();
    int firstBucket = groups == null ? 0 : groups.placeOf(place) * spans();
    var figures = new ArrayList<String>();
    for (int window = 0; window < windows.count(); window++) {
      int values =
          extras.addFigures(
              windows.tallies(window, edges, tiles, firstBucket), totals.count(window), figures);
      if (pairs.addAndGet(values) > Extras.MOST_PAIRS) {
        throw Extras.tooLarge(
            "percentiles may count "
                + Extras.MOST_PAIRS
                + " distinct pairs of window and value, but this has more");
      }
    }
    return new PlaceFigures(totals, names, figures);
  }

  /** The lease covers the tallies while they are added up. */
  byte[] print(Service.Answer answer, MemoryBudget.Lease lease) {
    scope.tags().requireUnchanged();
    if (extras.isEmpty()) {
      return print(answer);
    }
    extras.requireFew(readings(answer));
    var ofParts =
        answer.tallies().stream()
            .mapToLong(
                part -> part.stream().mapToLong(words -> (long) Long.BYTES * words.length).sum())
            .summaryStatistics();
    long bytes =
        ofParts.getSum()
            + COPIES_OF_TALLIES * (scope.features() == null ? ofParts.getSum() : ofParts.getMax());
    MemoryBudget.Lease own = lease.another();
    own.resize(bytes);
    try {
      return print(answer);
    } finally {
      own.resize(0);
    }
  }

  private byte[] print(Service.Answer answer) {
    List<String> names = extras.names();
    var pairs = new AtomicLong();
    IntFunction<PlaceFigures> ofPlace = place -> figuresOf(answer, place, names, pairs);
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
