package io.gridfold.http.write;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.http.exchange.AdminCutHeader;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.InfluxDialect;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.row.Quantity;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Measurements;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.ArrayList;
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
    for (InputOptions own : write.options().all()) {
      Measurements known = own.measurements;
      boolean mayBeItsFeed =
          known == null ? InfluxDialect.isTargetOf(exchange.request) : !known.areDeclared();
      if (mayBeItsFeed && Measurements.isFault(fault.reason(), own.dataset)) {
        return putOff(own.dataset, fault.reason());
      }
    }
    return fault;
  }

  /**
   * Goes on with the {@linkplain Measurements#text text} that each dataset must have when its rows
   * are stored, which is empty unless they come from lines. No share is stored before all have
   * passed.
   */
  void ifTaken(Exchange exchange, WriteRequest write, Parsed parsed, Consumer<List<String>> store) {
    ifRestTaken(exchange, write, parsed, new ArrayList<>(), store);
  }

  private void ifRestTaken(
      Exchange exchange,
      WriteRequest write,
      Parsed parsed,
      List<String> texts,
      Consumer<List<String>> store) {
    int at = texts.size();
    if (at == parsed.shares().size()) {
      store.accept(texts);
      return;
    }
    Consumer<String> next =
        text -> {
          texts.add(text);
          ifRestTaken(exchange, write, parsed, texts, store);
        };
    InputOptions own = write.options().all().get(at);
    Parsed.Share share = parsed.shares().get(at);
    List<String> names =
        Quantity.names(
            write.format() == InputFormat.LINE
                ? share.quantity()
                : Quantity.in(exchange.request.headers().get(HttpHeaderNames.CONTENT_TYPE, "")));
    Measurements known = own.measurements;
    if (known == null && names.isEmpty()) {
      next.accept("");
      return;
    }
    if (known != null
        && known.mayBeOffered()
        && names.size() == 1
        && !known.take(names.getFirst())) {
      offer(exchange, own.dataset, known, names.getFirst());
      return;
    }
    Measurements meant = known != null ? known : Measurements.declaring(names.subList(0, 1));
    for (String name : names) {
      if (!meant.take(name)) {
        throw refusal(exchange, write, new BadInputException(meant.fault(own.dataset, name)));
      }
    }
    Runnable goOn = () -> next.accept(meant.text());
    if (share.rows().size() > 0) {
      goOn.run();
    } else if (known == null) {
      // So the Kafka ingest asks whether the dataset takes a record.
      exchange.await(
          AdminCutHeader.changesFor(exchange, service).createForLines(own.dataset, meant.text()),
          _ -> goOn.run());
    } else {
      unlessItAwaitsItsFeed(exchange, own.dataset, parsed, goOn);
    }
  }

  /** A dataset that was never written takes the measurement, and the request is then read again. */
  private void offer(Exchange exchange, String dataset, Measurements known, String name) {
    exchange.await(
        AdminCutHeader.changesFor(exchange, service)
            .createForLines(dataset, Measurements.declaring(List.of(name)).text())
            .thenRun(() -> {
              if (!(service.measurements(dataset) instanceof Measurements now
                  && now.text().equals(known.text()))) {
                throw new Refusal.TagsChanged();
              }
            }),
        _ -> {
          throw putOff(dataset, known.fault(dataset, name));
        });
  }

  /** The write that made the dataset may have been a stray one, and have failed. */
  private void unlessItAwaitsItsFeed(
      Exchange exchange, String dataset, Parsed parsed, Runnable goOn) {
    Optional<String> fault =
        parsed.errors().stream()
            .map(Parsed.BadRow::message)
            .filter(message -> Measurements.isFault(message, dataset))
            .findFirst();
    if (fault.isEmpty() || !InfluxDialect.isTargetOf(exchange.request)) {
      goOn.run();
      return;
    }
    exchange.await(
        service.datasets().thenCompose(_ -> service.wasWritten(dataset)),
        written -> {
          if (!written) {
            throw putOff(dataset, fault.get());
          }
          goOn.run();
        });
  }

  private HttpError putOff(String dataset, String fault) {
    service.noteUndeclaredLines(dataset);
    return new HttpError(HttpError.Code.UNAVAILABLE, fault);
  }
}
