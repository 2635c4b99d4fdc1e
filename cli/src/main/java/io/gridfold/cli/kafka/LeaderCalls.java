package io.gridfold.cli.kafka;

import java.io.IOException;
import java.util.List;
import java.util.Properties;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Sends requests of Kafka's protocol to a broker, with the consumer's security settings. Neither a
 * consumer nor an admin client hands on all that {@link Logs} needs of the replies, so this uses
 * the network client below them, whose API may change with Kafka's version. Thread-safe.
 */
final class LeaderCalls implements AutoCloseable {
  private final Metrics metrics = new Metrics();
  private final NetworkClient network;
  private final int timeoutMillis;

  LeaderCalls(Properties properties) {
    var config = new AdminClientConfig(properties);
    timeoutMillis = config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG);
    network =
        ClientUtils.createNetworkClient(
            config,
            config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG),
            config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
            metrics,
            "gridfold",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            1,
            timeoutMillis,
            null,
            new ManualMetadataUpdater(List.of(Node.noNode())),
            new DefaultHostResolver(),
            null,
            null);
  }

  /** Blocks, and throws Kafka's own exceptions. */
  synchronized AbstractResponse call(Node broker, AbstractRequest.Builder<?> request) {
    try {
      if (!NetworkClientUtils.awaitReady(network, broker, Time.SYSTEM, timeoutMillis)) {
        throw new IOException("no connection in time");
      }
      var addressed =
          network.newClientRequest(broker.idString(), request, Time.SYSTEM.milliseconds(), true);
      return NetworkClientUtils.sendAndReceive(network, addressed, Time.SYSTEM).responseBody();
    } catch (IOException e) {
      throw new NetworkException("broker " + broker.id() + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    // This ends a call that waits.
    network.initiateClose();
    synchronized (this) {
      network.close();
      metrics.close();
    }
  }
}
