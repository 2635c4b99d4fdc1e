import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Judges a record against the promises, and exits with 1 if it breaks one. See the README. */
final class Checker {
  private static final int ROWS_AT_ONCE = 3_000_000;

  /** About so many answers are also worked out from every row, with no bounds and no totals. */
  private static final int PLAIN_SCANS = 60;

  private final Map<Integer, Fate> fates = new HashMap<>();
  private final List<Log.Answer> answers = new ArrayList<>();
  private final List<Log.Marks> marks = new ArrayList<>();
  private final Map<Integer, Log.Erasure> erasures = new HashMap<>();
  private final Map<String, Long> counts = new ConcurrentSkipListMap<>();
  private final Map<String, Long> broken = new ConcurrentSkipListMap<>();
  private final Timeline timeline;

  private Checker(Timeline timeline) {
    this.timeline = timeline;
  }

  public static void main(String[] args) throws IOException {
    Path faults = Path.of(args[0], "faults");
    var checker =
        new Checker(new Timeline(Files.exists(faults) ? Files.readAllLines(faults) : List.of()));
    Log.read(Path.of(args[0])).forEach(checker::take);
    checker.timeline.print();
    checker.settleFates();
    int parts = args.length > 1 ? Integer.parseInt(args[1]) : 1;
    int judged = args.length > 2 ? Integer.parseInt(args[2]) : parts;
    for (int part = 0; part < judged; part++) {
      checker.judge(part, parts);
      System.out.println("after part " + (part + 1) + " of " + parts + ": " + checker.counts);
      System.out.println("VERDICT " + (checker.broken.isEmpty() ? "all held" : checker.broken));
    }
    System.exit(checker.broken.isEmpty() ? 0 : 1);
  }

  private void take(Log.Entry entry) {
    switch (entry) {
      case Log.Write write -> take(write);
      case Log.Answer answer -> {
        if (sound(answer.reply(), "query " + answer.question().kind())) {
          answers.add(answer);
        }
      }
      case Log.Marks export -> {
        if (sound(export.reply(), "marks")) {
          marks.add(export);
        }
      }
      case Log.Erasure erasure -> {
        erasures.merge(erasure.dataset(), erasure, (a, b) -> a.time() > b.time() ? a : b);
      }
      default -> throw new IllegalArgumentException(entry.toString());
    }
  }

  private void take(Log.Write write) {
    Log.Reply reply = write.reply();
    Fate fate = fates.computeIfAbsent(write.batch().id(), _ -> new Fate(write.batch()));
    if (sound(reply, write.batch().flood() ? "write FLOOD" : "write USUAL")) {
      count("rows acknowledged", fate.latest == Fate.NEVER ? write.batch().rows() : 0);
      count("rows refused as erased", write.erased());
      count("writes with an earliest cut", write.earliestCut() < reply.cut() ? 1 : 0);
      fate.earliest = Math.min(fate.earliest, write.earliestCut());
      fate.latest = Math.min(fate.latest, reply.cut());
    } else if (reply.status() == 0 || reply.status() >= 500) {
      count("writes in doubt", 1);
      fate.earliest = Math.min(fate.earliest, reply.floor());
    } else if (reply.status() > 0) {
      count("writes refused", 1);
    }
  }

  /** Checks what holds of any reply, and says whether it is a 200. */
  private boolean sound(Log.Reply reply, String kind) {
    timeline.add(reply, kind);
    if (reply.cause().startsWith(Client.MALFORMED)) {
      breaks("replies have their form", reply);
      return false;
    } else if (!List.of(-1, 0, 200, 409, 429, 503).contains(reply.status())) {
      breaks("status " + reply.status(), reply);
    } else if (reply.status() == 200 && reply.cut() < reply.floor()) {
      breaks("cuts never go back", reply);
    } else if (reply.status() == 200 && timeline.cutOff(reply)) {
      breaks("a node that is cut off refuses", reply);
    }
    return reply.status() == 200;
  }

  /**
   * Each export of marks narrows its batches' fates. A loss, a stale answer, a refused write that
   * counts, or one that comes and goes, leaves no cut from which the batch can count.
   */
  private void settleFates() {
    List<NavigableMap<Long, List<Fate>>> byTime = List.of(new TreeMap<>(), new TreeMap<>());
    List<Fate> unacknowledged = new ArrayList<>();
    for (Fate fate : fates.values()) {
      var times = byTime.get(fate.batch.dataset());
      times.computeIfAbsent(fate.batch.time(), _ -> new ArrayList<>()).add(fate);
      if (fate.latest == Fate.NEVER && fate.earliest < Fate.NEVER) {
        unacknowledged.add(fate);
      }
    }
    for (Log.Marks export : marks) {
      long cut = export.reply().cut();
      int known = 0;
      for (var moment : byTime.get(export.dataset()).subMap(export.from(), export.to()).values()) {
        for (Fate fate : moment) {
          int bit = fate.batch.id() - export.base();
          boolean there = bit >= 0 && export.ids().get(bit);
          known += there ? 1 : 0;
          if (there ? cut < fate.earliest : cut >= fate.latest) {
            String promise = there ? "no write counts before its cut" : "no write is missing";
            String cuts = fate.earliest + ".." + fate.latest;
            breaks(promise, fate.batch + " counts from " + cuts + ", but " + export.reply());
          } else if (there) {
            fate.latest = Math.min(fate.latest, cut);
          } else {
            fate.earliest = Math.max(fate.earliest, cut + 1);
          }
        }
      }
      if (known != export.ids().cardinality()) {
        breaks("only what was sent counts", export.reply());
      }
      count("exports of marks", 1);
      count("marks seen", known);
    }
    for (Fate fate : unacknowledged) {
      count("writes given up in doubt that " + (fate.latest < Fate.NEVER ? "count" : "do not"), 1);
    }
    erasures.values().forEach(System.out::println);
  }

  /** Judges one of so many random parts of the answers. The first has all of the rarer kinds. */
  private void judge(int part, int parts) {
    for (int dataset = 0; dataset < Feed.DATASETS.length; dataset++) {
      int own = dataset;
      List<Log.Answer> chosen =
          answers.stream()
              .filter(answer -> answer.question().dataset() == own && partOf(answer, parts) == part)
              .toList();
      int plainEvery = Math.max(1, chosen.size() / PLAIN_SCANS);
      List<Expected> all =
          IntStream.range(0, chosen.size())
              .mapToObj(i -> new Expected(chosen.get(i), part == 0 && i % plainEvery == 0))
              .sorted(Comparator.comparingLong(Checker::place))
              .toList();
      List<List<Fate>> groups = groups(dataset);
      AtomicInteger next = new AtomicInteger();
      IntStream.range(0, Runtime.getRuntime().availableProcessors())
          .parallel()
          .forEach(_ -> {
            for (int i = next.getAndIncrement(); i < groups.size(); i = next.getAndIncrement()) {
              gather(groups.get(i), all);
            }
          });
      all.parallelStream().forEach(this::judge);
    }
  }

  private static int partOf(Log.Answer answer, int parts) {
    Question.Kind kind = answer.question().kind();
    boolean rare = kind != Question.Kind.USUAL && kind != Question.Kind.FLOOD;
    return rare ? 0 : Math.floorMod(Feed.mix(answer.reply().start()), parts);
  }

  /** Neighbours are worked out together, while their rows are in the processor's cache. */
  private static long place(Expected expected) {
    Question question = expected.answer.question();
    return (long) (question.south() >> 17) << 32 | question.west();
  }

  private List<List<Fate>> groups(int dataset) {
    List<List<Fate>> groups = new ArrayList<>();
    long rows = ROWS_AT_ONCE;
    for (Fate fate : new TreeMap<>(fates).values()) {
      if (fate.batch.dataset() == dataset && fate.earliest < Fate.NEVER) {
        if (rows >= ROWS_AT_ONCE / (dataset == Feed.FLEET ? 1 : 20)) {
          groups.add(new ArrayList<>());
          rows = 0;
        }
        groups.getLast().add(fate);
        rows += fate.batch.rows();
      }
    }
    return groups;
  }

  /** Late rows are kept apart, since they would widen every run's times. So are erased ones. */
  private void gather(List<Fate> group, List<Expected> all) {
    Log.Erasure erasure = erasures.get(group.getFirst().batch.dataset());
    Rows prompt = new Rows(group, fate -> row -> !erased(erasure, row) && !late(fate, row));
    all.forEach(expected -> expected.gather(prompt));
    Rows late = new Rows(group, fate -> row -> !erased(erasure, row) && late(fate, row));
    all.forEach(expected -> expected.gather(late));
    if (erasure == null) {
      return;
    }
    List<Fate> before = group.stream().filter(fate -> fate.earliest <= erasure.cut()).toList();
    Rows erased = new Rows(before, _ -> row -> erased(erasure, row));
    long drop = erasure.dropCut() == 0 ? Fate.NEVER : erasure.dropCut();
    all.stream()
        .filter(expected -> expected.answer.reply().cut() < drop)
        .forEach(expected -> expected.gather(erased));
  }

  private static boolean late(Fate fate, Feed.Row row) {
    return row.time < fate.batch.time() - 100;
  }

  private static boolean erased(Log.Erasure erasure, Feed.Row row) {
    return erasure != null && row.car < Feed.FIRST_FLOOD_CAR && row.car % erasure.every() == 7;
  }

  /** One answer in a hundred is also judged with a figure changed, which must not pass. */
  private void judge(Expected expected) {
    Log.Answer answer = expected.answer;
    Question question = answer.question();
    Expected.Verdict verdict = expected.judge(answer.figures());
    count("answers " + verdict, 1);
    count("of " + (question.car() >= 0 ? "one car" : question.kind()), 1);
    count("by a plain scan", expected.plain ? 1 : 0);
    count("that were empty", answer.figures()[0] == 0 ? 1 : 0);
    if (verdict == Expected.Verdict.WRONG) {
      String windows = Arrays.toString(question.windows());
      breaks("answers are exact", question.path() + windows + answer.reply() + expected);
    } else if (ThreadLocalRandom.current().nextInt(100) == 0) {
      long[] doctored = answer.figures().clone();
      doctored[ThreadLocalRandom.current().nextInt(doctored.length)]++;
      count("doctored answers " + expected.judge(doctored), 1);
    }
  }

  private void count(String what, long more) {
    counts.merge(what, more, Long::sum);
  }

  private void breaks(String promise, Object how) {
    if (broken.merge(promise, 1L, Long::sum) <= 5) {
      System.out.println("BROKEN " + promise + ": " + how);
    }
  }
}
