package io.gridfold.http.text;

import io.netty.handler.codec.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** The paths, tokens and refusals that the clients of InfluxDB 1 and 2 expect. */
public final class InfluxDialect {
  public static final String V1_PATH = "/write";
  public static final String V2_PATH = "/api/v2/write";

  private static final String TOKEN = "Token ";
  private static final String BASIC = "Basic ";

  private InfluxDialect() {}

  public static boolean isTargetOf(HttpRequest request) {
    return request.uri().startsWith(V1_PATH + "?") || request.uri().startsWith(V2_PATH + "?");
  }

  /**
   * The status of a refusal on either path. Telegraf drops a batch that gets any 4xx, but for 401,
   * 403 and 429 on version 2's. So a refusal that a resend would mend must have none.
   */
  public static int status(String uri, HttpError.Code code) {
    boolean passing = code.status == 408 || (code.status == 429 && uri.startsWith(V1_PATH));
    return passing ? HttpError.Code.UNAVAILABLE.status : code.status;
  }

  /**
   * The body of a refusal on either path. Version 2's clients look for the code and the message at
   * the top, and version 1's for a text in {@code error}.
   */
  public static byte[] errorJson(String uri, HttpError error) {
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
    if (code.status == HttpError.Code.PARTIAL_WRITE.status) {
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
  public static @Nullable String token(String authorization) {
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
}
