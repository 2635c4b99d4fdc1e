package io.gridfold.http.write;

import io.gridfold.api.Service;
import io.gridfold.http.exchange.AdminCutHeader;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.text.HttpError;
import io.gridfold.input.text.WrittenFor;
import io.gridfold.reading.Tags;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Map;
import java.util.Objects;

/**
 * Refuses a write that was {@link WrittenFor} another dataset or declaration. It looks at a fresh
 * cut, unless no admin command has run since its last look. A deletion after that look outdates the
 * write's admin cut, and a declaration the tags that it was parsed with, so either has it sent
 * again. Thread-safe.
 */
final class WriteTargets {
  /** The datasets' ids for the clients that have seen the command of this cut, and no later one. */
  private record Look(long commandCut, Map<String, Integer> ids) {}

  private final Service service;
  private volatile Look last = new Look(-1, Map.of());

  WriteTargets(Service service) {
    this.service = service;
  }

  void ifSuited(Exchange exchange, WriteRequest write, Runnable store) {
    HttpHeaders headers = exchange.request.headers();
    var meant = WrittenFor.of(headers.get(HttpHeaderNames.CONTENT_TYPE, ""));
    if (meant.equals(WrittenFor.ANY)) {
      store.run();
      return;
    }
    if (!write.options().further.isEmpty()) {
      throw HttpError.badRequest(
          "a Content-Type that names a dataset's id or tags is for one dataset");
    }
    String dataset = write.options().dataset;
    long named = AdminCutHeader.namedBy(exchange);
    boolean reached = named <= service.adminCut();
    long commandCut = service.commandCut();
    Look look = last;
    if (look.commandCut == commandCut
        && reached
        && named >= commandCut
        && meant.suitsDataset(look.ids.get(dataset))
        && meant.suits(write.options().tags())) {
      store.run();
      return;
    }
    exchange.await(
        service.datasets(),
        all -> {
          last = new Look(commandCut, all.ids());
          if (!meant.suitsDataset(all.ids().get(dataset))) {
            throw new HttpError(
                HttpError.Code.NOT_FOUND,
                "the dataset "
                    + dataset
                    + " was deleted during the "
                    + (meant.tagsDigest() == null ? "restore" : "load"));
          }
          if (!meant.suits(Objects.requireNonNullElse(all.tags(dataset), Tags.NONE))) {
            throw HttpError.badRequest(
                "the tags of dataset " + dataset + " have changed since these rows were read");
          }
          store.run();
        });
  }
}
