package io.gridfold.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Json;
import io.gridfold.reading.Rows;
import io.gridfold.reading.SensorSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads the sensors that a query chooses. No message repeats an id. Any thread may call. */
final class SensorChoice {
  private static final int MOST = 10_000;

  /** Enough for the most ids with every byte escaped. */
  static final int BODY_BYTES = 4 << 20;

  private SensorChoice() {}

  /** Null, which stands for all sensors, if there are no ids. */
  static @Nullable SensorSet of(List<String> ids) {
    ids.forEach(SensorChoice::check);
    return ids.isEmpty() ? null : SensorSet.of(ids);
  }

  private static String check(String id) {
    byte[] bytes = id.getBytes(UTF_8);
    if (bytes.length == 0
        || bytes.length > Rows.MAX_SENSOR_BYTES
        || !new String(bytes, UTF_8).equals(id)) {
      throw HttpError.badRequest(
          "sensor must have 1 to " + Rows.MAX_SENSOR_BYTES + " bytes of UTF-8");
    }
    return id;
  }

  /** An id may be a whole number, as in a write. */
  static SensorSet ofBody(byte[] text) {
    try (JsonParser in = Json.parser(text)) {
      require(in.nextToken() == JsonToken.START_OBJECT && "sensors".equals(in.nextName()));
      require(in.nextToken() == JsonToken.START_ARRAY);
      var ids = new ArrayList<String>();
      for (JsonToken next = in.nextToken(); next != JsonToken.END_ARRAY; next = in.nextToken()) {
        require(next == JsonToken.VALUE_STRING || next == JsonToken.VALUE_NUMBER_INT);
        if (ids.size() == MOST) {
          throw new HttpError(
              HttpError.Code.TOO_LARGE,
              "a request may choose " + MOST + " sensors; send it in parts");
        }
        ids.add(check(in.getString()));
      }
      require(!ids.isEmpty() && in.nextToken() == JsonToken.END_OBJECT && in.nextToken() == null);
      return SensorSet.of(ids);
    } catch (JacksonException fault) {
      throw Json.refusal(fault);
    }
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw HttpError.badRequest(
          "the body must be {\"sensors\": [...]} with 1 to " + MOST + " ids, and nothing else");
    }
  }
}
