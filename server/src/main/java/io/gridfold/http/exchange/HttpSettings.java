package io.gridfold.http.exchange;

import io.gridfold.env.Meters;
import io.gridfold.http.client.Tokens;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How a node serves HTTP.
 *
 * @param port 0 picks a free one
 * @param loops the threads that serve the connections; the caller shuts them down
 * @param channelType the server channel that suits {@code loops}
 * @param quickWork parses and prints what is too long for a loop
 * @param bulkWork does so for the largest bodies, so that those hold up no feed
 * @param tls null serves plain HTTP
 * @param metricsText the body of {@code /metrics}; called off the event loops
 * @param log takes the lines that say who did what, from any thread
 * @param memoryBytes how much heap the bodies and replies in flight may take
 * @param baseMapUrl a tile URL with {@code {z}}, {@code {x}} and {@code {y}} for the map page, or
 *     null for none
 */
public record HttpSettings(
    String host,
    int port,
    EventLoopGroup loops,
    Class<? extends ServerChannel> channelType,
    Executor quickWork,
    Executor bulkWork,
    @Nullable SslContext tls,
    Tokens tokens,
    Origins origins,
    Meters meters,
    Supplier<String> metricsText,
    Consumer<String> log,
    long memoryBytes,
    @Nullable String baseMapUrl) {
  public HttpSettings {
    if (baseMapUrl != null && !baseMapUrl.matches("https?://\\S*\\{z}\\S*")) {
      throw new IllegalArgumentException(
          "the base map's URL must look like https://host/{z}/{x}/{y}.png");
    }
  }
}
