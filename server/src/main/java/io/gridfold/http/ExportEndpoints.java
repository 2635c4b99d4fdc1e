package io.gridfold.http;

import io.gridfold.api.Export;
import io.gridfold.api.Service;
import io.gridfold.input.BackupWriter;
import io.gridfold.input.CsvExport;
import io.gridfold.input.CsvStream;
import io.gridfold.reading.Box;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Serves {@code readings} and {@code backup}. One page is fetched while the one before is printed
 * and sent, so a stream holds two however slowly it is read.
 */
record ExportEndpoints(Service service) {
  static final List<String> PARAMETERS = Scope.withRegions(List.of("bbox", "from", "to", "tz"));

  /** A stream's share is taken at its start, since a refusal in the middle would break it. */
  private static final int STREAM_BYTES = 4 << 20;

  private record Form(
      String type,
      byte[] start,
      Function<Export.Page, byte[]> page,
      Supplier<byte[]> end,
      byte[] brokenStart,
      byte[] brokenEnd) {}

  void readings(Exchange exchange, Parameters parameters) {
    String dataset = parameters.dataset();
    Scope scope = Scope.parse(exchange, service, parameters);
    List<Box> boxes =
        scope.area().boxes(TimeRange.parse(parameters, parameters.nowMillis(service)));
    exchange.permit.claim(scope, 1);
    scope.lease(exchange.lease);

    open(
        exchange,
        "an export",
        () -> service.export(dataset, boxes, scope.selection()),
        catalog -> {
          scope.tags().requireUnchanged();
          var csv = new CsvStream(Objects.requireNonNull(catalog.tags(dataset)));
          return new Form(
              "text/csv; charset=utf-8",
              new byte[0],
              page -> csv.page(page.rows()),
              csv::end,
              CsvExport.brokenStart(),
              CsvExport.brokenEnd());
        });
  }

  void backup(Exchange exchange) {
    open(
        exchange,
        "a backup",
        service::exportAll,
        catalog -> {
          var writer = new BackupWriter(catalog);
          return new Form(
              "application/octet-stream",
              writer.start(),
              page -> writer.page(page.dataset(), page.rows()),
              writer::end,
              new byte[0],
              new byte[0]);
        });
  }

  private static void open(
      Exchange exchange,
      String what,
      Supplier<CompletableFuture<Export>> opener,
      Function<Service.Catalog, Form> forms) {
    exchange.lease.grow(STREAM_BYTES);
    CompletableFuture<Export> opened = opener.get();
    exchange.onEnd(() -> {
      var _ = opened.thenAccept(Export::close);
    });
    exchange.await(
        opened,
        export ->
            // A failure to read the first page can still be a status.
            exchange.await(
                export.next(),
                first -> {
                  exchange
                      .permit
                      .log()
                      .accept(
                          "began "
                              + what
                              + " at cut "
                              + export.catalog().cut()
                              + ": "
                              + Usage.describe(exchange.request));
                  Form form = forms.apply(export.catalog());
                  exchange.replyHeaders.set("Gridfold-Cut", export.catalog().cut());
                  exchange.markFailureWith(form.brokenStart());
                  exchange.startStream(form.type());
                  exchange.stream(form.start(), () -> send(exchange, export, form, first));
                }));
  }

  private static void send(
      Exchange exchange, Export export, Form form, Optional<Export.Page> page) {
    if (page.isEmpty()) {
      exchange.stream(form.end().get(), exchange::endStream);
      return;
    }
    CompletableFuture<Optional<Export.Page>> following = export.next();
    exchange.compute(
        2L * page.get().rows().heapBytes(),
        () -> form.page().apply(page.get()),
        bytes -> {
          if (bytes.length > 0) {
            exchange.markFailureWith(form.brokenEnd());
          }
          exchange.stream(
              bytes, () -> exchange.await(following, next -> send(exchange, export, form, next)));
        });
  }
}
