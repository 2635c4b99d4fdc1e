package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.admin.RetentionCommand;
import io.gridfold.cli.fixture.Gate;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.client.Gridfold;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sequences of restores into one dataset. After each, a day answers only if it has all that the
 * restore wanted, and still answers if a restore of those readings had opened it.
 *
 * <p>A step {@code repo2} or {@code file2} restores the second backup. It may be only of the {@code
 * old} or the {@code new} days, and may be {@code cut} off at its first write or {@code broken} off
 * at its second.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RepeatedRestoreIT {
  private static final long NOW = System.currentTimeMillis();
  private static final long DAY = Duration.ofDays(1).toMillis();
  private static final List<Integer> AGES = List.of(10, 20, 30);
  private static final int OLD = 25;

  /** How many readings each backup has of the day of each age. */
  private static final List<Map<Integer, Integer>> BACKUPS =
      List.of(
          Map.of(10, 1, 20, 1, 30, 1), Map.of(10, 2, 20, 1, 30, 1), Map.of(10, 2, 20, 1, 30, 2));

  @TempDir private static Path dir;
  @AutoClose private TestCluster cluster;
  @AutoClose private Gate gate;
  private Gridfold client;
  private final AtomicInteger writesLeft = new AtomicInteger();

  /** The most readings with which a day has answered, after a restore of a file or a repository. */
  private final Map<Opened, Integer> opened = new HashMap<>();

  private boolean keepsOnlyNew;

  private record Opened(String source, int age) {}

  @BeforeAll
  void backUp() throws Exception {
    cluster = TestCluster.start(dir.resolve("node"), 1);
    client = Gridfold.at(List.of(cluster.url(0))).build();
    gate =
        new Gate(
            cluster.url(0),
            request -> !request.endsWith("/readings") || writesLeft.getAndDecrement() > 0);
    var rows =
        List.of(row("a", 10) + row("a", 20) + row("a", 30), row("b", 10), row("b", 30)).iterator();
    for (int number = 1; rows.hasNext(); number++) {
      cluster.write(0, "speed", Samples.HEADER + rows.next());
      for (String place : List.of("--to=" + dir.resolve("repo"), dir + "/file" + number)) {
        assertEquals(
            0, new CommandLine(new BackupCommand()).execute(place, "--url", cluster.urls()));
      }
    }
    client.request("DELETE", "/v1/datasets/speed", null);
  }

  private static String row(String sensor, int age) {
    return sensor + "," + (NOW - age * DAY) + ",1,2,3\n";
  }

  static Stream<String> sequences() {
    return Stream.concat(
        Stream.of(
            "speed: repo1 broken, give-up, repo1 cut",
            "copy: repo1 broken, give-up, repo1 cut",
            "copy: file1 cut, give-up, file1 cut",
            "copy: repo1 old, repo2 cut, repo3 cut",
            "speed: write, keep-new, repo1, keep-all, repo1 cut",
            "speed: repo3, repo1 cut, drop-old, repo3 cut",
            "speed: file1, drop-old, file1 cut, file1, file1 cut"),
        IntStream.range(0, Integer.getInteger("restore.seeds", 1))
            .mapToObj(seed -> sequence(new SplittableRandom(seed))));
  }

  private static String sequence(SplittableRandom random) {
    return pick(random, "speed: ", "copy: ")
        + "repo2 broken, "
        + Stream.generate(() ->
                pick(
                    random,
                    pick(random, "give-up", "drop-old"),
                    restore(random),
                    restore(random),
                    restore(random)))
            .limit(8)
            .collect(Collectors.joining(", "));
  }

  private static String restore(SplittableRandom random) {
    return pick(random, "repo1", "repo2", "repo3", "file1", "file3")
        + pick(random, "", "", " old", " new")
        + pick(random, "", " cut", " broken");
  }

  private static String pick(SplittableRandom random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  @ParameterizedTest
  @MethodSource("sequences")
  void aDayAnswersOnlyWhenItIsWholeAndThenStaysOpen(String sequence) throws Exception {
    List<String> steps = List.of(sequence.split("[:,] "));
    String name = steps.getFirst();
    String path = "/v1/datasets/" + name;
    opened.clear();
    keepsOnlyNew = false;
    try {
      for (int i = 1; i < steps.size(); i++) {
        switch (steps.get(i)) {
          case "give-up" -> client.request("DELETE", path + "/restore", null);
          case "write" -> cluster.write(0, name, Samples.HEADER + row("c", 1));
          case "keep-new" -> retain(name, true);
          case "keep-all" -> retain(name, false);
          case "drop-old" -> {
            retain(name, true);
            retain(name, false);
          }
          default -> restore(name, steps.get(i), "step " + i + " of " + sequence);
        }
      }
    } finally {
      client.request("DELETE", path, null);
    }
  }

  private void retain(String name, boolean onlyNew) {
    assertEquals(
        0,
        new CommandLine(new RetentionCommand())
            .execute(name, onlyNew ? OLD + "d" : "forever", "--yes", "--url", cluster.urls()));
    keepsOnlyNew = onlyNew;
    opened.keySet().removeIf(day -> day.age > OLD);
  }

  private void restore(String name, String step, String where) throws Exception {
    int number = step.charAt(4) - '0';
    String source = step.startsWith("repo") ? "repo" : "file" + number;
    var line = new ArrayList<>(List.of(dir + "/" + source, "--merge", "--url", gate.url()));
    if (source.equals("repo")) {
      line.add("--backup=" + number);
    }
    if (name.equals("copy")) {
      line.add("--as=copy");
    }
    List<Integer> ages = AGES;
    if (step.contains(" old") || step.contains(" new")) {
      line.add((step.contains(" old") ? "--to=" : "--from=") + (NOW - OLD * DAY));
      ages = AGES.stream().filter(age -> (age > OLD) == step.contains(" old")).toList();
    }
    var before = new HashMap<Integer, Integer>();
    for (int age : AGES) {
      before.put(age, count(name, age));
    }
    writesLeft.set(step.contains("cut") ? 0 : step.contains("broken") ? 1 : Integer.MAX_VALUE);
    int status =
        new CommandLine(new RestoreCommand())
            .setExecutionExceptionHandler((_, _, _) -> 1)
            .execute(line.toArray(String[]::new));
    boolean brokeOff = writesLeft.get() < 0;
    boolean refuses = cluster.get(0, "/v1/datasets/" + name + "/aggregate").statusCode() == 503;
    assertEquals(brokeOff || refuses ? 1 : 0, status, where);
    for (int age : ages) {
      int due = keepsOnlyNew && age > OLD ? 0 : BACKUPS.get(number - 1).get(age);
      int count = count(name, age);
      var day = new Opened(source, age);
      assertTrue(due > 0 || count <= 0, "day " + age + " outlives the retention after " + where);
      if (count >= 0) {
        assertTrue(count >= due, "day " + age + " answers in part after " + where);
        opened.merge(day, due, Math::max);
      } else {
        assertTrue(
            before.get(age) < 0 || (brokeOff && opened.getOrDefault(day, 0) < due),
            "day " + age + " is closed again after " + where);
      }
    }
  }

  /** It is -1 if the day is refused. */
  private int count(String name, int age) throws Exception {
    long millis = NOW - age * DAY;
    var reply =
        cluster.get(
            0, "/v1/datasets/%s/aggregate?from=%d&to=%d".formatted(name, millis, millis + 1));
    if (reply.statusCode() == 503 && reply.body().contains("the restore of")) {
      return -1;
    }
    if (reply.statusCode() == 404) {
      return 0;
    }
    assertEquals(200, reply.statusCode(), reply.body());
    return JsonMapper.shared().readTree(reply.body()).at("/windows/0/count").asInt();
  }
}
