package io.gridfold.env;

import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The bytes of a record that goes to a file behind its length and checksum. A large one is never
 * held whole: it is encoded once to be measured, and again as it is written. One thread uses it at
 * a time.
 */
public final class StoredBody {
  private static final int STEP_BYTES = 512 << 10;

  private final Consumer<Steps> encoder;
  private final CRC32C crc = new CRC32C();
  private int length;

  /** All the bytes, unless there are more than a step's. */
  private ByteBuffer lastStep = ByteBuffer.allocate(0);

  private StoredBody(Consumer<Steps> encoder) {
    this.encoder = encoder;
    encode(step -> {
      length = Math.addExact(length, step.remaining());
      crc.update(step.duplicate());
      lastStep = step;
    });
  }

  /** The record must not change until it is written. */
  public static StoredBody of(Object record) {
    return new StoredBody(bytes -> Stored.encode(record, bytes));
  }

  public static StoredBody ofBytes(byte[] body) {
    return new StoredBody(bytes -> bytes.write(body, 0, body.length));
  }

  public int length() {
    return length;
  }

  public int crc32c() {
    return (int) crc.getValue();
  }

  /** Hands on a header and then the bytes: in one piece if they are few, or else in steps. */
  public void write(byte[] header, Consumer<ByteBuffer> sink) {
    if (lastStep.remaining() == length) {
      sink.accept(
          ByteBuffer.allocate(header.length + length).put(header).put(lastStep.duplicate()).flip());
    } else {
      sink.accept(ByteBuffer.wrap(header));
      encode(sink);
    }
  }

  private void encode(Consumer<ByteBuffer> sink) {
    var steps = new Steps(sink);
    encoder.accept(steps);
    steps.handOn();
  }

  private static final class Steps extends OutputStream {
    private final Consumer<ByteBuffer> sink;
    private byte[] step = new byte[512];
    private int count;

    Steps(Consumer<ByteBuffer> sink) {
      this.sink = sink;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
      for (int at = from, end = from + length; at < end; ) {
        if (count == STEP_BYTES) {
          handOn();
        }
        int some = Math.min(end - at, STEP_BYTES - count);
        if (count + some > step.length) {
          step = Arrays.copyOf(step, Math.min(STEP_BYTES, 2 * (count + some)));
        }
        System.arraycopy(bytes, at, step, count, some);
        count += some;
        at += some;
      }
    }

    void handOn() {
      sink.accept(ByteBuffer.wrap(step, 0, count));
      count = 0;
    }
  }
}
