package io.gridfold.http.query;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.api.Service;
import io.gridfold.breakdown.SensorRows;
import io.gridfold.breakdown.SensorRows.Order;
import io.gridfold.breakdown.TileTallies;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.text.Area;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Parameters;
import io.gridfold.http.text.TimeRange;
import io.gridfold.reading.Breakdown;
import io.gridfold.reading.Buckets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A {@code sensors} request: a row for each sensor, with its totals and its last reading. */
public final class SensorsQuery {
  public static final List<String> PARAMETERS =
      Scope.withRegions(List.of("bbox", "from", "to", "tz", "last_in", "order", "limit", "format"));

  /** Those that are left when the sensors are in the body. */
  public static final List<String> BODY_PARAMETERS =
      PARAMETERS.stream().filter(name -> !name.equals("sensor")).toList();

  private static final int MOST_ROWS = 100_000;

  private final String dataset;
  private final Scope scope;
  private final TimeRange range;
  private final Area lastIn;
  private final Order order;
  private final boolean descending;
  private final @Nullable Integer limit;
  private final AggregateFormat format;

  private SensorsQuery(Exchange exchange, Service service, Parameters parameters) {
    range = TimeRange.parse(parameters, exchange.nowMillis(parameters, service));
    dataset = parameters.dataset();
    scope = Scope.parse(exchange, service, parameters);
    lastIn = Area.parse("last_in", parameters.get("last_in"));
    String ordering = parameters.values().getOrDefault("order", word(Order.SENSOR));
    descending = ordering.startsWith("-");
    order = order(ordering.substring(descending ? 1 : 0));
    limit = parameters.get("limit") == null ? null : (int) parameters.number("limit", 1, MOST_ROWS);
    format = AggregateFormat.of(parameters, "json", "csv");
  }

  private static String word(Order order) {
    return order.name().toLowerCase(Locale.ROOT);
  }

  private static Order order(String text) {
    List<String> words = Arrays.stream(Order.values()).map(SensorsQuery::word).toList();
    if (!words.contains(text)) {
      throw HttpError.badRequest(
          "order must be one of %s, perhaps after a -, but got %s"
              .formatted(String.join(", ", words), quote(text)));
    }
    return Order.valueOf(text.toUpperCase(Locale.ROOT));
  }

  public static void serve(Exchange exchange, Service service, Parameters parameters) {
    var query = new SensorsQuery(exchange, service, parameters);
    query.ask(exchange, service, query.scope);
  }

  /** Serves a POST, whose body has the sensors. */
  public static void serveBody(Exchange exchange, Service service, Parameters parameters) {
    var query = new SensorsQuery(exchange, service, parameters);
    QueryBody.read(
        exchange,
        SensorChoice.BODY_BYTES,
        SensorChoice::ofBody,
        chosen -> query.ask(exchange, service, query.scope.of(chosen)));
  }

  private void ask(Exchange exchange, Service service, Scope chosen) {
    exchange.permit.claim(chosen, Extras.weighed(1));
    chosen.lease(exchange.lease);
    // The rows' tags are named by these, so the answer rests on them.
    var _ = scope.tags().use();
    var steps = new QuerySteps<SensorsReply>(service, exchange, dataset, exchange.waitedNanos());
    List<Buckets> parts = chosen.during(range.edges());
    steps.beginDear(
        chosen,
        range.edges(),
        around ->
            steps.ifFew(
                around.count(0) <= Breakdown.MOST_ROWS_WITH_LAST,
                parts,
                selected -> requireFew(Figures.addParts(selected).count(0)),
                () -> tally(steps, parts)));
    exchange.await(steps.whole, reply -> reply.send(exchange, scope.tags(), format));
  }

  private static void requireFew(long readings) {
    if (readings > Breakdown.MOST_ROWS_WITH_LAST) {
      throw Extras.tooLarge(
          "sensors may scan %d readings, but this has %d"
              .formatted(Breakdown.MOST_ROWS_WITH_LAST, readings));
    }
  }

  private void tally(QuerySteps<SensorsReply> steps, List<Buckets> parts) {
    steps.askTallies(
        parts,
        Breakdown.ofLasts(range.edges()),
        answer -> steps.addUp(QuerySteps.addingUpBytes(answer, false), () -> choose(answer)));
  }

  private SensorsReply choose(Service.Answer answer) {
    var all =
        new SensorRows(
            answer.tallies().stream().flatMap(List::stream).map(TileTallies::new).toList());
    int[] matched = all.lastIn(lastIn.boxes(range));
    if (limit == null && matched.length > MOST_ROWS) {
      throw new HttpError(
          HttpError.Code.TOO_LARGE,
          "a reply may have %d sensors, but %d match; give a limit, or ask for a smaller place"
              .formatted(MOST_ROWS, matched.length));
    }
    return new SensorsReply(
        QuerySteps.withoutTallies(answer),
        range,
        matched.length,
        all.first(matched, order, descending, limit == null ? MOST_ROWS : limit));
  }
}
