package io.gridfold.http.text;

import io.gridfold.input.text.InputLimits;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.ByteArrayBuilder;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Writes the JSON of replies, and parses that of queries. Any thread may call. */
public final class Json {
  public static final AsciiString TYPE = HttpHeaderValues.APPLICATION_JSON;
  private static final int BODY_DEPTH = 500;

  /** A reply repeats a bare geometry three levels deeper. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(BODY_DEPTH)
                  .maxNameLength(InputLimits.MAX_JSON_NAME_BYTES)
                  .maxStringLength(InputLimits.MAX_LINE_CHARS)
                  .build())
          .streamWriteConstraints(
              StreamWriteConstraints.builder().maxNestingDepth(BODY_DEPTH + 3).build())
          .build();

  public static final JsonMapper MAPPER =
      JsonMapper.builder(FACTORY)
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private Json() {}

  /** It does not look for repeated names, for which it would keep every name of a large body. */
  public static JsonParser parser(byte[] text) {
    return FACTORY.createParser(ObjectReadContext.empty(), text);
  }

  public static HttpError refusal(JacksonException fault) {
    return HttpError.badRequest(
        (fault instanceof StreamConstraintsException
                ? "the body is past a limit: "
                : "the body is not JSON: ")
            + fault.getOriginalMessage());
  }

  /** An object on one line, whose properties the caller writes. */
  public static byte[] object(Consumer<JsonGenerator> properties) {
    var bytes = new ByteArrayBuilder();
    try (JsonGenerator out = MAPPER.createGenerator(bytes)) {
      out.writeStartObject();
      properties.accept(out);
      out.writeEndObject();
      out.writeRaw('\n');
    }
    return bytes.toByteArray();
  }
}
