package io.gridfold.chaos.check;

import static io.gridfold.chaos.check.Checker.only;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.Event.Read;
import io.gridfold.chaos.history.Event.Request;
import io.gridfold.chaos.history.Event.Sample;
import io.gridfold.chaos.history.Event.Write;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;

/** Describes a run without judging it: how each node served, and which mechanisms were seen. */
public final class Availability {
  private Availability() {}

  public static void print(List<Event> events, PrintWriter out) {
    Event.Start start = only(Event.Start.class, events).getFirst();
    out.printf("seed %d, begun at %s%n", start.seed(), Instant.ofEpochMilli(start.startedMs()));
    for (Event.End end : only(Event.End.class, events)) {
      out.printf("the load ran until second %d%n", end.loadEndedMicros() / 1_000_000);
    }
    only(Request.class, events).stream()
        .collect(groupingBy(Availability::group, TreeMap::new, toList()))
        .forEach(
            (group, requests) -> print(group, requests.stream().map(Request::call).toList(), out));
    printUnsent(only(Event.Unsent.class, events), out);
    List<Sample> samples = only(Sample.class, events);
    out.printf(
        "seen in the status: %d leaders, tile ids up to %d, %d tiles moving at once,"
            + " %d nodes given up at once, %,d rows sealed; retention moved %d times%n",
        samples.stream().map(Sample::leader).filter(name -> !name.isEmpty()).distinct().count(),
        samples.stream().mapToInt(Sample::newestTile).max().orElse(0),
        samples.stream().mapToInt(Sample::moving).max().orElse(0),
        samples.stream().mapToInt(Sample::givenUp).max().orElse(0),
        samples.stream().mapToLong(Sample::sealedRows).max().orElse(0),
        only(Event.Listing.class, events).stream()
            .flatMap(listing -> listing.datasets().values().stream())
            .map(Event.Kept::horizonMs)
            .filter(horizonMs -> horizonMs > 0)
            .distinct()
            .count());
  }

  private static void printUnsent(List<Event.Unsent> all, PrintWriter out) {
    if (all.isEmpty()) {
      out.println("not sent: nothing");
    }
    all.stream()
        .collect(groupingBy(Event.Unsent::kind, TreeMap::new, toList()))
        .forEach((kind, unsent) -> {
          var seconds = new BitSet();
          unsent.forEach(each -> seconds.set((int) (each.atMicros() / 1_000_000)));
          out.printf(
              "not sent: %,d of kind '%s', in seconds%s%n", unsent.size(), kind, spans(seconds));
        });
  }

  private static String group(Request request) {
    String node = request.call().node();
    return switch (request) {
      case Write _ -> "writes " + node;
      case Read read ->
          switch (read.query().kind()) {
            case AGGREGATE, SERIES, GRID, PIECE -> "queries " + node;
            case BACKUP -> "restored";
            default -> read.query().kind().name().toLowerCase(Locale.ROOT);
          };
      default -> request.getClass().getSimpleName().toLowerCase(Locale.ROOT);
    };
  }

  private static void print(String group, List<Call> calls, PrintWriter out) {
    BitSet failing = new BitSet();
    List<Call> served = new ArrayList<>();
    for (Call call : calls) {
      if (call.answered() || call.status() == 400) {
        served.add(call);
      } else {
        failing.set((int) (call.startMicros() / 1_000_000));
      }
    }
    long[] micros = served.stream().mapToLong(Availability::micros).sorted().toArray();
    out.printf(
        "%-22s %,8d sent %7.3f%% served, p99 %,5d ms, worst %,5d ms, slowest 503 %,5d ms%s%n",
        group,
        calls.size(),
        100.0 * served.size() / calls.size(),
        micros.length == 0 ? 0 : micros[(int) (micros.length * 0.99)] / 1_000,
        micros.length == 0 ? 0 : micros[micros.length - 1] / 1_000,
        calls.stream()
                .filter(call -> call.status() == 503)
                .mapToLong(Availability::micros)
                .max()
                .orElse(0)
            / 1_000,
        group.contains(" ") && !failing.isEmpty() ? "; failures in seconds" + spans(failing) : "");
  }

  private static long micros(Call call) {
    return call.endMicros() - call.startMicros();
  }

  private static String spans(BitSet seconds) {
    var text = new StringBuilder();
    for (int from = seconds.nextSetBit(0); from >= 0; ) {
      int to = seconds.nextClearBit(from);
      text.append(' ').append(from).append('-').append(to);
      from = seconds.nextSetBit(to);
    }
    return text.toString();
  }
}
