package io.gridfold.http;

import io.gridfold.api.Erasure;
import io.gridfold.api.Service;
import io.gridfold.http.exchange.AdminCutHeader;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Json;
import io.gridfold.http.text.Parameters;
import io.gridfold.input.text.Decimals;
import io.gridfold.input.text.Times;
import io.gridfold.reading.Box;
import io.gridfold.reading.ErasureRule;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import tools.jackson.core.JsonGenerator;

/** The endpoints that make, show and lift erasures. The log gets their ids, and never a rule. */
record ErasureEndpoints(Service service, AdminEndpoints admin) {
  /** Enough for the most sensors, with every byte escaped. */
  private static final int BODY_BYTES = 4 << 20;

  private static final int REPLY_BYTES_EACH = 400;

  void put(Exchange exchange, Parameters parameters) {
    String dataset = parameters.dataset();
    String id = id(parameters);
    long nowMillis = service.now().toEpochMilli();
    exchange.readBody(
        BODY_BYTES,
        (bytes, length) ->
            exchange.compute(
                length,
                () -> ErasureBody.parse(bytes, length, nowMillis),
                rule -> put(exchange, dataset, id, rule)));
  }

  /**
   * A repeat is answered whatever its admin cut, and changes nothing. It succeeds only while the
   * rule stands.
   */
  private void put(Exchange exchange, String dataset, String id, ErasureRule rule) {
    withAll(
        exchange,
        dataset,
        all -> {
          if (find(all, id).orElse(null) instanceof Erasure known) {
            if (!known.rule().equals(rule)) {
              throw Erasure.taken(id);
            }
            if (known.liftedCut() > 0) {
              throw Erasure.lifted(id);
            }
            exchange.replyJson(Json.object(out -> writeState(known, out)));
            return;
          }
          admin.await(
              exchange,
              "begin the erasure " + id + " of dataset " + dataset,
              AdminCutHeader.changesFor(exchange, service).erase(dataset, id, rule),
              "-X PUT $URL/v1/datasets/%s/erasures/%s -d \"$BODY\"".formatted(dataset, id),
              _ -> replyState(exchange, dataset, id, HttpResponseStatus.ACCEPTED));
        });
  }

  void lift(Exchange exchange, Parameters parameters) {
    String dataset = parameters.dataset();
    String id = id(parameters);
    admin.await(
        exchange,
        "lift the erasure " + id + " of dataset " + dataset,
        AdminCutHeader.changesFor(exchange, service).lift(dataset, id),
        "",
        _ -> replyState(exchange, dataset, id, HttpResponseStatus.OK));
  }

  void show(Exchange exchange, Parameters parameters) {
    withOne(
        exchange,
        parameters.dataset(),
        id(parameters),
        one -> exchange.replyJson(Json.object(out -> writeWhole(one, out))));
  }

  void list(Exchange exchange, Parameters parameters) {
    withAll(
        exchange,
        parameters.dataset(),
        all -> {
          long bytes = (long) REPLY_BYTES_EACH * all.size();
          exchange.lease.resize(bytes);
          exchange.compute(bytes, () -> print(all), exchange::replyJson);
        });
  }

  private void replyState(Exchange exchange, String dataset, String id, HttpResponseStatus status) {
    withOne(
        exchange,
        dataset,
        id,
        one -> exchange.reply(status, Json.TYPE, Json.object(out -> writeState(one, out))));
  }

  private void withOne(Exchange exchange, String dataset, String id, Consumer<Erasure> then) {
    withAll(
        exchange,
        dataset,
        all -> then.accept(find(all, id).orElseThrow(() -> Erasure.unknown(dataset, id))));
  }

  private void withAll(Exchange exchange, String dataset, Consumer<List<Erasure>> then) {
    exchange.await(
        service.datasets(),
        catalog -> {
          if (catalog.tags(dataset) == null) {
            throw new HttpError(HttpError.Code.NOT_FOUND, "there is no dataset named " + dataset);
          }
          then.accept(catalog.erasures(dataset));
        });
  }

  private static Optional<Erasure> find(List<Erasure> all, String id) {
    return all.stream().filter(one -> one.name().equals(id)).findAny();
  }

  private static String id(Parameters parameters) {
    return Parameters.requireName("an erasure's id", parameters.require("id"));
  }

  private static byte[] print(List<Erasure> all) {
    return Json.object(out -> {
      out.writeArrayPropertyStart("erasures");
      for (Erasure one : all) {
        writeWhole(one, out.writeStartObject());
        out.writeEndObject();
      }
      out.writeEndArray();
    });
  }

  private static void writeState(Erasure one, JsonGenerator out) {
    out.writeStringProperty("id", one.name());
    out.writeStringProperty("state", one.state());
    out.writeNumberProperty("cut", one.cut());
    writeCut("drop_cut", one.dropCut(), out);
    writeCut("done_cut", one.doneCut(), out);
    writeCut("lifted_cut", one.liftedCut(), out);
  }

  private static void writeCut(String name, long cut, JsonGenerator out) {
    if (cut > 0) {
      out.writeNumberProperty(name, cut);
    }
  }

  private static void writeWhole(Erasure one, JsonGenerator out) {
    writeState(one, out);
    ErasureRule rule = one.rule();
    Box first = rule.boxes().getFirst();
    out.writeNumberProperty("sensor_count", rule.sensorCount());
    out.writeStringProperty("from", Times.format(first.fromMillis()));
    out.writeStringProperty("to", Times.format(first.untilMillis()));
    out.writeArrayPropertyStart("bbox");
    LongStream.of(
            first.lonFromE7(),
            first.latFromE7(),
            rule.boxes().getLast().lonUntilE7() - 1,
            first.latUntilE7() - 1)
        .forEach(edge -> out.writeNumber(Decimals.degrees(edge)));
    out.writeEndArray();
    if (rule.minE6() != Long.MIN_VALUE) {
      out.writeName("min_value").writeNumber(Decimals.value(rule.minE6()));
    }
    if (rule.maxE6() != Long.MAX_VALUE) {
      out.writeName("max_value").writeNumber(Decimals.value(rule.maxE6()));
    }
  }
}
