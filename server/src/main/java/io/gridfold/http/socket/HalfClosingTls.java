package io.gridfold.http.socket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * TLS that lets a client shut its sending side after a request. The engine sends nothing once it
 * has read the client's close_notify, so a last record that may be one waits until the reply is
 * sent. The channel's event loop owns it.
 */
final class HalfClosingTls extends SslHandler {
  /** TLS 1.3 hides a record's type. An alert takes 24 bytes, or 40 as Java pads it. */
  private static final int ALERT_BYTES = 40;

  private static final int ALERT_TYPE = 21;
  private static final int HEADER_BYTES = 5;

  private final BooleanSupplier owesReply;
  private @Nullable ChannelHandlerContext waiting;

  HalfClosingTls(SSLEngine engine, BooleanSupplier owesReply) {
    super(engine);
    this.owesReply = owesReply;
  }

  /** Netty calls this for one record at a time, and passes each on before the next. */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws SSLException {
    waiting = owesReply.getAsBoolean() && mayBeLastAlert(in) ? context : null;
    if (waiting == null) {
      super.decode(context, in, out);
    }
  }

  private static boolean mayBeLastAlert(ByteBuf in) {
    int bytes = in.readableBytes();
    return bytes > HEADER_BYTES
        && bytes == HEADER_BYTES + in.getUnsignedShort(in.readerIndex() + 3)
        && (bytes <= ALERT_BYTES || in.getByte(in.readerIndex()) == ALERT_TYPE);
  }

  /** Looks again at a record that waits. */
  void readOn() {
    if (waiting instanceof ChannelHandlerContext context) {
      waiting = null;
      context
          .executor()
          .execute(() ->
              context.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER).fireChannelReadComplete());
    }
  }

  int heldBytes() {
    return internalBuffer().capacity();
  }
}
