package io.gridfold.http.socket;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.stream.ChunkedWriteHandler;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Netty's handlers between a client's socket and its {@code Connection}, and how much they hold.
 * The channel's event loop owns it.
 */
public final class ClientPipeline {
  private static final WriteBufferWaterMark UNSENT =
      new WriteBufferWaterMark(HttpLimits.UNSENT_BYTES / 2, HttpLimits.UNSENT_BYTES);

  /** What Netty's objects for one header line take, and those for one message. */
  private static final int HEAP_BYTES_A_LINE = 130;

  private static final int HEAP_BYTES_A_MESSAGE = 400;

  private final Channel channel;
  private final @Nullable HalfClosingTls tls;
  private final Decoder decoder;
  private boolean resets;
  private boolean frugal;

  /**
   * Adds the handlers.
   *
   * @param onInput runs before each piece of plain text is decoded
   * @param owesReply says whether the client still waits for a reply
   */
  public ClientPipeline(
      Channel channel, @Nullable SslContext security, Runnable onInput, BooleanSupplier owesReply) {
    this.channel = channel;
    channel.config().setOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT);
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    tls =
        security == null
            ? null
            : new HalfClosingTls(security.newEngine(channel.alloc()), owesReply);
    decoder = new Decoder(new Lines(), onInput);
    if (tls != null) {
      channel.pipeline().addLast(tls);
    }
    channel.pipeline().addLast(decoder, new HttpResponseEncoder(), new ChunkedWriteHandler());
  }

  /** About how much heap a decoded head or piece of a body takes. */
  public static long heapBytes(HttpObject message) {
    return HEAP_BYTES_A_MESSAGE
        + (message instanceof HttpRequest head
            ? head.uri().length() + heapBytes(head.headers())
            : 0)
        + (message instanceof HttpContent piece ? 2L * piece.content().readableBytes() : 0)
        + (message instanceof LastHttpContent last ? heapBytes(last.trailingHeaders()) : 0);
  }

  private static long heapBytes(HttpHeaders headers) {
    long bytes = 0;
    for (var lines = headers.iteratorCharSequence(); lines.hasNext(); ) {
      var line = lines.next();
      bytes += HEAP_BYTES_A_LINE + line.getKey().length() + line.getValue().length();
    }
    return bytes;
  }

  /**
   * The size of the buffers that wait for the client, and of the heap that its heads take beyond
   * the usual. One byte left in a buffer holds all of it.
   *
   * @param headBytes the heap of the head that is being served
   */
  public long heldBytes(long headBytes) {
    long unsentBytes =
        channel.isWritable()
            ? UNSENT.high() + 1 - channel.bytesBeforeUnwritable()
            : UNSENT.low() - 1 + channel.bytesBeforeWritable();
    return unsentBytes
        + unusualBytes(headBytes)
        + decoder.heldBytes()
        + (tls == null ? 0 : tls.heldBytes());
  }

  public long unusualBytes(long headBytes) {
    return Math.max(0, headBytes + decoder.heapBytes() - HttpLimits.USUAL_HEAD_BYTES);
  }

  /** While this is on, the kernel takes little for a client that does not read, not megabytes. */
  public void setFrugal(boolean on) {
    if (on != frugal && channel.isOpen()) {
      frugal = on;
      channel
          .config()
          .setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, on ? HttpLimits.UNSENT_BYTES : 0L);
    }
  }

  /** Whether some of a further request has come. */
  public boolean hasInput() {
    return decoder.hasInput();
  }

  /** Goes on with any input that had to wait for a reply. */
  public void readOn() {
    if (tls != null) {
      tls.readOn();
    }
  }

  /** From now on input is read, but not decoded. */
  public void discardInput() {
    decoder.discards = true;
  }

  /**
   * While this is on, any close is a reset, also the one that the kernel makes for a killed
   * process. That is the only failure which a reader of HTTP/1.0 can tell from a reply's end.
   */
  public void setResetOnClose(boolean on) {
    if (on != resets && channel.isOpen()) {
      resets = on;
      channel.config().setOption(ChannelOption.SO_LINGER, on ? 0 : -1);
    }
  }

  public boolean resetsOnClose() {
    return resets;
  }

  /** Closes at once, from any thread. TLS would first wait to send what is left. */
  public static void drop(Channel channel) {
    ChannelHandlerContext nearest = channel.pipeline().firstContext();
    if (nearest != null) {
      var _ = nearest.close();
    }
  }

  /** Closes with no more words, from any thread. The reset frees the kernel's buffers too. */
  public static void reset(Channel channel) {
    if (!channel.eventLoop().inEventLoop()) {
      channel.eventLoop().execute(() -> reset(channel));
    } else if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      drop(channel);
    }
  }

  /** Counts the header lines of the head or the trailer that is being decoded. */
  private static final class Lines {
    int count;

    DefaultHttpHeadersFactory counting(DefaultHttpHeadersFactory factory) {
      return factory.withNameValidator(name -> {
        if (++count > HttpLimits.HEADER_LINES) {
          throw new TooLongHttpHeaderException();
        }
        factory.getNameValidator().validateName(name);
      });
    }
  }

  private static final class Decoder extends HttpRequestDecoder {
    private final Lines lines;
    private final Runnable onInput;

    /** The bytes that have been decoded since the last message. */
    private long unfinishedBytes;

    /** Netty keeps a buffer that is as long as the longest line so far. */
    private long lineBufferBytes;

    boolean discards;

    Decoder(Lines lines, Runnable onInput) {
      super(
          new HttpDecoderConfig()
              .setMaxInitialLineLength(HttpLimits.LINE_BYTES)
              .setMaxHeaderSize(HttpLimits.HEADER_BYTES)
              .setMaxChunkSize(Integer.MAX_VALUE)
              .setHeadersFactory(lines.counting(DefaultHttpHeadersFactory.headersFactory()))
              .setTrailersFactory(lines.counting(DefaultHttpHeadersFactory.trailersFactory())));
      this.lines = lines;
      this.onInput = onInput;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
      onInput.run();
      super.channelRead(context, bytes);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
        throws Exception {
      if (discards || !context.channel().isOpen()) {
        in.skipBytes(in.readableBytes());
        return;
      }
      int from = in.readerIndex();
      super.decode(context, in, out);
      // Netty keeps no more, though it passes over blank lines and whatever follows a failure.
      long taken = Math.min(in.readerIndex() - from, HttpLimits.HEADER_BYTES);
      if (out.isEmpty() || out.getFirst() instanceof HttpRequest) {
        lineBufferBytes = Math.max(lineBufferBytes, taken);
      }
      if (out.isEmpty()) {
        unfinishedBytes =
            Math.min(unfinishedBytes + taken, HttpLimits.LINE_BYTES + HttpLimits.HEADER_BYTES);
      } else {
        unfinishedBytes = 0;
        lines.count = 0;
      }
    }

    boolean hasInput() {
      return unfinishedBytes > 0 || internalBuffer().isReadable();
    }

    long heapBytes() {
      return unfinishedBytes + (long) HEAP_BYTES_A_LINE * lines.count + lineBufferBytes;
    }

    int heldBytes() {
      return internalBuffer().capacity();
    }
  }
}
