package io.gridfold.bench.run;

import static java.util.stream.Collectors.joining;

import io.gridfold.bench.load.Queries;
import io.gridfold.bench.load.Tally;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Gatherers;

/** Results as short lines of text. */
public final class Lines {
  static final String LEGEND = "latencies are p50/p99/p99.9/max in ms";
  private static final List<String> KINDS =
      List.of("plain", "series", "street", "district", "city", "region", Tally.HEAT_MAPS);
  private static final List<String> COSTS =
      List.of("cores", "memory_a_reading", "bytes_a_reading", "folders_a_copy", "nodes_unmeasured");
  private static final double NOTABLE_QUEUE_MS = 50;
  private static final int WORST_NODES = 3;
  private static final int MOST_COLUMNS = 15;

  private Lines() {}

  /** Three significant digits, with M for millions. */
  public static String number(double value) {
    if (!Double.isFinite(value)) {
      return "" + value;
    }
    if (value >= 1e6) {
      return number(value / 1e6) + "M";
    }
    return new BigDecimal(value).round(new MathContext(3)).stripTrailingZeros().toPlainString();
  }

  public static String spread(Tally.Spread spread) {
    return String.join(
        "/",
        millis(spread.p50Ms()),
        millis(spread.p99Ms()),
        millis(spread.p999Ms()),
        millis(spread.maxMs()));
  }

  private static String millis(double value) {
    return number(Math.rint(value * 10) / 10);
  }

  static String figures(Map<String, Double> figures) {
    return figures.entrySet().stream()
        .map(figure -> figure.getKey() + " " + number(figure.getValue()))
        .collect(joining(", "));
  }

  static String step(StepResult step) {
    Double lag = step.cluster().get("lag_p99_ms");
    return "%s: %s q/s %s, %d missed%s%s; %s rows/s%s ack %s, stall %s%s%s%s"
        .formatted(
            step.name(),
            number(step.answeredPerSecond()),
            spread(step.latency(Tally.QUERIES)),
            step.count(Tally.MISSES),
            boxes(step.latency(Tally.NEW_BOXES), step.latency(Tally.SAVED_BOXES)),
            step.searchMicros().map(micros -> "; search " + number(micros) + " us").orElse(""),
            number(step.acknowledgedPerSecond()),
            step.heldFeed() ? "" : " (of " + number(step.feedRate()) + ")",
            spread(step.latency(Tally.ACKS)),
            millis(step.latency(Tally.ACK_GAPS).maxMs()),
            refusedWrites(step),
            lag != null ? "; lag p99 " + number(lag) : "",
            step.note().isEmpty() ? "" : "; " + step.note());
  }

  /** Whether the load was held, at what cost, and how each minute went. */
  static String outcome(StepResult step) {
    var costs = new LinkedHashMap<>(step.cluster());
    costs.keySet().removeIf(name -> !COSTS.contains(name) && !name.startsWith("old_"));
    return "  "
        + held(step)
        + (costs.isEmpty() ? "" : "; " + figures(costs))
        + (step.minutes().isEmpty() ? "" : "\n  " + minutes(step.minutes()));
  }

  private static String held(StepResult step) {
    List<String> missed = step.missed(Goal.HELD);
    return missed.isEmpty() ? "held" : "NOT held (" + String.join(", ", missed) + ")";
  }

  /** A phase in one line, since a summary has many. */
  static String phase(StepResult phase) {
    return "%s: %s"
        .formatted(
            phase.name(),
            joined(
                    List.of(
                        service(phase),
                        "%s rows/s%s ack p99 %s%s"
                            .formatted(
                                number(phase.acknowledgedPerSecond()),
                                phase.heldFeed() ? "" : " (of " + number(phase.feedRate()) + ")",
                                millis(phase.latency(Tally.ACKS).p99Ms()),
                                refusedWrites(phase)),
                        phase.meets(Goal.HELD) ? "held" : "NOT held",
                        phase.note()))
                + (phase.minutes().isEmpty() ? "" : "\n  " + minutes(phase.minutes())));
  }

  /** What became of the queries, and what would have if none had waited for a connection. */
  private static String service(StepResult step) {
    Tally.Spread answers = step.latency(Tally.ANSWERS);
    long offered = step.latency(Tally.QUERIES).count();
    long good = step.count(Tally.GOOD);
    Tally.Spread queued = step.latency(Tally.QUEUED);
    var others = new TreeMap<>(step.counts());
    others.remove(Tally.MISSES + ": 429");
    return "good %s/s (%s) %s%s%s%s%s"
        .formatted(
            number((double) good / step.seconds()),
            offered == 0 ? "no queries" : Math.floorDiv(100 * good, offered) + "%",
            spread(answers),
            answers.count() == good ? "" : ", " + (answers.count() - good) + " late",
            refusals(step.latency(Tally.REFUSALS)),
            misses(others),
            queued.p99Ms() < NOTABLE_QUEUE_MS
                ? ""
                : "; queued p99 %s, once sent good %s/s%s"
                    .formatted(
                        millis(queued.p99Ms()),
                        number((double) step.count(Tally.GOOD_ONCE_SENT) / step.seconds()),
                        refusals(step.latency(Tally.REFUSALS_ONCE_SENT))));
  }

  /** How many got 429, and its p50 and p99. */
  static String refusals(Tally.Spread times) {
    return times.count() == 0
        ? ""
        : ", 429 x%d in %s/%s"
            .formatted(times.count(), millis(times.p50Ms()), millis(times.p99Ms()));
  }

  private static String refusedWrites(StepResult step) {
    long refused = step.count(Tally.REFUSED_WRITES);
    return refused == 0
        ? ""
        : ", " + refused + " refused" + refusals(step.latency(Tally.WRITE_REFUSALS));
  }

  /** Those of some notes that say anything. */
  static String joined(List<String> notes) {
    return notes.stream().filter(note -> !note.isEmpty()).collect(joining("; "));
  }

  /** A long step's minutes share columns, each of which shows its worst. */
  private static String minutes(List<StepResult> minutes) {
    int together = Math.ceilDiv(minutes.size(), MOST_COLUMNS);
    List<List<StepResult>> columns =
        minutes.stream().gather(Gatherers.windowFixed(together)).toList();
    return "%d of %d minutes held; %s: p99 %s; p99.9 %s; ack p99 %s; missed %s; refused %s"
        .formatted(
            minutes.stream().filter(minute -> minute.meets(Goal.HELD)).count(),
            minutes.size(),
            together == 1 ? "in each" : "the worst of each " + together,
            row(columns, minute -> minute.latency(Tally.QUERIES).p99Ms()),
            row(columns, minute -> minute.latency(Tally.QUERIES).p999Ms()),
            row(columns, minute -> minute.latency(Tally.ACKS).p99Ms()),
            row(columns, minute -> (double) minute.count(Tally.MISSES)),
            row(columns, minute -> (double) minute.count(Tally.REFUSED_WRITES)));
  }

  private static String row(List<List<StepResult>> columns, ToDoubleFunction<StepResult> figure) {
    List<String> worst =
        columns.stream()
            .map(column -> millis(column.stream().mapToDouble(figure).max().orElseThrow()))
            .toList();
    return worst.stream().allMatch("0"::equals) ? "none" : String.join(" ", worst);
  }

  static String boxes(Tally.Spread fresh, Tally.Spread saved) {
    return (fresh.count() == 0 ? "" : ", new " + spread(fresh))
        + (saved.count() == 0 ? "" : ", saved " + spread(saved));
  }

  /** One line of names and plain decimals, for programs to read. */
  static String result(Map<String, Double> figures) {
    return figures.entrySet().stream()
        .map(figure -> figure.getKey() + "=" + plain(figure.getValue()))
        .collect(joining(" ", "result: ", ""));
  }

  private static String plain(double value) {
    return value >= 100 ? "" + Math.round(value) : number(value);
  }

  static String details(StepResult step) {
    String kinds =
        KINDS.stream()
            .filter(kind -> step.latency(kind).count() > 0)
            .map(kind -> kind + " " + spread(step.latency(kind)))
            .collect(joining(", "));
    return "  %s\n  %s\n  %s\n  cluster: %s\n  load: %s cores, send delay %s, write delay %s, %d write retries"
        .formatted(
            service(step),
            kinds,
            nodes(step),
            figures(step.cluster()),
            number(step.loadCores()),
            spread(step.latency(Tally.SEND_DELAYS)),
            spread(step.latency(Tally.WRITE_DELAYS)),
            step.count(Tally.RETRIES));
  }

  /** How many queries failed in each way. */
  static String misses(Map<String, Long> counts) {
    return counts.entrySet().stream()
        .filter(count -> count.getKey().startsWith(Tally.MISSES + ":"))
        .map(count -> ", " + count.getKey() + " x" + count.getValue())
        .collect(joining());
  }

  static String share(double part, double whole) {
    return Math.round(100 * part / whole) + "%";
  }

  /** What clients saw during one stretch of a drill. */
  static String stretch(Tally tally, double seconds) {
    return "%s answers/s %s%s%s; %s rows/s ack %s, %d writes refused"
        .formatted(
            number(tally.spread(Tally.ANSWERS).count() / seconds),
            spread(tally.spread(Tally.ANSWERS)),
            misses(tally.counts()),
            refusals(tally.spread(Tally.REFUSALS)),
            number(tally.count(Tally.ROWS) / seconds),
            spread(tally.spread(Tally.ACKS)),
            tally.count(Tally.REFUSED_WRITES));
  }

  /** The slowest nodes, and the nodes with no miss taken together. */
  private static String nodes(StepResult step) {
    List<String> slowestFirst =
        step.latencies().keySet().stream()
            .filter(key -> key.startsWith(Queries.NODE))
            .sorted(Comparator.comparingDouble(node -> -step.latency(node).maxMs()))
            .toList();
    String worst =
        slowestFirst.stream()
            .limit(WORST_NODES)
            .map(node ->
                "%s %s%s"
                    .formatted(
                        node,
                        spread(step.latency(node)),
                        step.count(node) == 0 ? "" : " (" + step.count(node) + " missed)"))
            .collect(joining(", "));
    if (step.count(Tally.MISSES) == 0) {
      return worst;
    }
    List<String> whole = slowestFirst.stream().filter(node -> step.count(node) == 0).toList();
    return "%s; %d of %d nodes missed none, their worst p99 %s, max %s"
        .formatted(
            worst,
            whole.size(),
            slowestFirst.size(),
            millis(whole.stream().mapToDouble(node -> step.latency(node).p99Ms()).max().orElse(0)),
            millis(whole.stream().mapToDouble(node -> step.latency(node).maxMs()).max().orElse(0)));
  }
}
