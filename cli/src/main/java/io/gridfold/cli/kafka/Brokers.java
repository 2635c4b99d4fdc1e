package io.gridfold.cli.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * What the brokers know of some topics. A consumer tells no topic's id, and takes the epoch of any
 * offset that it is shown for its partition's, so these questions go around it. Each call blocks,
 * and throws Kafka's own exceptions. Thread-safe.
 */
final class Brokers implements AutoCloseable {
  private final Admin admin;
  private final List<String> topics;
  private final IsolationLevel isolation;

  Brokers(Properties properties, List<String> topics) {
    this.topics = topics;
    isolation =
        IsolationLevel.valueOf(
            properties.getProperty("isolation.level").strip().toUpperCase(Locale.ROOT));
    admin = Admin.create(forAdmin(properties));
  }

  /** Unlike a consumer, an admin client refuses a request time-out above that of a whole call. */
  private static Properties forAdmin(Properties consumer) {
    var config = new AdminClientConfig(consumer);
    var fitted = new Properties();
    fitted.putAll(consumer);
    if (consumer.containsKey(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG)) {
      int requestMillis =
          Math.min(
              config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG),
              config.getInt(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG));
      fitted.setProperty(
          AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, Integer.toString(requestMillis));
    }
    return fitted;
  }

  IsolationLevel isolation() {
    return isolation;
  }

  String clusterId() {
    return String.valueOf(await(admin.describeCluster().clusterId()));
  }

  /** Each partition, with the id of its topic. A topic that is deleted just now has none. */
  Map<TopicPartition, String> topicIds() {
    var ids = new HashMap<TopicPartition, String>();
    describe((partition, topic) -> ids.put(partition, String.valueOf(topic.topicId())));
    return ids;
  }

  /** The partitions that have a leader just now. */
  Map<TopicPartition, Node> leaders() {
    var leaders = new HashMap<TopicPartition, Node>();
    describe((partition, topic) -> {
      Node leader = topic.partitions().get(partition.partition()).leader();
      if (leader != null && !leader.isEmpty()) {
        leaders.put(partition, leader);
      }
    });
    return leaders;
  }

  private void describe(BiConsumer<TopicPartition, TopicDescription> each) {
    for (var described : admin.describeTopics(topics).topicNameValues().values()) {
      try {
        var topic = await(described);
        for (var partition : topic.partitions()) {
          each.accept(new TopicPartition(topic.name(), partition.partition()), topic);
        }
      } catch (UnknownTopicOrPartitionException deleted) {
        // The other topics go on.
      }
    }
  }

  Map<TopicPartition, OffsetAndMetadata> committed(String group) {
    var committed =
        new HashMap<>(await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata()));
    committed
        .entrySet()
        .removeIf(one -> one.getValue() == null || !topics.contains(one.getKey().topic()));
    return committed;
  }

  /** Looks up offsets as the consumer would, so an open transaction may hide the latest. */
  Map<TopicPartition, LogOffset> find(Collection<TopicPartition> partitions, OffsetSpec which) {
    return find(partitions, which, isolation);
  }

  Map<TopicPartition, Long> oldest(Collection<TopicPartition> partitions) {
    return offsets(oldestWithEpochs(partitions));
  }

  Map<TopicPartition, LogOffset> oldestWithEpochs(Collection<TopicPartition> partitions) {
    return find(partitions, OffsetSpec.earliest());
  }

  /** How far the consumer can read now. */
  Map<TopicPartition, Long> readableEnds(Collection<TopicPartition> partitions) {
    return offsets(find(partitions, OffsetSpec.latest()));
  }

  /** Past the last record, also where an open transaction holds the consumer up. */
  Map<TopicPartition, Long> ends(Collection<TopicPartition> partitions) {
    return offsets(endsWithEpochs(partitions));
  }

  /** The epochs are those of the leaders, which may not have written anything. */
  Map<TopicPartition, LogOffset> endsWithEpochs(Collection<TopicPartition> partitions) {
    return find(partitions, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
  }

  /** Whether the topic's policy is to compact, or this client may not ask. */
  boolean mayCompact(String topic) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try {
      return await(admin.describeConfigs(List.of(resource)).all()).values().stream()
          .map(config -> config.get(TopicConfig.CLEANUP_POLICY_CONFIG))
          .anyMatch(policy ->
              policy != null && policy.value().contains(TopicConfig.CLEANUP_POLICY_COMPACT));
    } catch (ApiException notTold) {
      return true;
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private Map<TopicPartition, LogOffset> find(
      Collection<TopicPartition> partitions, OffsetSpec which, IsolationLevel level) {
    var questions = new HashMap<TopicPartition, OffsetSpec>();
    partitions.forEach(partition -> questions.put(partition, which));
    var found = new HashMap<TopicPartition, LogOffset>();
    await(admin.listOffsets(questions, new ListOffsetsOptions(level)).all())
        .forEach(
            (partition, at) -> found.put(partition, new LogOffset(at.offset(), at.leaderEpoch())));
    return found;
  }

  private static Map<TopicPartition, Long> offsets(Map<TopicPartition, LogOffset> found) {
    var offsets = new HashMap<TopicPartition, Long>();
    found.forEach((partition, info) -> offsets.put(partition, info.offset()));
    return offsets;
  }

  private static <T> T await(KafkaFuture<T> reply) {
    try {
      return reply.toCompletionStage().toCompletableFuture().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e.getCause());
    }
  }
}
