package io.gridfold.runtime.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gridfold.env.MemoryQueue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's bytes into {@link PeerFrame}s, on its event loop. A body moves to the heap as
 * it arrives, so a large one takes no direct memory. While other peers' frames leave no room for
 * one, the socket is not read. A frame that has stalled gives its room to those that wait, and is
 * lost.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  private static final long RETRY_MILLIS = 2;
  private static final long STALL_MILLIS = 500;

  /** A frame up to this size needs no room, and so never waits. */
  private static final int SMALL_BYTES = 64 << 10;

  private final BodyArrays arrays;
  private final MemoryQueue.Claim room;

  /** The first frame comes from a stranger, and is only a {@link Hello}. */
  private int maxBodyBytes = 4096;

  private @Nullable PeerFrame frame;
  private int filled;
  private int checksum;
  private boolean waiting;
  private @Nullable Future<?> stallCheck;

  /** What has yet to come of a frame that was given up. */
  private int unwantedBytes;

  FrameDecoder(BodyArrays arrays) {
    this.arrays = arrays;
    room = arrays.newClaim();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (unwantedBytes > 0) {
      int skipped = Math.min(unwantedBytes, in.readableBytes());
      in.skipBytes(skipped);
      unwantedBytes -= skipped;
      return;
    }
    if (frame == null && !waiting) {
      frame = readHead(context, in);
      filled = 0;
    }
    if (frame == null) {
      return;
    }
    int count = Math.min(in.readableBytes(), frame.length() - filled);
    in.readBytes(frame.body(), filled, count);
    filled += count;
    if (filled == frame.length()) {
      if (frame.checksum() != checksum) {
        throw corrupt(in, "a message fails its checksum");
      }
      out.add(frame);
      endFrame();
    } else if (room.bytes() > 0 && stallCheck == null) {
      watch(context, frame.length());
    }
  }

  /** The decoder would otherwise ask for more, since it has made no frame. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (waiting) {
      context.fireChannelReadComplete();
    } else {
      super.channelReadComplete(context);
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    endFrame();
  }

  private void endFrame() {
    frame = null;
    if (room.bytes() > 0) {
      room.set(0);
    }
    if (stallCheck != null) {
      stallCheck.cancel(false);
      stallCheck = null;
    }
  }

  private void watch(ChannelHandlerContext context, int length) {
    int before = filled;
    Runnable check =
        () -> {
          if (filled == before && arrays.waiting > 0) {
            unwantedBytes = length - filled;
            endFrame();
          } else {
            watch(context, length);
          }
        };
    stallCheck = context.executor().schedule(check, STALL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void awaitRoom(ChannelHandlerContext context) {
    setWaiting(true);
    context.channel().config().setAutoRead(false);
    var _ =
        context.executor().schedule(() -> tryAgain(context), RETRY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void tryAgain(ChannelHandlerContext context) {
    setWaiting(false);
    try {
      if (!context.isRemoved()) {
        channelRead(context, Unpooled.EMPTY_BUFFER);
      }
    } catch (Exception failure) {
      context.fireExceptionCaught(failure);
    }
    context.channel().config().setAutoRead(!waiting);
  }

  private void setWaiting(boolean now) {
    waiting = now;
    arrays.waiting += now ? 1 : -1;
  }

  /** Lifts the limit on a frame's size, once the peer is known. */
  void trust() {
    maxBodyBytes = PeerFrame.MAX_BODY_BYTES;
  }

  private @Nullable PeerFrame readHead(ChannelHandlerContext context, ByteBuf in) {
    if (in.readableBytes() < PeerFrame.FIXED_BYTES) {
      return null;
    }
    int tagBytes = in.getUnsignedByte(in.readerIndex() + PeerFrame.FIXED_BYTES - 1);
    if (in.readableBytes() < PeerFrame.FIXED_BYTES + tagBytes) {
      return null;
    }
    int bodyBytes = in.getInt(in.readerIndex());
    if (bodyBytes < 1 || bodyBytes > maxBodyBytes) {
      throw corrupt(in, "a message may have " + maxBodyBytes + " bytes, but has " + bodyBytes);
    }
    if (bodyBytes > SMALL_BYTES && !room.trySet(bodyBytes)) {
      awaitRoom(context);
      return null;
    }
    checksum = in.skipBytes(Integer.BYTES).readInt();
    return new PeerFrame(
        in.skipBytes(1).readString(tagBytes, US_ASCII), arrays.take(bodyBytes), bodyBytes);
  }

  /** Nothing after a bad frame can be trusted to start a frame. */
  private CorruptedFrameException corrupt(ByteBuf in, String problem) {
    in.skipBytes(in.readableBytes());
    maxBodyBytes = 0;
    endFrame();
    return new CorruptedFrameException(problem);
  }
}
