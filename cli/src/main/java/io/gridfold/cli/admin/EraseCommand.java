package io.gridfold.cli.admin;

import io.gridfold.api.Erasure;
import io.gridfold.cli.data.ClusterOptions;
import io.gridfold.cli.data.Confirmation;
import io.gridfold.cli.data.Persistence;
import io.gridfold.cli.data.Progress;
import io.gridfold.cli.text.TextFile;
import io.gridfold.client.ErasureState;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.QueryTimes;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.SensorText;
import io.gridfold.input.text.Times;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes, shows and lifts erasures. */
@Command(
    name = "erase",
    description = "Erase readings for good, and refuse them if they are sent again.")
public final class EraseCommand implements Callable<Integer> {
  private static final long POLL_MILLIS = 500;
  private static final Duration RETRY_FOR = Duration.ofSeconds(30);

  private static final int MOST_NAMED_SENSORS = 20;

  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private Confirmation confirmation = new Confirmation();

  @Parameters(index = "0", paramLabel = "DATASET", description = "Its name.")
  private String dataset = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "ID",
      description = "The erasure's. With no rule it is shown, and with no id all are.")
  private @Nullable String id;

  @Option(names = "--sensor", paramLabel = "ID", description = "Repeat it for more. Default: all.")
  private List<String> sensors = new ArrayList<>();

  @Option(
      names = "--sensors-file",
      paramLabel = "FILE",
      description = "More, one on each line. Blanks and quotes count.")
  private @Nullable Path sensorsFile;

  @Option(names = "--wait", description = "Return only once it is done.")
  private boolean waits;

  @Option(names = "--lift", description = "Store its readings again if they are sent.")
  private boolean lifts;

  private final Map<String, String> rule = new HashMap<>();

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "RFC 3339 or epoch milliseconds. It is required without sensors.")
  void setFrom(String time) {
    rule.put("from", time);
  }

  @Option(names = "--to", paramLabel = "TIME", description = "Not included. At most 24h ahead.")
  void setTo(String time) {
    rule.put("to", time);
  }

  @Option(names = "--bbox", paramLabel = "W,S,E,N", description = "Default: everywhere.")
  void setBox(String edges) {
    rule.put("bbox", edges);
  }

  @Option(names = "--min-value", paramLabel = "N", description = "Keep lower values.")
  void setMinValue(String value) {
    rule.put("min_value", value);
  }

  @Option(names = "--max-value", paramLabel = "N", description = "Keep higher values.")
  void setMaxValue(String value) {
    rule.put("max_value", value);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<String> listed = sensorsFile == null ? List.of() : idsIn(sensorsFile);
    List<String> chosen = Stream.concat(sensors.stream(), listed.stream()).distinct().toList();
    boolean hasRule = !rule.isEmpty() || !chosen.isEmpty();
    if ((id == null && (hasRule || lifts || waits)) || (hasRule && lifts)) {
      throw new IllegalArgumentException("give an id, and then either a rule or --lift");
    }
    if (hasRule && !(rule.containsKey("to") && (rule.containsKey("from") || !chosen.isEmpty()))) {
      throw new IllegalArgumentException("an erasure needs --to, and also --from or --sensor");
    }
    Gridfold client = cluster.connect();
    if (!(id instanceof String name)) {
      client.erasures(dataset).forEach(EraseCommand::print);
      return 0;
    }
    ErasureState state =
        hasRule
            ? erase(client, name, chosen)
            : lifts ? client.liftErasure(dataset, name) : client.erasure(dataset, name);
    print(state);
    if (waits && state.isPending()) {
      print(await(client, name));
    }
    return 0;
  }

  /** A repeat must name the same rule, so no time may depend on the present. */
  private static long millis(String option, String time) {
    try {
      if (!time.startsWith("now")) {
        return QueryTimes.instant(option, time, 0, null);
      }
    } catch (HttpError | BadInputException _) {
      // Its message would advise what only a query takes.
    }
    throw new IllegalArgumentException(
        "%s must be a time such as 2027-01-31T00:00:00Z, or epoch milliseconds, but got '%s'"
            .formatted(option, time));
  }

  private static List<String> idsIn(Path file) throws IOException {
    List<String> ids = TextFile.readExactly(file).lines().filter(line -> !line.isBlank()).toList();
    if (ids.isEmpty()) {
      throw new IllegalArgumentException(file + " names no sensor");
    }
    return ids;
  }

  private ErasureState erase(Gridfold client, String name, List<String> chosen) throws IOException {
    var readings = new Query(dataset, rule);
    Supplier<ErasureState> erasure =
        client.prepareErasure(name, chosen.isEmpty() ? readings : readings.ofSensors(chosen));
    if (chosen.size() > Erasure.MOST_SENSORS) {
      throw new IllegalArgumentException(
          "an erasure may name " + Progress.count(Erasure.MOST_SENSORS, "sensor") + " at most");
    }
    checkTimes(client);
    var known = client.erasures(dataset).stream().filter(one -> one.id().equals(name)).findAny();
    if (known.isPresent() && known.get().liftedCut() > 0) {
      throw Erasure.lifted(name);
    }
    String count;
    List<String> unmatched = List.of();
    if (chosen.isEmpty()) {
      count = ReadingsAtRisk.of(client, readings).inWords();
    } else {
      var counts = SensorCounts.of(client, readings, chosen);
      if (known.isEmpty()) {
        requireMeant(chosen, counts);
      }
      count = counts.inWords(chosen.size());
      unmatched = chosen.stream().filter(counts::lacks).toList();
    }
    confirmation.require(
        "This erases %s from %s, for good, and refuses any that match from now on.%s"
            .formatted(
                count,
                dataset,
                unmatched.isEmpty() ? "" : " No reading matches " + named(unmatched) + "."));
    return Persistence.within(RETRY_FOR, EraseCommand::sayRetry, erasure);
  }

  /** The node would refuse them only once the user has confirmed. */
  private void checkTimes(Gridfold client) {
    millis("--from", rule.getOrDefault("from", "0"));
    long leastNowMillis = millis("--to", rule.getOrDefault("to", "0")) - Times.DAY_MILLIS;
    if (System.currentTimeMillis() < leastNowMillis && clustersMillis(client) < leastNowMillis) {
      throw new IllegalArgumentException("--to may be 24 hours ahead at most");
    }
  }

  private long clustersMillis(Gridfold client) {
    var window = client.aggregate(Query.of(dataset).last(Duration.ofSeconds(1))).windows();
    return Objects.requireNonNull(window.getFirst().to()).toEpochMilli();
  }

  /**
   * A file's line is an id as it stands, so one that may stand for another must be seen to exist.
   */
  private void requireMeant(List<String> chosen, SensorCounts counts) {
    List<String> doubtful =
        chosen.stream()
            .filter(one -> isDressed(one) && !counts.has(one) && !sensors.contains(one))
            .toList();
    if (!doubtful.isEmpty()) {
      throw new IllegalArgumentException(
          ("nothing was done. Blanks, quotes, byte-order marks and a leading ' count in an id,"
                  + " and no reading was found of %s. Take those out of %s, or give such an id with --sensor")
              .formatted(named(doubtful), sensorsFile));
    }
  }

  /** Whether it has what an editor or CSV may put around an id. */
  private static boolean isDressed(String line) {
    return !line.equals(line.strip())
        || line.contains(TextFile.MARK)
        || line.startsWith("\"")
        || SensorText.hasGuard(line.toCharArray(), 0, line.length());
  }

  private static String named(List<String> ids) {
    int more = ids.size() - MOST_NAMED_SENSORS;
    return ids.stream()
        .limit(MOST_NAMED_SENSORS)
        .map(BadInputException::quote)
        .collect(
            Collectors.joining(", ", "", more > 0 ? " and " + Progress.count(more, "other") : ""));
  }

  private ErasureState await(Gridfold client, String name) throws InterruptedException {
    while (true) {
      Thread.sleep(POLL_MILLIS);
      ErasureState state =
          Persistence.within(
              Duration.ofDays(1), EraseCommand::sayRetry, () -> client.erasure(dataset, name));
      if (!state.isPending()) {
        return state;
      }
    }
  }

  private static void sayRetry(GridfoldException failure) {
    Progress.say("retrying: " + failure.getMessage());
  }

  private static void print(ErasureState one) {
    long since = Math.max(one.cut(), Math.max(one.doneCut(), one.liftedCut()));
    System.out.printf("%s is %s, since cut %d.%n", one.id(), one.state(), since);
  }
}
