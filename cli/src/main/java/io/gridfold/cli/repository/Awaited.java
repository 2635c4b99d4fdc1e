package io.gridfold.cli.repository;

import io.gridfold.reading.Periods;
import io.gridfold.reading.Unrestored;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A series or file that an unfinished restore was reading, and the cut that it had. */
public record Awaited(String id, long cut) {
  private static final Pattern WORD = Pattern.compile("(.+)\\.([0-9]{1,18})");

  /** Those that a mark's source names after its first word. Nothing reaches a foreign word. */
  public static List<Awaited> by(String source) {
    return Stream.of(source.split(",", -1)).skip(1).map(Awaited::parse).toList();
  }

  public static String firstWordOf(String source) {
    return source.split(",", 2)[0];
  }

  public static List<Awaited> by(Unrestored marks) {
    return marks.bySource().keySet().stream()
        .flatMap(source -> by(source).stream())
        .distinct()
        .toList();
  }

  /** Those of the marks that name a series, at any cut. */
  public static Periods timesOf(String id, Unrestored marks) {
    return marks.bySource().keySet().stream()
        .filter(source -> by(source).stream().anyMatch(one -> one.id.equals(id)))
        .map(marks::of)
        .reduce(Periods.NONE, Periods::plus);
  }

  private static Awaited parse(String text) {
    Matcher word = WORD.matcher(text);
    return word.matches()
        ? new Awaited(word.group(1), Long.parseLong(word.group(2)))
        : new Awaited(text, Long.MAX_VALUE);
  }

  public String word() {
    return id + "." + cut;
  }

  boolean isReachedBy(Series series) {
    return series.id().equals(id) && series.source().at().cut() >= cut;
  }
}
