package io.gridfold.cli.kafka;

import io.gridfold.cli.binary.AvroOptions;
import io.gridfold.cli.binary.BinaryFormat;
import io.gridfold.cli.binary.ProtobufOptions;
import io.gridfold.cli.data.ClusterOptions;
import io.gridfold.cli.data.Progress;
import io.gridfold.cli.data.ReadOptions;
import io.gridfold.cli.data.Uploader;
import io.gridfold.input.text.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options of {@code ingest kafka}, turned into a {@link KafkaIngest}. */
@Command(
    name = "kafka",
    sortOptions = false,
    description =
        "Store the CSV, JSON, line protocol, Avro or Protobuf of Kafka topics, each reading once.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields
final class KafkaCommand implements Callable<Integer> {
  private enum Encoding {
    AVRO,
    PROTOBUF
  }

  /** By Kafka's defaults. */
  private static final int LARGEST_RECORD_BYTES = 1 << 20;

  /** A poll's records are also held as rows, as requests and, if they are bad, as dead letters. */
  private static final int POLLS_IN_HEAP = 32;

  @Option(
      names = "--dataset",
      required = true,
      paramLabel = "NAME",
      description = "Where to load: one dataset, or several, as in speed,soc.")
  private String dataset;

  @Option(names = "--topic", required = true, split = ",", description = "The topics to read.")
  private List<String> topics;

  @Option(
      names = "--bootstrap-server",
      paramLabel = "HOST:PORT",
      description = "Brokers, unless the properties name them.")
  private @Nullable String brokers;

  @Option(
      names = "--group",
      description = "The consumer group. Default: gridfold-DATASET-CLUSTER_ID.")
  private @Nullable String group;

  @Option(
      names = "--adopt-offsets",
      description = "Go on from offsets that name no dataset: those set by hand, or before 0.5.1.")
  private boolean adoptOffsets;

  @Option(
      names = "--properties",
      paramLabel = "FILE",
      description = "Kafka consumer properties, such as those for TLS and SASL.")
  private @Nullable Path propertiesFile;

  @Option(names = "--exit-at-end", description = "Stop once no record is left to read.")
  private boolean exitAtEnd;

  @Option(
      names = "--dead-letter",
      paramLabel = "FILE",
      description = "Where bad records are kept. Default: gridfold-DATASET.rejected.ndjson.")
  private @Nullable Path deadLetterFile;

  /**
   * Gets past a topic that is mostly junk. It is off because a wrong option looks the same, and
   * would commit the whole topic unstored. Turn it on once the options are known to be right. See
   * journal/what-a-client-may-claim.md.
   */
  @Option(names = "--keep-going", description = "Go on even if nearly all records are bad.")
  private boolean keepGoing;

  @Option(
      names = "--format",
      description = "avro or protobuf. Without it, each record is text in any form.")
  private @Nullable Encoding format;

  @Option(
      names = "--sensor-from-key",
      description = "Take the sensor from the record's key, as UTF-8.")
  private boolean sensorFromKey;

  @Option(
      names = "--integer-keys",
      description = "With --sensor-from-key: the keys are whole numbers of 4 or 8 bytes.")
  private boolean integerKeys;

  @Option(
      names = "--may-lack",
      paramLabel = "DATASET",
      split = ",",
      description = "Datasets whose value a record's schema, or the whole feed, need not have.")
  private Set<String> mayLack = new HashSet<>();

  @Spec private CommandSpec spec;
  @Mixin private AvroOptions avro;
  @Mixin private ProtobufOptions protobuf;
  @Mixin private ReadOptions reading;
  @Mixin private ClusterOptions cluster;

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean help;

  @Override
  public Integer call() throws IOException {
    List<String> datasets = reading.check(dataset, "skip");
    if (sensorFromKey && reading.namesSensor()) {
      throw new ParameterException(
          spec.commandLine(), "give --sensor or --sensor-from-key, not both");
    }
    if (integerKeys && !sensorFromKey) {
      throw new ParameterException(spec.commandLine(), "--integer-keys needs --sensor-from-key");
    }
    if (!datasets.containsAll(mayLack)) {
      throw new ParameterException(spec.commandLine(), "--may-lack takes names from --dataset");
    }
    BinaryFormat ofAvro = avro.format(format == Encoding.AVRO, Progress::say);
    BinaryFormat ofProtobuf = protobuf.format(format == Encoding.PROTOBUF);
    var form =
        new RecordForm(
            datasets,
            reading,
            ofAvro != null ? ofAvro : ofProtobuf,
            sensorFromKey ? new KeySensor(integerKeys) : null,
            mayLack,
            keepGoing);
    Duration forever = ChronoUnit.FOREVER.getDuration();
    Properties properties = properties();
    var deadLetters =
        new DeadLetters(
            deadLetterFile == null
                ? Path.of(Group.fileName(dataset) + ".rejected.ndjson")
                : deadLetterFile);
    try (var uploader = Uploader.connect(cluster, Uploader.IN_FLIGHT, forever);
        var store =
            new BatchStore(
                Holdings.of(
                    uploader.cluster(), form, datasets.stream().map(uploader::target).toList()),
                form,
                uploader.cluster())) {
      var badRatio = new BadRecordRatio(keepGoing);
      String clusterId =
          uploader
              .cluster()
              .clusterId()
              .orElseThrow(() ->
                  new IOException(
                      "the replies lack the header Gridfold-Cluster. Any proxy must pass it"));
      try {
        form.check(store.holdings().targets());
      } catch (BadInputException e) {
        throw new IOException(ReadOptions.withFlags(e.reason()), e);
      }
      var sink = new RecordSink(store, deadLetters, badRatio);
      String name = properties.getProperty("group.id", Group.byDefault(dataset, clusterId).name());
      new KafkaIngest(
              properties,
              new Group(name.strip(), dataset, clusterId),
              store.holdings(),
              adoptOffsets,
              sink,
              badRatio)
          .run(topics, exitAtEnd, deadLetters.folder());
    }
    return 0;
  }

  private Properties properties() throws IOException {
    var properties =
        propertiesFile == null ? new Properties() : KafkaProperties.read(propertiesFile);
    if (brokers != null) {
      properties.setProperty("bootstrap.servers", brokers);
    }
    if (group != null) {
      properties.setProperty("group.id", group);
    }
    if (!properties.containsKey("bootstrap.servers")) {
      throw new IOException("give --bootstrap-server, or bootstrap.servers in --properties");
    }
    properties.putIfAbsent("isolation.level", "read_committed");
    properties.putIfAbsent("allow.auto.create.topics", "false");
    // Only a count bounds a poll, and each record may unpack to the largest that a producer sends.
    long heapBytes = Runtime.getRuntime().maxMemory();
    int records =
        Math.clamp(
            heapBytes / POLLS_IN_HEAP / LARGEST_RECORD_BYTES,
            1,
            ConsumerConfig.DEFAULT_MAX_POLL_RECORDS);
    properties.putIfAbsent("max.poll.records", Integer.toString(records));
    properties.putIfAbsent(
        "fetch.max.bytes",
        Long.toString(Math.min(heapBytes / POLLS_IN_HEAP, ConsumerConfig.DEFAULT_FETCH_MAX_BYTES)));
    // Whatever the file says: a commit before the acknowledgement could lose readings.
    properties.setProperty("enable.auto.commit", "false");
    return properties;
  }
}
