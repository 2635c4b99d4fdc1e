package io.gridfold.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The first bytes from the side that dials: "GFLD", the protocol's version, whether TLS follows,
 * and whether this is the bulk lane. As a handler, it reads them on the main loop and moves the
 * connection to its lane's loop.
 */
final class Preamble extends ByteToMessageDecoder {
  private static final int MAGIC = 0x47464c44;
  private static final int VERSION = 5;
  private static final int BYTES = 7;

  private final PeerNetwork network;
  private boolean read;

  Preamble(PeerNetwork network) {
    this.network = network;
  }

  static ByteBuf of(boolean tls, boolean bulk) {
    return Unpooled.buffer(BYTES)
        .writeInt(MAGIC)
        .writeByte(VERSION)
        .writeBoolean(tls)
        .writeBoolean(bulk);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Runnable giveUp =
        () -> {
          if (!read) {
            var _ = context.close();
          }
        };
    var _ = context.executor().schedule(giveUp, PeerConnection.GREETING_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (read || in.readableBytes() < BYTES) {
      return;
    }
    read = true;
    if (in.readInt() != MAGIC) {
      throw new IllegalStateException("it is no Gridfold node; clients use the HTTP port");
    }
    int version = in.readUnsignedByte();
    if (version != VERSION) {
      throw new IllegalStateException(
          "it runs %s release, with version %d of the protocol and not %d; stop all nodes, upgrade them, and then start them"
              .formatted(version < VERSION ? "an earlier" : "a later", version, VERSION));
    }
    if (in.readBoolean() == (network.settings().tls() == null)) {
      throw new IllegalStateException("only one of the two nodes has --security");
    }
    move(context.channel(), network.lane(in.readBoolean()));
  }

  private void move(Channel channel, Lane lane) {
    channel.config().setAutoRead(false);
    Runnable resume =
        () -> {
          if (channel.isActive()) {
            PeerConnection.open(channel, lane, null);
            // This passes on the bytes that came after the preamble.
            channel.pipeline().remove(this);
            channel.config().setAutoRead(true);
          }
        };
    channel
        .deregister()
        .addListener(_ -> lane.loop().register(channel).addListener(_ -> resume.run()));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    network.refused(context.channel(), PeerConnection.describe(cause));
    var _ = context.close();
  }
}
