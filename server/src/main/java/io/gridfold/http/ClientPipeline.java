package io.gridfold.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.stream.ChunkedWriteHandler;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * Netty's handlers between a client's socket and its {@link Connection}, and how much they hold.
 * The channel's event loop owns it.
 */
final class ClientPipeline {
  private static final WriteBufferWaterMark UNSENT =
      new WriteBufferWaterMark(HttpLimits.UNSENT_BYTES / 2, HttpLimits.UNSENT_BYTES);

  private final Channel channel;
  private final @Nullable Tls tls;
  private final Decoder decoder;
  private boolean resets;

  /** Adds the handlers. {@code onInput} runs before each piece of plain text is decoded. */
  ClientPipeline(Channel channel, @Nullable SslContext security, Runnable onInput) {
    this.channel = channel;
    channel.config().setOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT);
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    tls = security == null ? null : new Tls(security.newEngine(channel.alloc()));
    decoder = new Decoder(onInput);
    if (tls != null) {
      channel.pipeline().addLast(tls);
    }
    channel.pipeline().addLast(decoder, new HttpResponseEncoder(), new ChunkedWriteHandler());
  }

  /**
   * The size of the buffers that wait for the client. One byte left in a buffer holds all of it.
   */
  long heldBytes() {
    if (!channel.isActive()) {
      return 0;
    }
    long unsentBytes =
        channel.isWritable()
            ? UNSENT.high() + 1 - channel.bytesBeforeUnwritable()
            : UNSENT.low() - 1 + channel.bytesBeforeWritable();
    return unsentBytes + decoder.heldBytes() + (tls == null ? 0 : tls.heldBytes());
  }

  /**
   * While this is on, any close is a reset, also the one that the kernel makes for a killed
   * process. That is the only failure which a reader of HTTP/1.0 can tell from a reply's end.
   */
  void setResetOnClose(boolean on) {
    if (on != resets && channel.isOpen()) {
      resets = on;
      channel.config().setOption(ChannelOption.SO_LINGER, on ? 0 : -1);
    }
  }

  boolean resetsOnClose() {
    return resets;
  }

  /** Closes at once, from any thread. TLS would first wait to send what is left. */
  static void drop(Channel channel) {
    ChannelHandlerContext nearest = channel.pipeline().firstContext();
    if (nearest != null) {
      var _ = nearest.close();
    }
  }

  private static final class Tls extends SslHandler {
    Tls(SSLEngine engine) {
      super(engine);
    }

    int heldBytes() {
      return internalBuffer().capacity();
    }
  }

  private static final class Decoder extends HttpRequestDecoder {
    private final Runnable onInput;

    Decoder(Runnable onInput) {
      super(
          new HttpDecoderConfig()
              .setMaxInitialLineLength(HttpLimits.LINE_BYTES)
              .setMaxHeaderSize(HttpLimits.HEADER_BYTES)
              .setMaxChunkSize(Integer.MAX_VALUE));
      this.onInput = onInput;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
      onInput.run();
      super.channelRead(context, bytes);
    }

    int heldBytes() {
      return internalBuffer().capacity();
    }
  }
}
