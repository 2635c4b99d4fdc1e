package io.gridfold.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import io.gridfold.api.Service;
import io.gridfold.client.Gridfold;
import io.gridfold.client.Query;
import io.gridfold.input.CsvStream;
import io.gridfold.input.export.BackupWriter;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** A proxy ends a part of an export as it would end a whole one. */
class WholeDownloadTest {
  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "a.json.gz", "a.parquet"})
  void theCommandLeavesNoFile(String name, @TempDir Path dir) throws IOException {
    HttpServer proxy = startCuttingProxy();
    try {
      var command =
          CommandLine.populateCommand(
              new ExportCommand(),
              "--dataset=a",
              "--url=http://127.0.0.1:" + proxy.getAddress().getPort(),
              "--output=" + dir.resolve(name));
      assertTrue(assertThrows(IOException.class, command::call).getMessage().contains("broke off"));
      assertFalse(Files.exists(dir.resolve(name)));
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void theJavaClientThrows() throws IOException {
    HttpServer proxy = startCuttingProxy();
    var client = Gridfold.at(List.of("http://127.0.0.1:" + proxy.getAddress().getPort())).build();
    try (var download = client.export(Query.of("a"))) {
      assertThrows(IOException.class, download::readAllBytes);
    } finally {
      proxy.stop(0);
    }
  }

  private static HttpServer startCuttingProxy() throws IOException {
    String whole = export(100);
    byte[] text = whole.substring(0, whole.lastIndexOf("\"two")).getBytes(UTF_8);
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          byte[] part =
              String.valueOf(exchange.getRequestURI().getQuery()).contains("format=pages")
                  ? pagesWithoutEnd()
                  : text;
          exchange.getResponseHeaders().add("Gridfold-Cut", "7");
          exchange.sendResponseHeaders(200, part.length);
          exchange.getResponseBody().write(part);
          exchange.close();
        });
    proxy.start();
    return proxy;
  }

  private static byte[] pagesWithoutEnd() {
    var dataset = new Service.DatasetInfo("a", 0, 0, Tags.NONE);
    var writer = new BackupWriter(new Service.Catalog(7, List.of(dataset)), true);
    var bytes = new ByteArrayOutputStream();
    bytes.writeBytes(writer.start());
    bytes.writeBytes(writer.page("a", rows(100)));
    return bytes.toByteArray();
  }

  private static Rows rows(int size) {
    var rows = new RowsBuilder(size);
    for (int n = 0; n < size; n++) {
      rows.add("two\nlines", Samples.START_MILLIS + n, n, n, n);
    }
    return rows.build();
  }

  private static String export(int size) {
    var stream = new CsvStream(Tags.NONE);
    return new String(stream.page(rows(size)), UTF_8) + new String(stream.end(), UTF_8);
  }
}
