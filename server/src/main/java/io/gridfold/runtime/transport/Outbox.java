package io.gridfold.runtime.transport;

import io.gridfold.env.Message;
import io.gridfold.env.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The messages that wait for one peer on one lane. Any thread may offer; the lane's loop does the
 * rest. Bytes leave in steps, so that many small messages make one write and a large one takes
 * little direct memory.
 */
final class Outbox {
  /** A peer with less than this waiting keeps up. */
  private static final int SHORT_QUEUE_BYTES = 64 << 10;

  /** What a message costs beyond its payload. */
  private static final int OVERHEAD_BYTES = 128;

  /** A message for one process, or for any. */
  record Waiting(long process, long bytes, Supplier<List<ByteBuffer>> frame) {
    static Waiting of(long process, Message message) {
      if (message.bulkBytes() > 0) {
        return new Waiting(
            process,
            (long) message.bulkBytes() + OVERHEAD_BYTES,
            () -> PeerFrame.piecesOf(message));
      }
      List<ByteBuffer> frame = PeerFrame.piecesOf(message);
      return new Waiting(process, (long) PeerFrame.bytes(frame) + OVERHEAD_BYTES, () -> frame);
    }

    /** The same, for this process unless it names another. */
    Waiting orFor(long other) {
      return process == Network.ANY_PROCESS ? new Waiting(other, bytes, frame) : this;
    }
  }

  private final Queue<Waiting> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicLong laneBytes;
  private final long laneLimitBytes;

  /** The rest of the frame that is on its way out. */
  private final Queue<ByteBuffer> unsent = new ArrayDeque<>(2);

  Outbox(AtomicLong laneBytes, long laneLimitBytes) {
    this.laneBytes = laneBytes;
    this.laneLimitBytes = laneLimitBytes;
  }

  /**
   * Queues a message, unless too much waits already. One peer may hold a quarter of the lane's
   * limit, and peers that are stuck never shut out one that keeps up.
   */
  boolean offer(Waiting entry) {
    long queued = bytes.get();
    if (queued > (laneBytes.get() < laneLimitBytes ? laneLimitBytes / 4 : SHORT_QUEUE_BYTES)) {
      return false;
    }
    count(entry.bytes());
    return waiting.add(entry);
  }

  boolean isEmpty() {
    return unsent.isEmpty() && waiting.isEmpty();
  }

  /** Takes the next bytes to write to a process, and drops what is meant for another. */
  ByteBuf take(ByteBufAllocator allocator, int mostBytes, long process) {
    long expected = bytes.get();
    for (ByteBuffer part : unsent) {
      expected += part.remaining();
    }
    ByteBuf step = allocator.ioBuffer((int) Math.min(mostBytes, expected));
    while (step.readableBytes() < mostBytes && !isEmpty()) {
      if (unsent.isEmpty()) {
        Waiting entry = next();
        if (entry.process() != process && entry.process() != Network.ANY_PROCESS) {
          continue;
        }
        unsent.addAll(entry.frame().get());
      }
      ByteBuffer part = unsent.element();
      int count = Math.min(part.remaining(), mostBytes - step.readableBytes());
      step.writeBytes(part.slice(part.position(), count));
      if (!part.position(part.position() + count).hasRemaining()) {
        unsent.remove();
      }
    }
    return step;
  }

  /** Forgets a frame that is partly sent, and says whether there was one. */
  boolean abandonFrame() {
    boolean partlySent = !unsent.isEmpty();
    unsent.clear();
    return partlySent;
  }

  /** Drops what waits, and says how many messages that was. */
  int clear() {
    int dropped = 0;
    for (; !waiting.isEmpty(); dropped++) {
      next();
    }
    return dropped;
  }

  /** Takes out the first message that has yet to begin. */
  Waiting next() {
    Waiting entry = waiting.remove();
    count(-entry.bytes());
    return entry;
  }

  private void count(long change) {
    bytes.addAndGet(change);
    laneBytes.addAndGet(change);
  }
}
