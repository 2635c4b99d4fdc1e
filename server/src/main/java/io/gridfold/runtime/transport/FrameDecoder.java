package io.gridfold.runtime.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's bytes into {@link PeerFrame}s, on its event loop. A body moves to the heap as
 * it arrives, so a large one takes no direct memory.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  private final BodyArrays arrays;

  /** The first frame comes from a stranger, and is only a {@link Hello}. */
  private int maxBodyBytes = 4096;

  private @Nullable PeerFrame frame;
  private int filled;
  private int checksum;

  FrameDecoder(BodyArrays arrays) {
    this.arrays = arrays;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (frame == null) {
      frame = readHead(in);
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
      frame = null;
    }
  }

  /** Lifts the limit on a frame's size, once the peer is known. */
  void trust() {
    maxBodyBytes = PeerFrame.MAX_BODY_BYTES;
  }

  private @Nullable PeerFrame readHead(ByteBuf in) {
    if (in.readableBytes() < PeerFrame.FIXED_BYTES) {
      return null;
    }
    int tagBytes = in.getUnsignedByte(in.readerIndex() + PeerFrame.FIXED_BYTES - 1);
    if (in.readableBytes() < PeerFrame.FIXED_BYTES + tagBytes) {
      return null;
    }
    int bodyBytes = in.readInt();
    if (bodyBytes < 1 || bodyBytes > maxBodyBytes) {
      throw corrupt(in, "a message may have " + maxBodyBytes + " bytes, but has " + bodyBytes);
    }
    checksum = in.readInt();
    return new PeerFrame(
        in.skipBytes(1).readString(tagBytes, US_ASCII), arrays.take(bodyBytes), bodyBytes);
  }

  /** Nothing after a bad frame can be trusted to start a frame. */
  private CorruptedFrameException corrupt(ByteBuf in, String problem) {
    in.skipBytes(in.readableBytes());
    maxBodyBytes = 0;
    frame = null;
    return new CorruptedFrameException(problem);
  }
}
