package io.gridfold.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.cli.data.ClusterOptions;
import io.gridfold.cli.data.Confirmation;
import io.gridfold.cli.data.Persistence;
import io.gridfold.cli.data.Progress;
import io.gridfold.client.ErasureState;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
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

  /** Each sensor takes an export to count. */
  private static final int MOST_COUNTED_SENSORS = 100;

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

  @Option(names = "--sensors-file", paramLabel = "FILE", description = "More, one on each line.")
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
    List<String> chosen = sensors();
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

  private List<String> sensors() throws IOException {
    var all = new ArrayList<>(sensors);
    if (sensorsFile != null) {
      List<String> listed =
          Files.readString(sensorsFile)
              .replace("\uFEFF", "")
              .lines()
              .map(String::strip)
              .filter(line -> !line.isEmpty())
              .toList();
      if (listed.isEmpty()) {
        throw new IllegalArgumentException(sensorsFile + " names no sensor");
      }
      all.addAll(listed);
    }
    return all.stream().distinct().toList();
  }

  private ErasureState erase(Gridfold client, String name, List<String> chosen) throws IOException {
    var readings = new Query(dataset, rule);
    Supplier<ErasureState> erasure = client.prepareErasure(name, readings, chosen);
    confirmation.require(
        "This erases %s from %s, for good, and refuses any that match from now on."
            .formatted(count(client, readings, chosen), dataset));
    return Persistence.within(RETRY_FOR, EraseCommand::sayRetry, erasure);
  }

  private static String count(Gridfold client, Query readings, List<String> chosen)
      throws IOException {
    if (chosen.isEmpty()) {
      return ReadingsAtRisk.of(client, readings).inWords();
    }
    String unknown = "the readings of " + Progress.count(chosen.size(), "sensor");
    if (chosen.size() > MOST_COUNTED_SENSORS) {
      return unknown;
    }
    long count = 0;
    for (String sensor : chosen) {
      try (var rows = client.export(readings.with("sensor", sensor));
          var lines = new BufferedReader(new InputStreamReader(rows, UTF_8))) {
        count += lines.lines().filter(line -> !line.isEmpty()).count() - 1;
      } catch (GridfoldException e) {
        if (!e.isTransient() && e.status() != 403) {
          throw e;
        }
        Progress.say("cannot count the readings: " + e.getMessage());
        return unknown;
      }
    }
    return Progress.count(count, "reading");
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
