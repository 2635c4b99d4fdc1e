package io.gridfold.http;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.ServerState;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Json;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves the map page's files and the OpenAPI file from the class path. Any thread may call. */
final class StaticFiles {
  private static final String WEBJARS = "/META-INF/resources/webjars/";
  private static final Map<String, String> LIBRARIES =
      Map.of(
          "leaflet.js", WEBJARS + "leaflet/1.9.4/dist/leaflet.js",
          "leaflet.css", WEBJARS + "leaflet/1.9.4/dist/leaflet.css",
          "uplot.js", WEBJARS + "uplot/1.6.30/dist/uPlot.iife.min.js",
          "uplot.css", WEBJARS + "uplot/1.6.30/dist/uPlot.min.css");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "json", "application/json",
          "svg", "image/svg+xml");
  private static final Pattern FILE = Pattern.compile("[a-z-]+\\.([a-z]+)");

  private final @Nullable String baseMapUrl;
  private final Map<String, byte[]> files = new ConcurrentHashMap<>();

  StaticFiles(@Nullable String baseMapUrl) {
    this.baseMapUrl = baseMapUrl;
  }

  void serve(Exchange exchange, String name) {
    Matcher parts = FILE.matcher(name);
    String type = parts.matches() ? TYPES.get(parts.group(1)) : null;
    if (type == null) {
      throw missing(name);
    }
    exchange.replyHeaders.set(
        HttpHeaderNames.CONTENT_SECURITY_POLICY,
        "default-src 'self'; frame-ancestors 'none'; base-uri 'none'; img-src 'self' data:"
            + (baseMapUrl == null ? "" : " http: https:"));
    exchange.compute(
        ServerState.BULK_BYTES,
        () -> files.computeIfAbsent(name, StaticFiles::load),
        bytes -> exchange.reply(HttpResponseStatus.OK, type, bytes));
  }

  /** Needs the right to read, since a base map's URL often holds a key. */
  void settings(Exchange exchange) {
    exchange.replyJson(Json.object(out -> out.writeStringProperty("base_map_url", baseMapUrl)));
  }

  private static byte[] load(String name) {
    try (InputStream in =
        StaticFiles.class.getResourceAsStream(LIBRARIES.getOrDefault(name, name))) {
      if (in == null) {
        throw missing(name);
      }
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static HttpError missing(String name) {
    return new HttpError(HttpError.Code.NOT_FOUND, "the page has no file " + quote(name));
  }
}
