package io.gridfold.client;

import java.io.ByteArrayOutputStream;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** The JSON bodies of requests and replies. Decimals stay exact. */
final class Json {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .build();

  private Json() {}

  static <T> T read(byte[] reply, Class<T> type) {
    try {
      return MAPPER.readValue(reply, type);
    } catch (JacksonException e) {
      throw new GridfoldException(200, "the reply is not Gridfold's; check the URL", e);
    }
  }

  static WriteResult writeResult(byte[] reply) {
    JsonNode tree = read(reply, JsonNode.class);
    if (!tree.has("accepted") || !tree.has("cut")) {
      throw new GridfoldException(200, "the reply is no acknowledgement; check the URL", null);
    }
    return new WriteResult(
        tree.path("accepted").asLong(),
        tree.path("cut").asLong(),
        tree.path("rejected").asLong(0),
        tree.path("errors")
            .valueStream()
            .map(error -> MAPPER.treeToValue(error, WriteResult.BadRow.class))
            .toList());
  }

  static String errorMessage(int status, byte[] reply) {
    String otherwise = "HTTP status " + status;
    try {
      return MAPPER.readTree(reply).path("error").path("message").asString(otherwise);
    } catch (JacksonException e) {
      return otherwise;
    }
  }

  static byte[] readings(List<Reading> readings) {
    var out = new ByteArrayOutputStream(112 * readings.size());
    try (JsonGenerator json = MAPPER.createGenerator(out)) {
      json.writeStartArray();
      for (Reading reading : readings) {
        json.writeStartObject()
            .writeStringProperty("sensor", reading.sensor())
            .writeNumberProperty("time", reading.time().toEpochMilli())
            .writeNumberProperty("lat", reading.lat())
            .writeNumberProperty("lon", reading.lon())
            .writeNumberProperty("value", reading.value())
            .writeEndObject();
      }
      json.writeEndArray();
    }
    return out.toByteArray();
  }
}
