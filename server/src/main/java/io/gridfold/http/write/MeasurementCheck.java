package io.gridfold.http.write;

import io.gridfold.api.Service;
import io.gridfold.http.exchange.AdminCutHeader;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.InfluxDialect;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.row.Quantity;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Measurements;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Decides what becomes of a write with a measurement that its dataset does not take. A client drops
 * its batch after a 400. So one that may be the dataset's own feed gets 503, and keeps the batch
 * until an admin has declared the measurement.
 */
record MeasurementCheck(Service service) {
  /** What to answer for a fault that ended the parsing. Any thread may ask. */
  RuntimeException refusal(Exchange exchange, WriteRequest write, BadInputException fault) {
    Measurements known = write.options().measurements;
    boolean mayBeItsFeed =
        known == null ? InfluxDialect.isTargetOf(exchange.request) : !known.areDeclared();
    return mayBeItsFeed && Measurements.isFault(fault.reason())
        ? putOff(write, fault.reason())
        : fault;
  }

  /**
   * Goes on with the {@linkplain Measurements#text text} that the dataset must have when the rows
   * are stored, which is empty unless they come from lines.
   */
  void ifTaken(Exchange exchange, WriteRequest write, Parsed parsed, Consumer<String> store) {
    List<String> names =
        Quantity.names(
            write.format() == InputFormat.LINE
                ? parsed.quantity()
                : Quantity.in(exchange.request.headers().get(HttpHeaderNames.CONTENT_TYPE, "")));
    Measurements known = write.options().measurements;
    if (known == null && names.isEmpty()) {
      store.accept("");
      return;
    }
    Measurements meant = known != null ? known : Measurements.declaring(names.subList(0, 1));
    for (String name : names) {
      if (!meant.take(name)) {
        throw refusal(exchange, write, new BadInputException(meant.fault(write.dataset(), name)));
      }
    }
    Runnable goOn = () -> store.accept(meant.text());
    if (parsed.rows().size() > 0) {
      goOn.run();
    } else if (known == null) {
      // So the Kafka ingest asks whether the dataset takes a record.
      exchange.await(
          AdminCutHeader.changesFor(exchange, service)
              .createForLines(write.dataset(), meant.text()),
          _ -> goOn.run());
    } else {
      unlessItAwaitsItsFeed(exchange, write, parsed, goOn);
    }
  }

  /** The write that made the dataset may have been a stray one, and have failed. */
  private void unlessItAwaitsItsFeed(
      Exchange exchange, WriteRequest write, Parsed parsed, Runnable goOn) {
    Optional<String> fault =
        parsed.errors().stream()
            .map(Parsed.BadRow::message)
            .filter(Measurements::isFault)
            .findFirst();
    if (fault.isEmpty() || !InfluxDialect.isTargetOf(exchange.request)) {
      goOn.run();
      return;
    }
    exchange.await(
        service.datasets().thenCompose(_ -> service.wasWritten(write.dataset())),
        written -> {
          if (!written) {
            throw putOff(write, fault.get());
          }
          goOn.run();
        });
  }

  private HttpError putOff(WriteRequest write, String fault) {
    service.noteUndeclaredLines(write.dataset());
    return new HttpError(HttpError.Code.UNAVAILABLE, fault);
  }
}
