package io.gridfold.client;

import java.io.ByteArrayOutputStream;
import java.util.Base64;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  /** More than a node takes, so a sensor or a tag that is cut here is never stored. */
  private static final int MAX_CHARS = 65;

  private Json() {}

  static <T> T read(byte[] reply, Class<T> type) {
    try {
      return MAPPER.readValue(reply, type);
    } catch (JacksonException e) {
      throw new GridfoldException(200, "the reply is not Gridfold's; check the URL", e);
    }
  }

  static byte[] sensors(List<String> ids) {
    return MAPPER.writeValueAsBytes(Map.of("sensors", ids));
  }

  /** In the datasets' order. */
  static Map<String, WriteResult> writeResults(
      byte[] reply, List<String> datasets, Attempts attempts) {
    JsonNode tree = read(reply, JsonNode.class);
    var results = new LinkedHashMap<String, WriteResult>();
    for (String dataset : datasets) {
      JsonNode share = datasets.size() == 1 ? tree : tree.path("datasets").path(dataset);
      results.put(dataset, writeResult(tree, share, attempts));
    }
    return results;
  }

  private static WriteResult writeResult(JsonNode tree, JsonNode share, Attempts attempts) {
    if (!share.has("accepted") || !share.has("cut")) {
      throw new GridfoldException(200, "the reply is no acknowledgement; check the URL", null);
    }
    long cut = share.path("cut").asLong();
    return new WriteResult(
        share.path("accepted").asLong(),
        cut,
        tree.path("rejected").asLong(0),
        tree.path("errors")
            .valueStream()
            .map(error -> MAPPER.treeToValue(error, WriteResult.BadRow.class))
            .toList(),
        share.path("expired").asLong(0),
        attempts.othersMayCount() ? 0 : share.path("earliest_cut").asLong(cut),
        attempts.sent(),
        tree.path("passed_over").asLong(0),
        share.path("missing").asLong(0),
        share.path("erased").asLong(0),
        BitSet.valueOf(Base64.getDecoder().decode(share.path("erased_rows").asString(""))).stream()
            .boxed()
            .toList());
  }

  static String erasure(Query readings) {
    var members = new TreeMap<String, Object>(readings.parameters());
    if (!readings.sensors().isEmpty()) {
      members.put("sensors", readings.sensors());
    }
    return MAPPER.writeValueAsString(members);
  }

  static String errorMessage(int status, byte[] reply) {
    return ofError(reply, "message", "HTTP status " + status);
  }

  static String errorCode(byte[] reply) {
    return ofError(reply, "code", "");
  }

  private static String ofError(byte[] reply, String member, String otherwise) {
    try {
      return MAPPER.readTree(reply).path("error").path(member).asString(otherwise);
    } catch (JacksonException e) {
      return otherwise;
    }
  }

  private static String cut(String text) {
    // Without the mark, what is left might be valid once a node has dropped its blanks.
    return text.length() > MAX_CHARS ? text.substring(0, MAX_CHARS) + "\u2026" : text;
  }

  /** No declared name has a surrogate, and a lone one in a key would spoil the whole body. */
  private static void writeTag(JsonGenerator json, String name, String text) {
    if (name.chars().noneMatch(unit -> Character.isSurrogate((char) unit))) {
      json.writeStringProperty(cut(name), cut(text));
    }
  }

  static byte[] readings(List<Reading> readings) {
    var out = new ByteArrayOutputStream(112 * readings.size());
    try (JsonGenerator json = MAPPER.createGenerator(out)) {
      json.writeStartArray();
      for (Reading reading : readings) {
        // Whatever a reading holds, the node refuses it alone and not the whole body.

        json.writeStartObject().writeStringProperty("sensor", cut(reading.sensor()));
        if (Math.abs(reading.time().getEpochSecond()) < Long.MAX_VALUE / 1000) {
          json.writeNumberProperty("time", reading.time().toEpochMilli());
        } else {
          json.writeStringProperty("time", reading.time().toString());
        }
        json.writeNumberProperty("lat", reading.lat())
            .writeNumberProperty("lon", reading.lon())
            .writeNumberProperty("value", reading.value());
        reading.tags().forEach((tag, text) -> writeTag(json, tag, text));
        json.writeEndObject();
      }
      json.writeEndArray();
    }
    return out.toByteArray();
  }
}
