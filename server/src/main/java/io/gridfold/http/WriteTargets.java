package io.gridfold.http;

import io.gridfold.api.Service;
import io.gridfold.input.WrittenFor;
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
  /** The datasets' ids for the clients that have seen this admin cut. */
  private record Look(String adminCut, Map<String, Integer> ids) {}

  private final Service service;
  private volatile Look last = new Look("", Map.of());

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
    String dataset = write.dataset();
    String adminCut = Long.toString(service.adminCut());
    Look look = last;
    if (look.adminCut.equals(adminCut)
        && adminCut.equals(headers.get("Gridfold-Admin-Cut"))
        && meant.suitsDataset(look.ids.get(dataset))
        && meant.suits(write.options().tags())) {
      store.run();
      return;
    }
    exchange.await(
        service.datasets(),
        all -> {
          last = new Look(adminCut, all.ids());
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
