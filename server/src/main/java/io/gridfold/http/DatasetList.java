package io.gridfold.http;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.http.client.Grant;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.text.Json;
import io.gridfold.input.text.TagsJson;
import io.gridfold.reading.Measurements;
import java.util.List;
import java.util.OptionalLong;
import tools.jackson.core.JsonGenerator;

/** Prints the list of datasets, which their tags can make megabytes long. */
final class DatasetList {
  /** A dataset's name and numbers. */
  private static final int BYTES_EACH = 192;

  /** The text is in pieces, then whole, and for a backup also in a frame. */
  private static final int COPIES = 3;

  private DatasetList() {}

  /** The heap that printing them takes. */
  static long printingBytes(List<Service.DatasetInfo> datasets) {
    return COPIES
        * datasets.stream()
            .mapToLong(one ->
                BYTES_EACH
                    + one.tags().text().length()
                    + 2 * one.quantity().length()
                    + one.unrestored().text().length())
            .sum();
  }

  /** Replies with those that the request's token may use. */
  static void send(Exchange exchange, Service service, Service.Catalog catalog) {
    Grant grant = exchange.permit.account().grant();
    var shown = catalog.datasets().stream().filter(one -> grant.covers(one.name())).toList();
    long bytes = printingBytes(shown);
    OptionalLong nowMillis = agreedMillis(service);
    exchange.reserve(
        exchange.lease.bytes() + bytes,
        () ->
            exchange.compute(
                bytes / COPIES,
                () -> Json.object(out -> write(catalog, nowMillis, shown, out)),
                exchange::replyJson));
  }

  /** The list itself needs no clock, so it is given while the members' disagree. */
  private static OptionalLong agreedMillis(Service service) {
    try {
      return OptionalLong.of(service.now().toEpochMilli());
    } catch (Refusal _) {
      return OptionalLong.empty();
    }
  }

  private static void write(
      Service.Catalog catalog,
      OptionalLong nowMillis,
      List<Service.DatasetInfo> shown,
      JsonGenerator out) {
    out.writeNumberProperty("cut", catalog.cut());
    nowMillis.ifPresent(millis -> out.writeNumberProperty("now_ms", millis));
    out.writeArrayPropertyStart("datasets");
    for (Service.DatasetInfo dataset : shown) {
      out.writeStartObject();
      out.writeStringProperty("name", dataset.name());
      out.writeNumberProperty("retention_ms", dataset.retentionMillis());
      out.writeNumberProperty("horizon_ms", dataset.horizonMillis());
      if (dataset.droppedBeforeMillis() > dataset.horizonMillis()) {
        out.writeNumberProperty("dropped_before_ms", dataset.droppedBeforeMillis());
      }
      if (!dataset.tags().isEmpty()) {
        out.writePOJOProperty("tags", TagsJson.write(dataset.tags()));
      }
      var measurements = Measurements.of(dataset.quantity(), dataset.name());
      if (measurements.areDeclared()) {
        out.writePOJOProperty("measurements", measurements.names());
      }
      if (!dataset.unrestored().all().isEmpty()) {
        out.writeStringProperty("unrestored", dataset.unrestored().text());
      }
      if (catalog.ids().get(dataset.name()) instanceof Integer id) {
        out.writeNumberProperty("id", id);
      }
      out.writeEndObject();
    }
    out.writeEndArray();
  }
}
