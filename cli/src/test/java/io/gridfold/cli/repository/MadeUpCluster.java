package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Erasure;
import io.gridfold.api.Service;
import io.gridfold.client.Refused;
import io.gridfold.input.export.BackupWriter;
import io.gridfold.reading.Box;
import io.gridfold.reading.ErasureRule;
import io.gridfold.reading.Hours;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tag;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Unrestored;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** As much of a cluster as a backup sees. Its clock moves only when it is told to. */
final class MadeUpCluster {
  static final long DAY = 24 * Hours.HOUR_MILLIS;
  static final long NOW = Instant.parse("2020-06-01T00:30:00Z").toEpochMilli();
  private static final AtomicLong UNIQUE = new AtomicLong();

  record Reading(String dataset, long timeMillis, long value) {}

  private record Stored(long cut, int code) {}

  private static final class Data {
    final Map<Reading, Stored> readings = new LinkedHashMap<>();
    final Map<Integer, Long> fallen = new HashMap<>();
    final Map<String, Erasure> erasures = new LinkedHashMap<>();
    long life = UNIQUE.incrementAndGet();
    int id;
    long retentionMillis;
    Tags tags = Tags.NONE;
    Unrestored unrestored = Unrestored.NONE;
    long lostAt;

    long horizonMillis(long nowMillis) {
      return retentionMillis == 0 ? 0 : nowMillis - retentionMillis;
    }

    Data copy() {
      var copy = new Data();
      copy.readings.putAll(readings);
      copy.fallen.putAll(fallen);
      copy.erasures.putAll(erasures);
      copy.life = life;
      copy.id = id;
      copy.retentionMillis = retentionMillis;
      copy.tags = tags;
      return copy;
    }
  }

  final String id;
  private final Map<String, Data> datasets = new TreeMap<>();
  private final Map<Long, Long> writers = new HashMap<>();
  private final List<Long> history = new ArrayList<>();
  long nowMillis = NOW;
  private long cut;
  private int lastId;

  MadeUpCluster() {
    this("cluster-" + UNIQUE.incrementAndGet());
    start();
  }

  private MadeUpCluster(String id) {
    this.id = id;
  }

  /** With the datasets of a backup, but none of their readings. */
  static MadeUpCluster resuming(Manifest backup) {
    var cluster = new MadeUpCluster(backup.cluster());
    cluster.cut = backup.cut();
    cluster.writers.put(backup.cut(), backup.writer());
    for (Series series : backup.series()) {
      if (!series.deleted() && series.source().at().equals(backup.moment())) {
        var data = new Data();
        data.id = series.source().id();
        data.retentionMillis = series.retentionMillis();
        data.tags = Tags.parse(series.tags());
        cluster.datasets.put(series.name(), data);
      }
    }
    return cluster;
  }

  private void start() {
    writers.put(nextCut(), UNIQUE.incrementAndGet());
  }

  private long nextCut() {
    history.add(UNIQUE.incrementAndGet());
    return ++cut;
  }

  /** Something unique for each change so far. No backup sees it. */
  List<Long> history() {
    return List.copyOf(history);
  }

  void pass(long days) {
    nextCut();
    nowMillis += days * DAY;
    datasets.values().forEach(this::expire);
  }

  private void expire(Data data) {
    data.readings.keySet().removeIf(reading -> reading.timeMillis < data.horizonMillis(nowMillis));
  }

  /** This ledger remembers only its last 500 leaders. */
  void changeLeaders(int times) {
    IntStream.range(0, times).forEach(_ -> start());
    writers
        .keySet()
        .retainAll(
            Set.copyOf(
                writers.keySet().stream().sorted(Comparator.reverseOrder()).limit(500).toList()));
  }

  /** The cluster as it starts on a copy of today's folders. */
  MadeUpCluster copy() {
    var copy = new MadeUpCluster(id);
    datasets.forEach((name, data) -> copy.datasets.put(name, data.copy()));
    copy.writers.putAll(writers);
    copy.cut = cut;
    copy.history.addAll(history);
    copy.nowMillis = nowMillis;
    copy.lastId = lastId;
    copy.start();
    return copy;
  }

  private Data change(String name) {
    nextCut();
    Data data = datasets.computeIfAbsent(name, _ -> new Data());
    if (data.id == 0) {
      data.id = ++lastId;
    }
    return data;
  }

  /** Stores a new reading of that age, with the last choice of each tag. */
  synchronized Reading write(String name, double days) {
    var reading = new Reading(name, nowMillis - (long) (days * DAY), UNIQUE.incrementAndGet());
    Tags tags = change(name).tags;
    store(reading, tags.code(tags.list().stream().mapToInt(tag -> tag.choices() - 1).toArray()));
    return reading;
  }

  void store(Reading reading, int code) {
    Data data = change(reading.dataset);
    if (reading.timeMillis >= data.horizonMillis(nowMillis)
        && data.erasures.values().stream()
            .noneMatch(one -> one.liftedCut() == 0 && matches(one, reading))) {
      data.readings.putIfAbsent(reading, new Stored(cut, code));
    }
  }

  /** 0 days are for ever. */
  void retain(String name, long days) {
    Data data = change(name);
    long before = data.horizonMillis(nowMillis);
    data.retentionMillis = days * DAY;
    data.fallen.put((int) cut, before);
    data.fallen.values().removeIf(millis -> millis <= data.horizonMillis(nowMillis));
    expire(data);
  }

  void declare(String name, String tags) {
    change(name).tags = Tags.parse(tags);
  }

  /** Begins to erase a range of values, and gives the erasure's name. */
  String erase(String name, long least, long greatest) {
    var rule =
        ErasureRule.of(List.of(Box.ALL.during(0, NOW + 999 * DAY)), least, greatest, List.of());
    Data data = change(name);
    data.erasures.put("e" + cut, new Erasure("e" + cut, rule, cut, 0, 0, 0));
    return "e" + cut;
  }

  /** As if an erasure had come and been forgotten. */
  void forgetAnErasure(String name) {
    change(name).erasures.put("forgotten", Erasure.forgotten(cut));
  }

  /** Takes an erasure one step: it is done, then lifted, and then forgotten. */
  void advance(String name, String erasure) {
    Data data = change(name);
    Erasure one = data.erasures.get(erasure);
    if (one.dropCut() == 0) {
      data.readings.keySet().removeIf(reading -> matches(one, reading));
      data.erasures.put(erasure, new Erasure(erasure, one.rule(), one.cut(), cut, cut, 0));
    } else if (one.liftedCut() == 0) {
      data.erasures.put(
          erasure, new Erasure(erasure, one.rule(), one.cut(), one.dropCut(), one.doneCut(), cut));
    } else {
      data.erasures.remove(erasure);
    }
  }

  static boolean matches(Erasure erasure, Reading reading) {
    return reading.value >= erasure.rule().minE6() && reading.value <= erasure.rule().maxE6();
  }

  /** As when its loss is accepted. */
  void lose(Reading reading) {
    Data data = change(reading.dataset);
    data.readings.remove(reading);
    data.lostAt = cut;
  }

  void mark(String name, Unrestored marks) {
    change(name).unrestored = marks;
  }

  void delete(String name) {
    nextCut();
    datasets.remove(name);
  }

  boolean has(String name) {
    return datasets.containsKey(name);
  }

  Tags tags(String name) {
    return has(name) ? datasets.get(name).tags : Tags.NONE;
  }

  /** Tells a dataset from every other in any history. No backup sees it. */
  long lifeOf(String name) {
    return datasets.get(name).life;
  }

  /** Every reading, with its tags. */
  Map<Reading, Set<String>> readings() {
    var all = new HashMap<Reading, Set<String>>();
    for (Data data : datasets.values()) {
      data.readings.forEach((reading, stored) -> all.put(reading, spell(data.tags, stored.code)));
    }
    return all;
  }

  static Set<String> spell(Tags tags, int code) {
    return IntStream.range(0, tags.list().size())
        .filter(tag -> tags.choice(code, tag) != Tag.NULL)
        .mapToObj(tag -> tags.list().get(tag).key() + ":" + tags.textOf(code, tag))
        .collect(Collectors.toSet());
  }

  Service.Catalog catalog() {
    var infos = new ArrayList<Service.DatasetInfo>();
    var ids = new HashMap<String, Integer>();
    var erasures = new HashMap<String, List<Erasure>>();
    datasets.forEach((name, data) -> {
      infos.add(
          new Service.DatasetInfo(
              name,
              data.retentionMillis,
              data.horizonMillis(nowMillis),
              data.tags,
              data.fallen,
              data.unrestored,
              data.lostAt,
              ""));
      ids.put(name, data.id);
      if (!data.erasures.isEmpty()) {
        erasures.put(name, List.copyOf(data.erasures.values()));
      }
    });
    return new Service.Catalog(cut, infos, ids, writers).with(erasures);
  }

  /** Answers {@code /v1/backup}. It holds no cut but the newest. */
  synchronized InputStream open(String query) {
    Matcher asked =
        Pattern.compile("part=(\\d+)/(\\d+)(?:&since=)?(\\d*)(?:&cut=(\\d+))?").matcher(query);
    assertTrue(asked.matches(), query);
    var hours = new Hours(Integer.parseInt(asked.group(1)), Integer.parseInt(asked.group(2)));
    long since = Long.parseLong("0" + asked.group(3));
    if (asked.group(4) != null && Long.parseLong(asked.group(4)) != cut) {
      throw Refused.with(409, "that cut is no longer held");
    }
    var writer = new BackupWriter(catalog(), true);
    var out = new ByteArrayOutputStream();
    out.writeBytes(writer.start());
    datasets.forEach((name, data) -> {
      var rows = new RowsBuilder(1);
      data.readings.forEach((reading, stored) -> {
        if (stored.cut > since && hours.contain(reading.timeMillis)) {
          rows.add("car", reading.timeMillis, 0, 0, reading.value).tagLast(stored.code);
        }
      });
      if (rows.size() > 0) {
        out.writeBytes(writer.page(name, rows.build()));
      }
    });
    out.writeBytes(writer.end());
    return new ByteArrayInputStream(out.toByteArray());
  }
}
