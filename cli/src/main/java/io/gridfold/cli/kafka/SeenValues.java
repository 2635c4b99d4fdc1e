package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Missing;
import io.gridfold.input.row.Parsed;
import java.io.IOException;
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
  private final class Topic {
    final BitSet unseen = (BitSet) awaited.clone();

    /** Whether it has had a good record while some value was unseen. */
    boolean hasRecords;

    boolean hasHadValue;

    /** Under {@code skip} each topic may feed only some of the datasets. */
    IntStream doubted() {
      return unseen.stream().filter(at -> storesZeros || !hasHadValue || !seenInAny.get(at));
    }

    boolean isDoubted() {
      return doubted().findAny().isPresent();
    }
  }

  final boolean storesZeros;
  private final List<String> datasets;
  private final @Nullable String digest;
  private final BitSet awaited = new BitSet();
  private final BitSet seenInAny = new BitSet();
  private final Map<String, Topic> topics = new HashMap<>();

  /** It does not wait for the values of the datasets that a feed may lack. */
  SeenValues(InputOptions options, Set<String> mayLack) {
    datasets = options.all().stream().map(own -> own.dataset).toList();
    storesZeros = options.missing == Missing.ZERO;
    // Under skip a topic is proven though it lacks some values, which would become zeros.
    var names = new StringBuilder(storesZeros + " " + options.rows);
    for (int at = 0; at < datasets.size(); at++) {
      if (options.constantE6 == null && !mayLack.contains(datasets.get(at))) {
        awaited.set(at);
        names.append('\n').append(at).append(options.all().get(at).names.wanted(Field.VALUE));
      }
    }
    digest =
        awaited.isEmpty()
            ? null
            : UUID.nameUUIDFromBytes(names.toString().getBytes(UTF_8)).toString().substring(24);
  }

  private Topic topic(String name) {
    return topics.computeIfAbsent(name, _ -> new Topic());
  }

  void add(String topicName, Parsed record) {
    Topic topic = topic(topicName);
    if (topic.unseen.isEmpty()) {
      return;
    }
    topic.hasRecords |= record.goodRows() > 0;
    for (int at = 0; at < datasets.size(); at++) {
      if (record.shares().get(at).values() > 0 || (record.valueFields() & (1 << at)) != 0) {
        topic.unseen.clear(at);
        topic.hasHadValue = true;
        seenInAny.set(at);
      }
    }
  }

  /** Stands for the names in the marks of a topic's offsets, once none is in doubt. */
  @Nullable String proof(String topic) {
    return topic(topic).isDoubted() ? null : digest;
  }

  /** Takes the {@link #proof} of this run or another, which may have had other names. */
  void trust(String topic, String proof) {
    if (proof.equals(digest)) {
      topic(topic).unseen.clear();
      seenInAny.or(awaited);
    }
  }

  /** Whether a topic's records must be looked at before they are stored. */
  boolean mayGiveFalseZeros(String topic) {
    return storesZeros && !topic(topic).unseen.isEmpty();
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
