package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Missing;
import io.gridfold.input.row.Parsed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which datasets' values have been seen under their names, if only as an empty field. Until then a
 * missing value may as well be a misspelt name. A group's offsets remember it, so a feed whose
 * value is rare waits only once. A name that works in one topic does not vouch for another. One
 * thread uses it.
 */
final class SeenValues {
  private static final int DIGEST_CHARS = 8;

  private final class Topic {
    final BitSet seen = new BitSet();

    /** Whether it has had a good record while some value was unseen. */
    boolean hasRecords;

    boolean hasSeenAll() {
      for (int at = awaited.nextSetBit(0); at >= 0; at = awaited.nextSetBit(at + 1)) {
        if (!seen.get(at)) {
          return false;
        }
      }
      return true;
    }

    /** Under {@code skip} each topic may feed only some of the datasets. */
    IntStream doubted() {
      BitSet known = storesZeros || seen.isEmpty() ? seen : seenInAny;
      return awaited.stream().filter(at -> !known.get(at));
    }

    void match(int dataset) {
      matches += seen.get(dataset) ? 0 : 1;
      seen.set(dataset);
      seenInAny.set(dataset);
    }

    boolean isDoubted() {
      return doubted().findAny().isPresent();
    }
  }

  final boolean storesZeros;
  private final List<String> datasets;

  /** Each stands for one dataset's name and rule in the marks of the offsets. */
  private final List<String> digests = new ArrayList<>();

  private final BitSet awaited = new BitSet();
  private final BitSet seenInAny = new BitSet();
  private final Map<String, Topic> topics = new HashMap<>();
  private int matches;

  /** It does not wait for the values of the datasets that a feed may lack. */
  SeenValues(InputOptions options, Set<String> mayLack) {
    datasets = options.all().stream().map(own -> own.dataset).toList();
    storesZeros = options.missing == Missing.ZERO;
    for (int at = 0; at < datasets.size(); at++) {
      awaited.set(at, options.constantE6 == null && !mayLack.contains(datasets.get(at)));
      String name = options.all().get(at).names.wanted(Field.VALUE);
      String terms = storesZeros + " " + options.rows + "\n" + at + " " + name;
      digests.add(
          UUID.nameUUIDFromBytes(terms.getBytes(UTF_8)).toString().substring(0, DIGEST_CHARS));
    }
  }

  private Topic topic(String name) {
    return topics.computeIfAbsent(name, _ -> new Topic());
  }

  void add(String topicName, Parsed record) {
    Topic topic = topic(topicName);
    if (topic.hasSeenAll()) {
      return;
    }
    topic.hasRecords |= record.goodRows() > 0;
    for (int at = 0; at < datasets.size(); at++) {
      if (record.shares().get(at).values() > 0 || (record.valueFields() & (1 << at)) != 0) {
        topic.match(at);
      }
    }
  }

  /** Whether a record with no value has not even an empty field for one that is awaited. */
  boolean lacksField(Parsed record) {
    return awaited.stream().anyMatch(at -> (record.valueFields() & (1 << at)) == 0);
  }

  /** Stands for the names that have matched in a topic, if any has. */
  @Nullable String proof(String topic) {
    BitSet seen = topic(topic).seen;
    return seen.isEmpty()
        ? null
        : seen.stream().mapToObj(digests::get).collect(Collectors.joining());
  }

  /** Takes the {@link #proof} of this run or another, which may have had other names. */
  void trust(String topic, String proof) {
    for (int from = 0; from + DIGEST_CHARS <= proof.length(); from += DIGEST_CHARS) {
      int dataset = digests.indexOf(proof.substring(from, from + DIGEST_CHARS));
      if (dataset >= 0) {
        topic(topic).match(dataset);
      }
    }
  }

  /** It grows with each name that matches in a topic. */
  int matches() {
    return matches;
  }

  /** Whether a topic's records must be looked at before they are stored. */
  boolean mayGiveFalseZeros(String topic) {
    return storesZeros && !topic(topic).hasSeenAll();
  }

  /** Whether any record has lacked a value which is still in doubt. */
  boolean hasDoubts() {
    return topics.values().stream().anyMatch(one -> one.hasRecords && one.isDoubted());
  }

  /** The datasets of those values, as a list. */
  private String doubtedDatasets() {
    return topics.values().stream()
        .filter(one -> one.hasRecords)
        .flatMapToInt(Topic::doubted)
        .distinct()
        .sorted()
        .mapToObj(datasets::get)
        .collect(Collectors.joining(","));
  }

  /** The same, with their topics if there are several. */
  String doubted() {
    return doubtedDatasets()
        + (topics.size() == 1
            ? ""
            : topics.keySet().stream()
                .filter(name -> topic(name).hasRecords && topic(name).isDoubted())
                .sorted()
                .collect(Collectors.joining(",", " in topic ", "")));
  }

  IOException failure() {
    return new IOException(
        ("stopped without committing, since no record has had a value for %s. Correct --value and"
                + " run it again, or give --may-lack %s if %s")
            .formatted(doubted(), doubtedDatasets(), storesZeros ? "all are 0" : "they have none"));
  }
}
