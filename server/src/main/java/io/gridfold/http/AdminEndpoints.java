package io.gridfold.http;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.api.Changes;
import io.gridfold.api.Dropped;
import io.gridfold.api.LostReadings;
import io.gridfold.api.MergeStage;
import io.gridfold.api.Refusal;
import io.gridfold.api.RestoreStep;
import io.gridfold.api.Service;
import io.gridfold.http.exchange.AdminCutHeader;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Json;
import io.gridfold.http.text.Parameters;
import io.gridfold.http.text.QueryTimes;
import io.gridfold.input.text.TagsJson;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.Periods;
import io.gridfold.reading.Tags;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The endpoints that create, change or delete a dataset, change a node's state, or accept a loss.
 */
record AdminEndpoints(Service service) {
  private static final int BODY_BYTES = 4096;
  private static final int TAGS_BYTES = 16 << 10;
  private static final int NAME_CHARS = 600;
  private static final int ORIGIN_CHARS = 3_000;

  /** Under a feed, the command must come within the two seconds for which writes are paused. */
  private static final long COUNT_MILLIS = 700;

  private static final Duration LONGEST_DRILL = Duration.ofHours(1);

  void create(Exchange exchange, Parameters parameters) {
    String dataset = parameters.dataset();
    long millis = firstRetention(parameters);
    replyCut(
        exchange,
        "create dataset " + dataset + (millis == 0 ? "" : " with a retention of " + millis + "ms"),
        changes(exchange).create(dataset, millis));
  }

  /** For a dataset that the request creates. */
  private static long firstRetention(Parameters parameters) {
    return parameters.get("retention") instanceof String age
        ? QueryTimes.duration("retention", age)
        : 0;
  }

  void setRetention(Exchange exchange, Parameters parameters) {
    String dataset = parameters.dataset();
    exchange.readBody(
        BODY_BYTES,
        (bytes, length) -> {
          String retention = retention(bytes, length);
          long millis = retention == null ? 0 : QueryTimes.duration("retention", retention);
          Changes changes = changes(exchange);
          exchange.await(
              countBefore(dataset, millis),
              counted ->
                  replyCut(
                      exchange,
                      "set the retention of dataset "
                          + dataset
                          + " to "
                          + (millis == 0 ? "forever" : millis + "ms"),
                      changes.setRetention(dataset, millis, counted),
                      "-X PUT $URL/v1/datasets/%s/retention -H 'Content-Type: application/json' -d '{\"retention\": \"%s\"}'"
                          .formatted(dataset, retention)));
        });
  }

  /** No failure holds the command up, since it may be what frees a full disk. */
  private CompletableFuture<String> countBefore(String dataset, long retentionMillis) {
    var counted = CompletableFuture.completedFuture("");
    return retentionMillis == 0
        ? counted
        : counted
            .thenCompose(_ -> {
              long untilMillis = Math.max(1, service.now().toEpochMilli() - retentionMillis);
              return service
                  .aggregate(dataset, List.of(Buckets.of(Box.ALL.during(0, untilMillis))))
                  .thenApply(all -> Dropped.counted(untilMillis, all.totals().getFirst().count(0)));
            })
            .orTimeout(COUNT_MILLIS, TimeUnit.MILLISECONDS)
            .exceptionally(_ -> "");
  }

  void declare(Exchange exchange, Parameters parameters) {
    String dataset = parameters.dataset();
    long millis = firstRetention(parameters);
    exchange.readBody(
        TAGS_BYTES,
        (bytes, length) -> {
          Tags tags = TagsJson.read(tree(bytes, length));
          replyCut(
              exchange,
              "declare the tags of dataset "
                  + dataset
                  + (millis == 0 ? "" : ", if new with a retention of " + millis + "ms"),
              changes(exchange).declare(dataset, tags, millis));
        });
  }

  void declareMeasurements(Exchange exchange, Parameters parameters) {
    String dataset = parameters.dataset();
    exchange.readBody(
        TAGS_BYTES,
        (bytes, length) ->
            replyCut(
                exchange,
                "declare the measurements of dataset " + dataset,
                changes(exchange).declare(dataset, measurements(bytes, length))));
  }

  private static Measurements measurements(byte[] bytes, int length) {
    JsonNode names = tree(bytes, length);
    if (!names.isArray()
        || names.isEmpty()
        || names.size() > Measurements.MOST
        || !names.valueStream().allMatch(name -> name.isString() && !name.asString().isEmpty())) {
      throw HttpError.badRequest(
          "the body must list 1 to "
              + Measurements.MOST
              + " measurements, as in [\"cars\", \"trucks\"], or be [\"*\"] for any");
    }
    return Measurements.declaring(names.valueStream().map(JsonNode::asString).toList());
  }

  private static JsonNode tree(byte[] bytes, int length) {
    try {
      return Json.MAPPER.readTree(bytes, 0, length);
    } catch (JacksonException e) {
      throw Json.refusal(e);
    }
  }

  void beginRestore(Exchange exchange, Parameters parameters) {
    String dataset = parameters.dataset();
    long millis = firstRetention(parameters);
    Periods times = times(parameters.require("times"));
    String source = note(parameters, "source", NAME_CHARS);
    String quantity = Objects.requireNonNullElse(parameters.get("quantity"), "");
    if (!RestoreStep.QUANTITY.matcher(quantity).matches()) {
      throw HttpError.badRequest("quantity must be as a backup has it, but got " + quote(quantity));
    }
    int id = datasetId(parameters);
    exchange.readBody(
        TAGS_BYTES,
        (bytes, length) ->
            replyCut(
                exchange,
                "begin the restore of dataset " + dataset,
                changes(exchange)
                    .restore(
                        dataset,
                        RestoreStep.beginning(
                            TagsJson.read(tree(bytes, length)), quantity, source, times, id),
                        millis)));
  }

  void noteOrigin(Exchange exchange, Parameters parameters) {
    String dataset = parameters.dataset();
    String origin = note(parameters, "origin", ORIGIN_CHARS);
    String run = note(parameters, "run", NAME_CHARS);
    replyCut(
        exchange,
        "note the origin of dataset " + dataset,
        changes(exchange)
            .restore(dataset, RestoreStep.noting(datasetId(parameters), origin, run), 0));
  }

  void endRestore(Exchange exchange, Parameters parameters) {
    String dataset = parameters.dataset();
    Periods times = parameters.get("times") instanceof String text ? times(text) : Periods.ALL;
    replyCut(
        exchange,
        "end the restore of dataset "
            + dataset
            + (times.equals(Periods.ALL) ? "" : " for the times " + times.text()),
        changes(exchange)
            .restore(
                dataset,
                RestoreStep.finishing(
                    datasetId(parameters), optionalNote(parameters, "source"), times),
                0));
  }

  private static String optionalNote(Parameters parameters, String name) {
    return parameters.get(name) == null ? "" : note(parameters, name, NAME_CHARS);
  }

  private static String note(Parameters parameters, String name, int mostChars) {
    String text = parameters.require(name);
    if (text.length() > mostChars || !text.matches("[\\w,.-]+")) {
      throw HttpError.badRequest(
          name + " must have 1 to " + mostChars + " letters, digits and any of _,.-");
    }
    return text;
  }

  private static Periods times(String text) {
    String expected =
        "times must look like 1000-2000,5000-6000, in epoch milliseconds, but got " + quote(text);
    if (text.isEmpty()) {
      throw HttpError.badRequest(expected);
    }
    try {
      return Periods.parse(text);
    } catch (IllegalArgumentException _) {
      throw HttpError.badRequest(expected);
    }
  }

  private static int datasetId(Parameters parameters) {
    return (int) parameters.number("id", 0, Integer.MAX_VALUE, 0);
  }

  private static @Nullable String retention(byte[] bytes, int length) {
    String expected = "the body must be {\"retention\": \"30d\"} or {\"retention\": null}";
    JsonNode body;
    try {
      body = Json.MAPPER.readTree(bytes, 0, length);
    } catch (JacksonException e) {
      throw HttpError.badRequest(expected + ", but is not JSON");
    }
    JsonNode retention = body.path("retention");
    if (body.size() != 1 || !(retention.isNull() || retention.isString())) {
      throw HttpError.badRequest(expected);
    }
    return retention.isNull() ? null : retention.asString();
  }

  void delete(Exchange exchange, Parameters parameters) {
    String dataset = parameters.dataset();
    replyCut(
        exchange,
        "delete dataset " + dataset,
        changes(exchange).delete(dataset),
        "-X DELETE $URL/v1/datasets/" + dataset);
  }

  /** If the change lacks its admin cut, the refusal shows the request to send. */
  private <T> CompletableFuture<T> showingHow(CompletableFuture<T> change, String curlArguments) {
    return change.exceptionallyCompose(failure ->
        CompletableFuture.failedFuture(
            failure instanceof Refusal refusal
                    && refusal.reason() == Refusal.Reason.ADMIN_CUT_REQUIRED
                ? new Refusal(
                    refusal.reason(),
                    "%s; to go on, send: curl -H 'Gridfold-Admin-Cut: %d' %s"
                        .formatted(refusal.getMessage(), service.adminCut(), curlArguments))
                : failure));
  }

  void voidEarlierCommands(Exchange exchange) {
    replyCut(exchange, "void the commands that are on their way", service.voidEarlierCommands());
  }

  void bootstrap(Exchange exchange, Parameters parameters) {
    List<String> replaced =
        parameters.get("replace") instanceof String ids ? List.of(ids.split(",", -1)) : List.of();
    exchange.await(
        logged(exchange, "found a cluster", "as cluster ", service.bootstrap(replaced)),
        id -> exchange.replyJson(Json.object(out -> out.writeStringProperty("cluster", id))));
  }

  void drain(Exchange exchange, Parameters parameters) {
    String node = parameters.name();
    replyCut(exchange, "drain node " + quote(node), changes(exchange).drain(node));
  }

  void cancelDrain(Exchange exchange, Parameters parameters) {
    String node = parameters.name();
    replyCut(
        exchange, "cancel the drain of node " + quote(node), changes(exchange).cancelDrain(node));
  }

  void acceptLoss(Exchange exchange, Parameters parameters) {
    long id = parameters.number("id", 0, Long.MAX_VALUE);
    CompletableFuture<LostReadings> change = changes(exchange).acceptLoss(id);
    endWith(exchange, change);
    CompletableFuture<LostReadings> shown =
        showingHow(change, "-X POST $URL/v1/loss/accept?id=" + id);
    exchange.await(
        logged(exchange, "accept loss " + id, "at cut ", shown.thenApply(LostReadings::cut)),
        _ -> exchange.replyJson(Json.MAPPER.writeValueAsBytes(shown.resultNow())));
  }

  void pauseMerging(Exchange exchange, Parameters parameters) {
    String stage = parameters.oneOf("stage", "slice", "fold");
    Duration pause = Duration.ofMillis(QueryTimes.duration("for", parameters.require("for")));
    if (pause.compareTo(LONGEST_DRILL) > 0) {
      throw HttpError.badRequest("for may be " + LONGEST_DRILL.toHours() + "h at most");
    }
    service.pauseMerging(MergeStage.valueOf(stage.toUpperCase(Locale.ROOT)), pause);
    exchange.permit.log().accept("paused the stage " + stage + " for " + pause.toMillis() + "ms");
    exchange.replyJson(
        Json.object(out ->
            out.writeStringProperty("stage", stage)
                .writeNumberProperty("for_ms", pause.toMillis())));
  }

  private Changes changes(Exchange exchange) {
    return AdminCutHeader.changesFor(exchange, service);
  }

  private void replyCut(Exchange exchange, String deed, CompletableFuture<Long> change) {
    replyCut(exchange, deed, change, "");
  }

  private void replyCut(
      Exchange exchange, String deed, CompletableFuture<Long> change, String curlArguments) {
    await(
        exchange,
        deed,
        change,
        curlArguments,
        cut -> exchange.replyJson(Json.object(out -> out.writeNumberProperty("cut", cut))));
  }

  /** Logs a change, and goes on with its cut. */
  void await(
      Exchange exchange,
      String deed,
      CompletableFuture<Long> change,
      String curlArguments,
      Consumer<Long> then) {
    endWith(exchange, change);
    exchange.await(logged(exchange, deed, "at cut ", showingHow(change, curlArguments)), then);
  }

  /** After a refusal its client may send a later command, so this one must not be sent again. */
  private static void endWith(Exchange exchange, CompletableFuture<?> change) {
    exchange.onEnd(() -> {
      if (exchange.hasReplied()) {
        change.completeExceptionally(new Refusal(Refusal.Reason.UNAVAILABLE, "it was broken off"));
      }
    });
  }

  /** Logs a change that was made or may have been, even if its client has gone. */
  private static <T> CompletableFuture<T> logged(
      Exchange exchange, String deed, String beforeResult, CompletableFuture<T> change) {
    Consumer<String> log = exchange.permit.log();
    return change.whenComplete((result, failure) -> {
      if (failure == null) {
        log.accept("asked to " + deed + ": done " + beforeResult + result);
      } else if (HttpError.of(failure).code.status >= 500) {
        log.accept("asked to " + deed + ": not confirmed, but it may yet be done");
      }
    });
  }
}
