package io.gridfold.http.query;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.breakdown.WindowTallies;
import io.gridfold.breakdown.WindowTallies.Distribution;
import io.gridfold.breakdown.WindowTallies.MiddleSensor;
import io.gridfold.http.exchange.Permit;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Parameters;
import io.gridfold.input.text.Decimals;
import io.gridfold.reading.Breakdown;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The figures that a request wants beyond the totals.
 *
 * @param percentiles in hundredths of a percent
 */
record Extras(List<Integer> percentiles, boolean sensors) {
  static final Extras NONE = new Extras(List.of(), false);

  /** Distinct pairs of a window and a value, or a sensor, that one request may add up. */
  private static final int MOST_VALUE_PAIRS = 1_000_000;

  private static final int MOST_SENSOR_PAIRS = 20_000_000;

  /** How many times a request that reads every row counts against its token's rate. */
  private static final int WEIGHT = 10;

  private static final int MOST_PERCENTILES = 9;
  private static final int WHOLE = 10_000;
  private static final Pattern PERCENTILE = Pattern.compile("\\d{1,3}(\\.\\d{1,2})?");

  static Extras parse(Parameters parameters) {
    boolean sensors =
        parameters.get("with") != null && parameters.oneOf("with", "sensors").equals("sensors");
    if (!(parameters.get("percentiles") instanceof String listed)) {
      return sensors ? new Extras(List.of(), true) : NONE;
    }
    List<Integer> percentiles =
        Stream.of(listed.split(",", -1)).map(String::strip).map(Extras::percentile).toList();
    if (percentiles.size() > MOST_PERCENTILES
        || Set.copyOf(percentiles).size() < percentiles.size()) {
      throw HttpError.badRequest(
          "percentiles may list "
              + MOST_PERCENTILES
              + " at most, each once, but is "
              + quote(listed));
    }
    return new Extras(percentiles, sensors);
  }

  private static int percentile(String text) {
    int hundredths =
        PERCENTILE.matcher(text).matches() ? new BigDecimal(text).movePointRight(2).intValue() : 0;
    if (hundredths < 1 || hundredths > WHOLE) {
      throw HttpError.badRequest(
          "a percentile must be above 0 and at most 100, with up to two decimals, but got "
              + quote(text));
    }
    return hundredths;
  }

  /** What such a request claims, given its cells, or its regions times its windows. */
  static long weighed(long figures) {
    return WEIGHT * Permit.PARTS_A_REQUEST * Math.ceilDiv(figures, Permit.PARTS_A_REQUEST);
  }

  long mostReadings() {
    return sensors ? Breakdown.MOST_ROWS_BY_SENSOR : Breakdown.MOST_ROWS_BY_VALUE;
  }

  boolean isEmpty() {
    return percentiles.isEmpty() && !sensors;
  }

  /** The figures' names, in order. */
  List<String> names() {
    if (isEmpty()) {
      return List.of();
    }
    return Stream.concat(
            percentiles.stream()
                .map(one -> "p" + BigDecimal.valueOf(one, 2).stripTrailingZeros().toPlainString()),
            sensors ? Stream.of("sensors", "sensor_median") : Stream.empty())
        .toList();
  }

  /** A body's regions are never divided among parts, as the URL's place may be. */
  Breakdown breakdown(Scope scope, Windows windows) {
    boolean middleOnly = sensors && scope.features() != null && windows.count() == 1;
    return new Breakdown(
        !percentiles.isEmpty(),
        sensors,
        false,
        middleOnly,
        windows.stretches(),
        Breakdown.MOST_WORDS);
  }

  /** Throws a 413 if windows with so many readings together are too many to scan. */
  void requireFew(long readings) {
    long most = mostReadings();
    if (readings > most) {
      throw tooLarge(
          "%s may scan %d readings, but the windows' counts add up to %d"
              .formatted(sensors ? "with=sensors" : "percentiles", most, readings));
    }
  }

  static HttpError tooLarge(String limit) {
    return new HttpError(
        HttpError.Code.TOO_LARGE, limit + "; ask for a smaller place or a shorter time");
  }

  /** How many distinct pairs the windows so far have had. */
  static final class Pairs {
    private long ofValues;
    private long ofSensors;
  }

  /**
   * Adds the figures of a window with so many readings to a list, each as a number's text or as
   * nothing for null. Throws a 413 once there have been too many pairs.
   */
  void addFigures(WindowTallies window, long count, List<String> figures, Pairs pairs) {
    Distribution values = count == 0 || percentiles.isEmpty() ? null : window.distribution();
    pairs.ofValues += values == null ? 0 : values.valuesE6().length;
    for (int hundredths : percentiles) {
      figures.add(
          values == null ? "" : Decimals.value(values.at(Math.ceilDiv(hundredths * count, WHOLE))));
    }
    if (sensors && count == 0) {
      figures.addAll(List.of("0", ""));
    } else if (sensors) {
      MiddleSensor middle = window.middleSensor();
      pairs.ofSensors += middle.sensors();
      figures.add(Integer.toString(middle.sensors()));
      figures.add(Figures.averageText(middle.sumE6(), middle.count()));
    }
    String limit = "%s may count %d distinct pairs of window and %s, but this has more";
    if (pairs.ofValues > MOST_VALUE_PAIRS) {
      throw tooLarge(limit.formatted("percentiles", MOST_VALUE_PAIRS, "value"));
    }
    if (pairs.ofSensors > MOST_SENSOR_PAIRS) {
      throw tooLarge(limit.formatted("with=sensors", MOST_SENSOR_PAIRS, "sensor"));
    }
  }
}
