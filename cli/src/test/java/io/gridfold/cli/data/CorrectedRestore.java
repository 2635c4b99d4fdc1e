package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.gridfold.cli.fixture.Gate;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.client.ErasureState;
import io.gridfold.client.Gridfold;
import io.gridfold.client.Query;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;

/**
 * Erases, lifts and corrects in a source and in its unfinished copy, between backups and broken
 * runs, and does what each refusal says. In the reference, every run that starts loads at once all
 * that no earlier one could have.
 */
final class CorrectedRestore {
  private static final long START = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
  private static final long HOUR = 3_600_000;
  private static final List<Rule> RULES =
      List.of(new Rule("a", 1, 2), new Rule("a", 1, 3), new Rule("a", 3, 4), new Rule("b", 2, 4));
  private static final Pattern NAMES = Pattern.compile(" by (e\\d[\\w.]*\\w|e\\d)");

  private record Reading(String sensor, int hour, int value) {
    String line() {
      return "%s,%d,1,2,%d\n".formatted(sensor, START + hour * HOUR, value);
    }
  }

  /** A reading that is erased and sent again is another write. */
  private record Write(Reading reading, int number) {}

  private record Rule(String sensor, int fromHour, int untilHour) {
    boolean takes(Write write) {
      Reading one = write.reading;
      return one.sensor.equals(sensor) && one.hour >= fromHour && one.hour < untilHour;
    }
  }

  /** A real dataset, and what it should hold. */
  private final class Side {
    String name;
    final Set<Write> held = new HashSet<>();
    final Map<String, Rule> rules = new LinkedHashMap<>();
    final Set<String> standing = new TreeSet<>();

    Side(String name) {
      this.name = name;
    }

    void expect(Write write) {
      if (standing.stream().noneMatch(id -> rules.get(id).takes(write))) {
        held.add(write);
      }
    }

    void write(List<Reading> readings) throws Exception {
      String lines = readings.stream().map(Reading::line).collect(Collectors.joining());
      cluster.write(0, name, Samples.HEADER + lines);
      readings.forEach(one -> expect(new Write(one, ++count)));
    }

    void expectErasure(String id, Rule rule) {
      rules.put(id, rule);
      standing.add(id);
      held.removeIf(rule::takes);
    }

    /** Both sides count their ids up, so that one id may stand for two rules. */
    String erase(Rule rule) throws Exception {
      String id =
          IntStream.iterate(1, n -> n + 1)
              .mapToObj(n -> "e" + n)
              .filter(one -> !rules.containsKey(one))
              .findFirst()
              .orElseThrow();
      steps.add(name + " erases " + rule + " as " + id);
      client.request("GET", "/v1/datasets", null);
      Query matches = Query.of(name).between(hour(rule.fromHour), hour(rule.untilHour));
      var _ = client.erase(id, matches, List.of(rule.sensor));
      expectErasure(id, rule);
      settle.run();
      return id;
    }

    void lift(String id) {
      steps.add(name + " lifts " + id);
      client.request("GET", "/v1/datasets", null);
      var _ = client.liftErasure(name, id);
      standing.remove(id);
      isCorrected |= this == copy;
    }

    /** The source sends a sound reading again beside the new ones. */
    void liftAndCorrect(String id) throws Exception {
      lift(id);
      Rule rule = rules.get(id);
      var readings = new ArrayList<Reading>();
      for (int hour = rule.fromHour; hour < rule.untilHour; hour++) {
        readings.add(new Reading(rule.sensor, hour, ++count));
      }
      if (this == source) {
        readings.add(new Reading(rule.sensor, rule.fromHour, 0));
      } else {
        own.addAll(readings);
      }
      write(readings);
    }
  }

  private final TestCluster cluster;
  private final Gridfold client;
  private final Path repository;
  private final Runnable settle;
  private final Side source;
  private final Side copy;
  private final List<Set<Write>> backups = new ArrayList<>();
  private final Set<Write> offered = new HashSet<>();
  private final Set<Reading> own = new HashSet<>();
  private final List<String> steps = new ArrayList<>();
  private int count;
  private int lastRead;
  private boolean isCorrected;

  /** {@code settle} returns once no erasure is pending. */
  CorrectedRestore(TestCluster cluster, Gridfold client, Path dir, String name, Runnable settle) {
    this.cluster = cluster;
    this.client = client;
    this.settle = settle;
    repository = dir.resolve(name);
    source = new Side(name);
    copy = new Side(name + "-copy");
  }

  private static Instant hour(int hour) {
    return Instant.ofEpochMilli(START + hour * HOUR);
  }

  /** In this process, since a seed runs dozens. Gives the failure, or nothing. */
  private static String call(Object command, String url, Object... words) {
    var failure = new StringBuilder();
    int status =
        new CommandLine(command)
            .setExecutionExceptionHandler((e, _, _) -> failure.append(e).isEmpty() ? 0 : 1)
            .execute(
                Stream.concat(Stream.of(words), Stream.of("--url", url))
                    .map(String::valueOf)
                    .toArray(String[]::new));
    assertEquals(failure.isEmpty() ? 0 : 1, status);
    return failure.toString();
  }

  private void fill() throws Exception {
    source.write(
        IntStream.range(1, 4)
            .boxed()
            .flatMap(hour ->
                Stream.of("a", "b")
                    .flatMap(
                        id -> Stream.of(new Reading(id, hour, 0), new Reading(id, hour, ++count))))
            .toList());
  }

  private void backUp() {
    steps.add("backup " + (backups.size() + 1));
    assertEquals("", call(new BackupCommand(), cluster.url(0), "--to", repository, "--parallel=1"));
    backups.add(Set.copyOf(source.held));
  }

  /** Runs until it is not refused. Says whether the restore is then finished. */
  private boolean restore(int backup, String breaksAt, int passed) throws Exception {
    for (int refusals = 0; refusals < 20; refusals++) {
      steps.add("restore of %d, broken at %s after %d".formatted(backup, breaksAt, passed));
      var left = new AtomicInteger(passed);
      String failure;
      try (var gate =
          new Gate(
              cluster.url(0),
              request -> !request.contains(breaksAt) || left.getAndDecrement() > 0)) {
        failure =
            call(
                new RestoreCommand(),
                left.get() < 0 ? cluster.url(0) : gate.url(),
                repository,
                "--backup=" + backup,
                "--dataset=" + source.name,
                "--as=" + copy.name,
                "--merge");
      }
      if (!failure.contains("Nothing more was restored")) {
        expectRun(backup);
        boolean finished = RestoreCommand.list(client).marks(copy.name).all().isEmpty();
        assertTrue(finished || !failure.isEmpty());
        assertTrue(!finished || failure.isEmpty() || !isCorrected, "a repeat would undo that");
        return finished;
      }
      steps.add(failure);
      Matcher names = NAMES.matcher(failure);
      assertTrue(names.find(), failure);
      if (failure.contains("Lift it in")) {
        copy.lift(names.group(1));
      } else {
        String id = copy.erase(source.rules.get(names.group(1)));
        if (!source.standing.contains(names.group(1))) {
          copy.lift(id);
        }
      }
    }
    return fail("the advice does not help:\n" + String.join("\n", steps));
  }

  private void expectRun(int backup) throws Exception {
    lastRead = backup;
    List<ErasureState> states = client.erasures(copy.name);
    for (ErasureState one : states) {
      if (!copy.rules.containsKey(one.id())) {
        copy.expectErasure(one.id(), source.rules.get(one.id().split("\\.", -1)[0]));
      }
    }
    if (states.stream().anyMatch(ErasureState::isPending)) {
      settle.run();
    }
    backups.get(backup - 1).stream()
        .filter(backups.getLast()::contains)
        .filter(offered::add)
        .forEach(copy::expect);
  }

  /** Only an hour is missing then, and the other marks end. */
  private boolean restoreWithout(int hour) throws Exception {
    List<Path> objects;
    try (Stream<Path> all = Files.walk(repository.resolve("readings/" + source.name))) {
      objects = all.filter(one -> one.getFileName().toString().contains("01T0" + hour)).toList();
    }
    assertTrue(hour == 0 || !objects.isEmpty());
    steps.add("hour " + hour + " is away");
    for (Path object : objects) {
      Files.move(object, object.resolveSibling("away" + object.getFileName()));
    }
    boolean finished = restore(backups.size(), "nowhere", -1);
    for (Path object : objects) {
      Files.move(object.resolveSibling("away" + object.getFileName()), object);
    }
    return finished;
  }

  /** The copy is lost, and comes back from a backup with its marks. */
  private void carry() {
    backUp();
    steps.add("the copy is restored from that");
    String failure =
        call(
            new RestoreCommand(),
            cluster.url(0),
            repository,
            "--dataset=" + copy.name,
            "--as=" + copy.name + "2");
    assertTrue(failure.contains("still refuses"), failure);
    copy.name += "2";
    copy.rules.keySet().retainAll(copy.standing);
    copy.standing.retainAll(client.erasures(copy.name).stream().map(ErasureState::id).toList());
    settle.run();
  }

  private void finish() throws Exception {
    backUp();
    assertTrue(restore(backups.size(), "nowhere", -1), () -> String.join("\n", steps));
    verify();
  }

  private void verify() throws Exception {
    Set<String> found = new TreeSet<>();
    for (String line :
        cluster.get(0, "/v1/datasets/" + copy.name + "/readings").body().lines().skip(1).toList()) {
      String[] cells = line.split(",", -1);
      int hour = (int) ((Instant.parse(cells[1]).toEpochMilli() - START) / HOUR);
      found.add(new Reading(cells[0], hour, Integer.parseInt(cells[4])).toString());
    }
    String told = String.join("\n", steps);
    assertEquals(words(copy.held.stream().map(Write::reading)), found, told);
    found.removeAll(
        words(Stream.concat(own.stream(), backups.getLast().stream().map(Write::reading))));
    assertEquals(Set.of(), found, "the source has erased these:\n" + told);
  }

  private static Set<String> words(Stream<Reading> readings) {
    return readings.map(Reading::toString).collect(Collectors.toCollection(TreeSet::new));
  }

  private void change(Side side, SplittableRandom random) throws Exception {
    if (!side.standing.isEmpty() && random.nextBoolean()) {
      side.liftAndCorrect(List.copyOf(side.standing).get(random.nextInt(side.standing.size())));
    } else if (RULES.get(random.nextInt(RULES.size())) instanceof Rule rule
        && side.standing.stream().map(side.rules::get).noneMatch(rule::equals)) {
      String id = side.erase(rule);
      if (random.nextInt(4) > 0) {
        side.liftAndCorrect(id);
      }
    }
  }

  void play(int seed) throws Exception {
    var random = new SplittableRandom(seed);
    boolean carries = random.nextInt(3) == 0;
    fill();
    for (int i = random.nextInt(3); i > 0; i--) {
      change(source, random);
    }
    backUp();
    boolean finished = restoreWithout(1 + random.nextInt(3));
    for (int round = 0; round < 3 && !finished; round++) {
      for (int i = random.nextInt(4); i >= 0; i--) {
        change(random.nextBoolean() ? source : copy, random);
      }
      if (carries && round == 1) {
        carry();
      } else if (random.nextBoolean()) {
        source.write(List.of(new Reading("z", 0, ++count)));
      }
      backUp();
      int backup = random.nextInt(4) == 0 ? lastRead : backups.size();
      finished =
          switch (random.nextInt(4)) {
            case 0 -> restore(backup, "/readings", random.nextInt(2));
            case 1 -> restore(backup, "/readings", 0);
            default -> restoreWithout(random.nextInt(4));
          };
    }
    if (finished) {
      verify();
    } else {
      change(random.nextBoolean() ? source : copy, random);
      finish();
    }
  }

  void liftWhatWasDeclared() throws Exception {
    fill();
    String id = source.erase(RULES.getFirst());
    backUp();
    restoreWithout(2);
    source.liftAndCorrect(id);
    finish();
    assertEquals(
        words(source.held.stream().map(Write::reading)),
        words(copy.held.stream().map(Write::reading)));
  }

  void beginAgainBesideACorrectedAttempt() throws Exception {
    fill();
    backUp();
    restoreWithout(2);
    copy.liftAndCorrect(copy.erase(RULES.getFirst()));
    backUp();
    copy.name += "2";
    copy.held.clear();
    copy.rules.clear();
    offered.clear();
    assertFalse(restore(1, "/readings", 0));
    finish();
  }
}
