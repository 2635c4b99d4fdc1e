package io.gridfold.http;

import static io.gridfold.input.text.BadInputException.quote;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.api.Erasure;
import io.gridfold.http.text.Area;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Json;
import io.gridfold.http.text.Parameters;
import io.gridfold.http.text.TimeRange;
import io.gridfold.input.text.Decimals;
import io.gridfold.input.text.Times;
import io.gridfold.reading.ErasureRule;
import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads an erasure's rule. Its members mean what an export's parameters do. */
final class ErasureBody {
  private static final List<String> MEMBERS =
      List.of("sensors", "from", "to", "bbox", "min_value", "max_value");

  private ErasureBody() {}

  static ErasureRule parse(byte[] bytes, int length, long nowMillis) {
    var members = new HashMap<String, String>();
    List<String> sensors = List.of();
    try (JsonParser json = Json.MAPPER.createParser(bytes, 0, length)) {
      require(json.nextToken() == JsonToken.START_OBJECT, "the body must be a JSON object");
      for (String name = json.nextName(); name != null; name = json.nextName()) {
        require(
            MEMBERS.contains(name) || name.equals("saved"),
            "an erasure has no " + quote(name) + "; it takes " + String.join(", ", MEMBERS));
        boolean listed = json.nextToken() == JsonToken.START_ARRAY;
        if (name.equals("sensors")) {
          require(listed, "sensors must be a list of ids");
          sensors = list(json, name);
          require(!sensors.isEmpty(), "sensors is empty; leave it out to erase those of all");
        } else {
          boolean edges = listed && name.equals("bbox");
          members.put(name, edges ? String.join(",", list(json, name)) : text(json, name));
        }
      }
      require(json.nextToken() == null, "the body must be one JSON object");
    } catch (JacksonException e) {
      throw Json.refusal(e);
    }
    if (members.get("saved") instanceof String text) {
      require(members.size() == 1 && sensors.isEmpty(), "saved is a whole rule, and stands alone");
      return saved(text, nowMillis);
    }
    return rule(members, sensors, nowMillis);
  }

  /** A restore's rule, which has no ids to give. */
  private static ErasureRule saved(String text, long nowMillis) {
    try {
      ErasureRule rule = ErasureRule.parse(text);
      require(rule.sensorCount() <= Erasure.MOST_SENSORS, "saved names too many sensors");
      // The clocks of the cluster that took it may have been ahead.
      require(
          rule.bounds().untilMillis() <= nowMillis + 366 * Times.DAY_MILLIS,
          "saved ends too far ahead");
      return rule;
    } catch (IllegalArgumentException _) {
      throw HttpError.badRequest("saved must be a rule as a backup has it");
    }
  }

  private static List<String> list(JsonParser json, String name) {
    var items = new ArrayList<String>();
    while (json.nextToken() != JsonToken.END_ARRAY) {
      if (items.size() == Erasure.MOST_SENSORS) {
        throw new HttpError(
            HttpError.Code.TOO_LARGE, "an erasure may name " + items.size() + " sensors at most");
      }
      items.add(text(json, "each of " + name));
    }
    return items;
  }

  /** A number keeps its digits as they were written. */
  private static String text(JsonParser json, String what) {
    JsonToken token = json.currentToken();
    require(
        token == JsonToken.VALUE_STRING || token.isNumeric(), what + " must be text or a number");
    return json.getString();
  }

  private static ErasureRule rule(Map<String, String> members, List<String> sensors, long now) {
    var parameters = new Parameters("", members);
    require(members.containsKey("to"), "an erasure needs to");
    require(members.containsKey("from") || !sensors.isEmpty(), "without sensors it needs from");
    require(!parameters.isRelativeToNow(), "from and to must be absolute, so that a repeat is one");
    TimeRange times = TimeRange.parse(parameters, now);
    require(times.edges()[0] < times.edges()[1], "from and to leave no time to erase");
    require(times.toMillis() <= now + Times.DAY_MILLIS, "to may be 24 hours ahead at most");
    for (String id : sensors) {
      require(
          !id.isEmpty() && id.getBytes(UTF_8).length <= Rows.MAX_SENSOR_BYTES,
          "a sensor must have 1 to " + Rows.MAX_SENSOR_BYTES + " bytes");
    }
    long minE6 = bound(members.get("min_value"), Long.MIN_VALUE);
    long maxE6 = bound(members.get("max_value"), Long.MAX_VALUE);
    require(minE6 <= maxE6, "min_value is above max_value");
    return ErasureRule.of(Area.parse(members.get("bbox")).boxes(times), minE6, maxE6, sensors);
  }

  private static long bound(@Nullable String value, long otherwise) {
    return value == null ? otherwise : Decimals.parseBound(value, Decimals.VALUE_SCALE);
  }

  private static void require(boolean fine, String otherwise) {
    if (!fine) {
      throw HttpError.badRequest(otherwise);
    }
  }
}
