package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Progress;
import io.gridfold.cli.text.TextFile;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.Properties;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.ConsumerConfig;

/**
 * Reads a file of consumer settings. Kafka passes over a key that it does not know, and a mistyped
 * {@code security.protocol} would then mean plain text.
 */
final class KafkaProperties {
  static final String PROTOCOL = "security.protocol";

  private KafkaProperties() {}

  static Properties read(Path file) throws IOException {
    var properties = new Properties();
    properties.load(new StringReader(TextFile.read(file)));
    var keys = new TreeSet<>(properties.stringPropertyNames());
    if (!keys.contains(PROTOCOL) && keys.stream().anyMatch(key -> key.matches("(ssl|sasl)\\..*"))) {
      throw new IOException(
          file
              + " has settings for TLS or SASL, which Kafka ignores without "
              + PROTOCOL
              + ". Set that to SSL, SASL_SSL, SASL_PLAINTEXT or PLAINTEXT");
    }
    keys.removeAll(ConsumerConfig.configNames());
    if (!keys.isEmpty()) {
      // Plug-ins have keys of their own, so this is no error.
      Progress.say(file + " has keys that Kafka's consumer does not know: " + keys);
    }
    return properties;
  }
}
