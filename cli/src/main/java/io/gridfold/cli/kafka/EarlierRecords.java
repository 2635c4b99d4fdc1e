package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Target;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import io.gridfold.input.row.InputOptions;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import tools.jackson.databind.JsonNode;

/**
 * Looks in a dataset for the records that a group has got past, if its offsets name no dataset. One
 * thread uses it.
 */
record EarlierRecords(
    Properties properties,
    Gridfold cluster,
    String dataset,
    Target target,
    Function<Tags, InputOptions> options) {
  private static final int OFFSETS_OF_A_PARTITION = 20;
  private static final int MOST_QUERIES = 100;
  private static final Duration POLL = Duration.ofMillis(200);

  /** The earlier run may have read the times in another zone. */
  private static final long ZONES_MILLIS = Duration.ofHours(26).toMillis();

  /**
   * A cluster or a broker that cannot say, as to a token that may only write, holds no ingest up.
   */
  boolean areMissed(Map<TopicPartition, Position> reached, Brokers brokers) {
    target.refresh();
    try {
      return !target.declaration().exists()
          || cluster
              .request("GET", "/v1/datasets", null)
              .path("datasets")
              .valueStream()
              .filter(one -> one.path("name").asString().equals(dataset))
              .anyMatch(one -> misses(one, reached, brokers));
    } catch (GridfoldException | KafkaException _) {
      return false;
    }
  }

  private boolean misses(JsonNode listed, Map<TopicPartition, Position> reached, Brokers brokers) {
    long keptFromMillis =
        Math.max(listed.path("horizon_ms").asLong(0), listed.path("dropped_before_ms").asLong(0));
    if (keptFromMillis == 0 && !holds(Query.of(dataset))) {
      return true;
    }
    if (target.declaration().id() == null) {
      // A node of 0.5.0 does not say what an earlier retention has dropped.
      return false;
    }
    List<Query> places = lastPlaces(reached, brokers, keptFromMillis + ZONES_MILLIS);
    return !places.isEmpty()
        && places.stream().distinct().limit(MOST_QUERIES).noneMatch(this::holds);
  }

  private boolean holds(Query query) {
    return cluster.aggregate(query).windows().getFirst().count() > 0;
  }

  /**
   * None if the brokers do not give all of these records in time. Nor if no partition's very last
   * record has a place, since the group may have started after all the others.
   */
  private List<Query> lastPlaces(
      Map<TopicPartition, Position> reached, Brokers brokers, long leastMillis) {
    Map<TopicPartition, String> topicIds = brokers.topicIds();
    var ends = new HashMap<TopicPartition, Long>();
    reached.forEach((partition, position) -> {
      if (position.topicId().equals(topicIds.get(partition))) {
        ends.put(partition, position.offset());
      }
    });
    ends.keySet().retainAll(brokers.leaders().keySet());

    var groupless = new Properties();
    groupless.putAll(properties);
    groupless.keySet().removeIf(key -> key.toString().startsWith("group."));
    var bytes = new ByteArrayDeserializer();
    var reader = new RecordReader(dataset, options.apply(target.declaration().tags()));
    var places = new ArrayList<Query>();
    boolean oneWasStored = false;
    try (var consumer = new KafkaConsumer<>(groupless, bytes, bytes)) {
      consumer.assign(ends.keySet());
      brokers
          .oldest(ends.keySet())
          .forEach((partition, oldest) ->
              consumer.seek(
                  partition,
                  Math.max(oldest, ends.getOrDefault(partition, 0L) - OFFSETS_OF_A_PARTITION)));
      long deadlineNanos = System.nanoTime() + GroupOffsets.BROKER_TIMEOUT.toNanos();
      while (!ends.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
        for (var record : consumer.poll(POLL)) {
          long end = ends.getOrDefault(new TopicPartition(record.topic(), record.partition()), 0L);
          if (record.value() != null && record.offset() < end) {
            Optional<Query> place = placeOf(record, reader, leastMillis);
            if (record.offset() == end - 1) {
              oneWasStored |= place.isPresent();
              place.ifPresent(places::addFirst);
            } else {
              place.ifPresent(places::add);
            }
          }
        }
        ends.entrySet()
            .removeIf(end ->
                consumer.position(end.getKey(), GroupOffsets.BROKER_TIMEOUT) >= end.getValue());
        consumer.pause(
            consumer.assignment().stream().filter(one -> !ends.containsKey(one)).toList());
      }
    }
    return ends.isEmpty() && oneWasStored ? places : List.of();
  }

  /**
   * Asks only for a reading's place, since other options or another clock may have given it its
   * time and value. The record was read no earlier than it was sent.
   */
  private Optional<Query> placeOf(
      ConsumerRecord<byte[], byte[]> record, RecordReader reader, long leastMillis) {
    long sentMillis = Math.clamp(record.timestamp(), 0, System.currentTimeMillis());
    Rows rows = reader.read(record.value(), sentMillis).rows();
    return IntStream.range(0, rows.size())
        .filter(
            row -> leastMillis <= rows.timeMillis()[row] && rows.timeMillis()[row] <= sentMillis)
        .mapToObj(row -> {
          double lon = rows.lonE7()[row] / 1e7;
          double lat = rows.latE7()[row] / 1e7;
          return Query.of(dataset).box(lon, lat, lon, lat);
        })
        .findFirst();
  }
}
