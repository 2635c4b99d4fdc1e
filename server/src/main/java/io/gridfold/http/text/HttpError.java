package io.gridfold.http.text;

import io.gridfold.api.Refusal;
import io.gridfold.env.FaultLog;
import io.gridfold.input.text.BadInputException;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** A refusal as the client sees it: a status, a code and a message that names the cause. */
public final class HttpError extends RuntimeException {
  /** The error codes, which are these names in lower case. */
  public enum Code {
    BAD_REQUEST(400),
    BAD_ROW(400),
    UNAUTHORIZED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    METHOD_NOT_ALLOWED(405),
    TIMEOUT(408),
    OUTDATED(409),
    CONFLICT(409),
    OVERTAKEN(412),
    TOO_LARGE(413),
    URL_TOO_LONG(414),
    UNSUPPORTED_MEDIA_TYPE(415),
    EXPECTATION_FAILED(417),
    EXPIRED(422),
    PARTIAL_WRITE(422),
    ADMIN_CUT_REQUIRED(428),
    OVERLOADED(429),
    RATE_LIMITED(429),
    HEADERS_TOO_LARGE(431),
    INTERNAL(500),
    UNAVAILABLE(503);

    public final int status;
    private final String word = name().toLowerCase(Locale.ROOT);

    Code(int status) {
      this.status = status;
    }

    public String word() {
      return word;
    }
  }

  public final Code code;
  private final long line;
  private volatile byte @Nullable [] json;

  public HttpError(Code code, String message) {
    this(code, message, 0);
  }

  /** An error on one line of the body, counted from 1. */
  HttpError(Code code, String message, long line) {
    super(message, null, false, false);
    this.code = code;
    this.line = line;
  }

  public static HttpError badRequest(String message) {
    return new HttpError(Code.BAD_REQUEST, message);
  }

  public static HttpError forbidden(String message) {
    return new HttpError(Code.FORBIDDEN, message);
  }

  public static HttpError overloaded(String cause) {
    return new HttpError(Code.OVERLOADED, cause + "; try again shortly");
  }

  /** Translates any failure. One that nobody expected is logged and becomes a 500. */
  public static HttpError of(Throwable failure) {
    return switch (unwrap(failure)) {
      case HttpError error -> error;
      case Refusal refusal ->
          new HttpError(
              switch (refusal.reason()) {
                case NOT_FOUND -> Code.NOT_FOUND;
                case INVALID -> Code.BAD_REQUEST;
                case TOO_LARGE -> Code.TOO_LARGE;
                case OUTDATED -> Code.OUTDATED;
                case CONFLICT -> Code.CONFLICT;
                case OVERTAKEN -> Code.OVERTAKEN;
                case ADMIN_CUT_REQUIRED -> Code.ADMIN_CUT_REQUIRED;
                case OVERLOADED -> Code.OVERLOADED;
                case UNAVAILABLE -> Code.UNAVAILABLE;
                case FAILED -> Code.INTERNAL;
              },
              String.valueOf(refusal.getMessage()));
      case BadInputException bad ->
          new HttpError(
              bad.line() > 0 ? Code.BAD_ROW : Code.BAD_REQUEST,
              String.valueOf(bad.getMessage()),
              bad.line());

      default -> {
        FaultLog.log(unwrap(failure), System.nanoTime());
        yield new HttpError(Code.INTERNAL, "the node failed on this request; its log says why");
      }
    };
  }

  /** The failure itself, which a future may have wrapped. */
  public static Throwable unwrap(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() instanceof Throwable cause
        ? unwrap(cause)
        : failure;
  }

  /** It is printed once, since a flood may share one refusal. */
  public byte[] toJson() {
    byte[] text = json;
    if (text == null) {
      text = Json.object(this::writeMember);
      json = text;
    }
    return text;
  }

  /** Writes the member {@code error} of a reply. */
  void writeMember(JsonGenerator out) {
    out.writeObjectPropertyStart("error");
    describe(out);
    out.writeEndObject();
  }

  void describe(JsonGenerator out) {
    out.writeStringProperty("code", code.word());
    out.writeStringProperty("message", getMessage());
    if (line > 0) {
      out.writeNumberProperty("line", line);
    }
  }
}
