package io.gridfold.http;

import io.gridfold.api.Service;
import io.gridfold.input.InputFormat;
import io.gridfold.input.InputOptions;
import io.gridfold.input.Parsed;
import io.netty.handler.codec.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Speaks as the clients of InfluxDB 1 and 2 expect, on the two paths that they write to. */
final class InfluxWrites {
  static final String V1_PATH = "/write";
  static final String V2_PATH = "/api/v2/write";

  private static final List<String> READ =
      List.of(
          "precision",
          "sensor",
          "lat",
          "lon",
          "value",
          "exponents",
          "hemispheres",
          "constant",
          InputOptions.ANY_TAG,
          "unknown");

  /** Clients send these unasked, and they mean nothing here. */
  private static final List<String> IGNORED =
      List.of("org", "orgID", "rp", "consistency", "u", "p");

  static final List<String> V1_PARAMETERS = parameters("db");
  static final List<String> V2_PARAMETERS = parameters("bucket");

  /** Any other name after a slash may be that of another quantity. */
  private static final Pattern DEFAULT_POLICY = Pattern.compile("/(autogen)?$");

  private static final String TOKEN = "Token ";
  private static final String BASIC = "Basic ";

  private InfluxWrites() {}

  private static List<String> parameters(String dataset) {
    return Stream.of(List.of(dataset), IGNORED, READ).flatMap(List::stream).toList();
  }

  static boolean isTargetOf(HttpRequest request) {
    return request.uri().startsWith(V1_PATH + "?") || request.uri().startsWith(V2_PATH + "?");
  }

  /**
   * The body of a refusal on either path. Version 2's clients look for the code and the message at
   * the top, and version 1's for a text in {@code error}.
   */
  static byte[] errorJson(String uri, HttpError error) {
    return Json.object(out -> {
      error.describe(out);
      if (uri.startsWith(V1_PATH)) {
        out.writeStringProperty("error", leadingWords(error.code) + error.getMessage());
      } else {
        error.writeMember(out);
      }
    });
  }

  /**
   * Version 1's Java client heeds no status. It sends a batch again, and holds back all later ones,
   * unless the text has one of InfluxDB's phrases for a lasting refusal.
   */
  private static String leadingWords(HttpError.Code code) {
    if (code == HttpError.Code.EXPIRED) {
      return ""; // Its message has the phrase.
    }
    return switch (code.status) {
      case 401, 403 -> "authorization failed: ";
      case 404 -> "database not found: ";
      case 408, 409, 429 -> "";
      default -> code.status < 500 ? "unable to parse: " : "";
    };
  }

  /** The token in either version's Authorization header. Version 1 has it as the password. */
  static @Nullable String token(String authorization) {
    if (authorization.regionMatches(true, 0, TOKEN, 0, TOKEN.length())) {
      // Version 2's clients put a user before it when they are set up for version 1.
      return authorization
          .substring(Math.max(TOKEN.length(), authorization.lastIndexOf(':') + 1))
          .strip();
    }
    if (!authorization.regionMatches(true, 0, BASIC, 0, BASIC.length())) {
      return null;
    }
    try {
      byte[] bytes = Base64.getDecoder().decode(authorization.substring(BASIC.length()).strip());
      String userAndPassword = new String(bytes, StandardCharsets.UTF_8);
      return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  /** A bucket may be a database and its retention policy, as in {@code speed/autogen}. */
  static String dataset(Parameters parameters, String datasetParameter) {
    String name = parameters.require(datasetParameter);
    return DEFAULT_POLICY.matcher(name).replaceFirst("");
  }

  /** The Content-Type is not looked at, since the clients send several. */
  static WriteRequest request(
      Exchange exchange, Service service, Parameters parameters, String datasetParameter) {
    String dataset =
        new Parameters(dataset(parameters, datasetParameter), parameters.values()).dataset();
    var options = new HashMap<>(parameters.values());
    options.keySet().removeIf(name -> !READ.contains(InputOptions.listedAs(name)));
    options.remove("precision", "");
    return new WriteRequest(
        dataset,
        InputFormat.LINE,
        InputOptions.ofRequest(options, KnownTags.of(exchange, service, dataset).use())
            .forDataset(dataset),
        InfluxWrites::reply);
  }

  private static void reply(Exchange exchange, Parsed parsed, Service.Written written) {
    exchange.replyHeaders.set("Gridfold-Cut", written.cut());
    if (written.earliestCut() < written.cut()) {
      exchange.replyHeaders.set("Gridfold-Earliest-Cut", written.earliestCut());
    }
    if (written.expired() > 0) {
      // Clients know a partial write by these first words, and do not send it again.
      throw new HttpError(
          HttpError.Code.EXPIRED,
          "partial write: points beyond retention policy dropped="
              + written.expired()
              + "; the other "
              + (parsed.rows().size() - written.expired())
              + " are stored");
    }
    exchange.replyNoContent();
  }
}
