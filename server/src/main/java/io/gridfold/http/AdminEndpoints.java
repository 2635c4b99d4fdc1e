package io.gridfold.http;

import io.gridfold.api.Changes;
import io.gridfold.api.MergeStage;
import io.gridfold.api.Service;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The endpoints that create, change or delete a dataset, or change a node's state. */
record AdminEndpoints(Service service) {
  private static final int BODY_BYTES = 4096;
  private static final Duration LONGEST_DRILL = Duration.ofHours(1);

  void create(Exchange exchange, Parameters parameters) {
    replyCut(exchange, changes(exchange).create(parameters.dataset()));
  }

  void setRetention(Exchange exchange, Parameters parameters) {
    String dataset = parameters.dataset();
    exchange.readBody(
        new Body(
            exchange,
            BODY_BYTES,
            (bytes, length) ->
                replyCut(
                    exchange,
                    changes(exchange).setRetention(dataset, retentionMillis(bytes, length)))));
  }

  private static long retentionMillis(byte[] bytes, int length) {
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
    return retention.isNull() ? 0 : QueryTimes.duration("retention", retention.asString());
  }

  void delete(Exchange exchange, Parameters parameters) {
    replyCut(exchange, changes(exchange).delete(parameters.dataset()));
  }

  void bootstrap(Exchange exchange) {
    exchange.await(
        service.bootstrap(),
        id -> exchange.replyJson(Json.object(out -> out.writeStringProperty("cluster", id))));
  }

  void drain(Exchange exchange, Parameters parameters) {
    replyCut(exchange, changes(exchange).drain(parameters.name()));
  }

  void cancelDrain(Exchange exchange, Parameters parameters) {
    replyCut(exchange, changes(exchange).cancelDrain(parameters.name()));
  }

  void pauseMerging(Exchange exchange, Parameters parameters) {
    String stage = parameters.oneOf("stage", "slice", "fold");
    Duration pause = Duration.ofMillis(QueryTimes.duration("for", parameters.require("for")));
    if (pause.compareTo(LONGEST_DRILL) > 0) {
      throw HttpError.badRequest("for may be " + LONGEST_DRILL.toHours() + "h at most");
    }
    service.pauseMerging(MergeStage.valueOf(stage.toUpperCase(Locale.ROOT)), pause);
    exchange.replyJson(
        Json.object(out ->
            out.writeStringProperty("stage", stage)
                .writeNumberProperty("for_ms", pause.toMillis())));
  }

  private Changes changes(Exchange exchange) {
    return AdminCutHeader.changesFor(exchange, service);
  }

  private static void replyCut(Exchange exchange, CompletableFuture<Long> change) {
    exchange.await(
        change, cut -> exchange.replyJson(Json.object(out -> out.writeNumberProperty("cut", cut))));
  }
}
