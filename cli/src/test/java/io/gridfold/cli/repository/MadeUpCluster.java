package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.client.Refused;
import io.gridfold.input.export.BackupWriter;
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

/** As much of a cluster as a backup sees. Its clock stands still. */
final class MadeUpCluster {
  static final long DAY = 24 * Hours.HOUR_MILLIS;
  static final long NOW = Instant.parse("2020-06-01T00:30:00Z").toEpochMilli();
  private static final AtomicLong UNIQUE = new AtomicLong();

  record Reading(String dataset, long timeMillis, long value) {}

  private record Stored(long cut, int code) {}

  private static final class Data {
    final Map<Reading, Stored> readings = new LinkedHashMap<>();
    final Map<Integer, Long> fallen = new HashMap<>();
    long life = UNIQUE.incrementAndGet();
    int id;
    long retentionMillis;
    long lostAt;
    long bornAt;
    Tags tags = Tags.NONE;

    long horizonMillis() {
      return retentionMillis == 0 ? 0 : NOW - retentionMillis;
    }

    Data copy() {
      var copy = new Data();
      copy.readings.putAll(readings);
      copy.fallen.putAll(fallen);
      copy.life = life;
      copy.id = id;
      copy.retentionMillis = retentionMillis;
      copy.tags = tags;
      copy.lostAt = lostAt;
      copy.bornAt = bornAt;
      return copy;
    }
  }

  final String id;
  private final Map<String, Data> datasets = new TreeMap<>();
  private final Map<Long, Long> writers = new HashMap<>();
  final List<String> origins = new ArrayList<>();
  boolean keepsBirths = true;
  private long cut;
  private int lastId;

  MadeUpCluster() {
    this("cluster-" + UNIQUE.incrementAndGet());
    start();
  }

  private MadeUpCluster(String id) {
    this.id = id;
  }

  private void start() {
    writers.put(++cut, UNIQUE.incrementAndGet());
  }

  /** A ledger remembers its last 500 leaders. */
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
    copy.origins.addAll(origins);
    copy.lastId = lastId;
    copy.start();
    return copy;
  }

  private Data change(String name) {
    cut++;
    Data data = datasets.computeIfAbsent(name, _ -> new Data());
    if (data.id == 0) {
      data.id = ++lastId;
      data.bornAt = keepsBirths ? cut : 0;
    }
    return data;
  }

  /** Stores a new reading of that age, with the last choice of each tag. */
  synchronized Reading write(String name, double days) {
    var reading = new Reading(name, NOW - (long) (days * DAY), UNIQUE.incrementAndGet());
    Tags tags = change(name).tags;
    store(reading, tags.code(tags.list().stream().mapToInt(tag -> tag.choices() - 1).toArray()));
    return reading;
  }

  void store(Reading reading, int code) {
    Data data = change(reading.dataset);
    if (reading.timeMillis >= data.horizonMillis()) {
      data.readings.putIfAbsent(reading, new Stored(cut, code));
    }
  }

  /** 0 days are for ever. */
  void retain(String name, long days) {
    Data data = change(name);
    long before = data.horizonMillis();
    data.retentionMillis = days * DAY;
    data.fallen.put((int) cut, before);
    data.fallen.values().removeIf(millis -> millis <= data.horizonMillis());
    data.readings.keySet().removeIf(reading -> reading.timeMillis < data.horizonMillis());
  }

  void declare(String name, String tags) {
    change(name).tags = Tags.parse(tags);
  }

  /** As when its loss is accepted. */
  void lose(Reading reading) {
    Data data = change(reading.dataset);
    data.readings.remove(reading);
    data.lostAt = cut;
  }

  /** Before 0.5.1 the ledger did not note when a loss was accepted. */
  void loseUnderAnEarlierRelease(Reading reading) {
    change(reading.dataset).readings.remove(reading);
  }

  void delete(String name) {
    cut++;
    datasets.remove(name);
  }

  boolean has(String name) {
    return datasets.containsKey(name);
  }

  boolean wouldKeep(Reading reading) {
    return has(reading.dataset)
        && reading.timeMillis >= datasets.get(reading.dataset).horizonMillis();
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

  /** The same, with only the tags that another declaration has. */
  Map<Reading, Set<String>> readingsWith(Tags others) {
    var all = new HashMap<Reading, Set<String>>();
    for (Data data : datasets.values()) {
      data.readings.forEach((reading, stored) -> {
        var row = new RowsBuilder(1);
        row.add("car", 0, 0, 0, 0).tagLast(stored.code);
        all.put(reading, spell(others, others.recoded(row.build(), data.tags).tag(0)));
      });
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
    var births = new HashMap<String, Long>();
    datasets.forEach((name, data) -> {
      infos.add(
          new Service.DatasetInfo(
              name,
              data.retentionMillis,
              data.horizonMillis(),
              data.tags,
              data.fallen,
              Unrestored.NONE,
              data.lostAt,
              ""));
      births.put(name, data.bornAt);
      ids.put(name, data.id);
    });
    return new Service.Catalog(cut, infos, ids, writers, origins, births);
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
