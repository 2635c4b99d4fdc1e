package io.gridfold.http.text;

import static io.gridfold.input.text.BadInputException.quote;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.api.Service;
import io.gridfold.input.row.InputOptions;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a request's URL says.
 *
 * @param name the dataset, node or file in the path, or empty
 * @param sensors every value of {@code sensor=}, which alone may be repeated
 */
public record Parameters(String name, Map<String, String> values, List<String> sensors) {
  public Parameters(String name, Map<String, String> values) {
    this(name, values, List.of());
  }

  /** Reads a request's target as Netty gives it, each byte as a character. */
  public static QueryStringDecoder decoder(String rawTarget) {
    // curl sends UTF-8 unescaped.
    String target = new String(rawTarget.getBytes(ISO_8859_1), UTF_8);
    return QueryStringDecoder.builder().semicolonIsNormalChar(true).build(target);
  }

  /** Refuses a parameter that is unknown or repeated: ignoring it would answer another question. */
  public static Parameters of(
      String rawName, QueryStringDecoder uri, @Nullable List<String> known) {
    if (known == null) {
      return new Parameters(rawName, Map.of());
    }
    try {
      var values = new HashMap<String, String>();
      uri.parameters()
          .forEach((key, given) -> {
            if (!known.contains(InputOptions.listedAs(key))) {
              throw HttpError.badRequest(
                  "unknown parameter "
                      + quote(key)
                      + "; this path takes "
                      + (known.isEmpty() ? "none" : String.join(", ", known)));
            }
            if (given.size() > 1 && !key.equals("sensor")) {
              throw repeated(key);
            }
            values.put(key, given.getFirst());
          });
      return new Parameters(
          QueryStringDecoder.decodeComponent(rawName),
          values,
          uri.parameters().getOrDefault("sensor", List.of()));
    } catch (IllegalArgumentException e) {
      throw HttpError.badRequest("the URL has a broken % escape; a plain % is written %25");
    }
  }

  private static HttpError repeated(String key) {
    return HttpError.badRequest("the parameter " + key + " is given more than once");
  }

  /** Those of a write, whose {@code sensor} names one column. */
  public Map<String, String> inputOptions() {
    if (sensors.size() > 1) {
      throw repeated("sensor");
    }
    return values;
  }

  public String dataset() {
    return requireName("a dataset's name", name);
  }

  public static String requireName(String what, String text) {
    if (!Service.DATASET_NAME.matcher(text).matches()) {
      throw HttpError.badRequest(
          what + " must match " + Service.DATASET_NAME + ", but got " + quote(text));
    }
    return text;
  }

  public @Nullable String get(String key) {
    return values.get(key);
  }

  public boolean isRelativeToNow() {
    return QueryTimes.isRelative(values.getOrDefault("from", ""))
        || QueryTimes.isRelative(values.getOrDefault("to", ""));
  }

  public String require(String key) {
    String value = values.get(key);
    if (value == null) {
      throw HttpError.badRequest("the parameter " + key + " is missing");
    }
    return value;
  }

  /** One that must be there, and be a whole number within these bounds. */
  public long number(String key, long least, long most) {
    String text = require(key);
    long number = text.matches("0*[0-9]{1,18}") ? Long.parseLong(text) : -1;
    if (number < least || number > most) {
      throw HttpError.badRequest(
          "%s must be a whole number%s, but got %s"
              .formatted(
                  key,
                  most == Long.MAX_VALUE ? "" : " from " + least + " to " + most,
                  quote(text)));
    }
    return number;
  }

  /** The same for one that may be left out. */
  public long number(String key, long least, long most, long otherwise) {
    return get(key) == null ? otherwise : number(key, least, most);
  }

  /** One of some words, of which the first is the default. */
  public String oneOf(String key, String... words) {
    String value = values.getOrDefault(key, words[0]);
    if (!Arrays.asList(words).contains(value)) {
      throw HttpError.badRequest(
          key + " must be " + String.join(" or ", words) + ", but got " + quote(value));
    }
    return value;
  }
}
