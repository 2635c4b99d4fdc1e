package io.gridfold.http;

import io.gridfold.input.BadInputException;
import io.gridfold.input.Input;
import io.gridfold.input.InputFormat;
import io.gridfold.input.InputOptions;
import io.gridfold.input.Parsed;
import io.gridfold.reading.RowsBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Turns one write's body into rows, within the memory that it can lease. One thread uses it at a
 * time.
 */
record BodyParser(
    InputFormat format,
    InputOptions options,
    boolean gzip,
    MemoryBudget.Lease lease,
    long nowMillis) {
  private static final int BATCH_ROWS = 8192;

  /** A body up to this size is parsed in one piece, under a lease for its worst case. */
  private static final int SMALL_BYTES = 128 << 10;

  private static final int WORST_HEAP_BYTES_A_BYTE = 8;
  private static final int PARSER_BYTES = 1 << 20;

  /**
   * For choosing a thread. A gzip body's own word for its size never keeps it on the event loop.
   */
  long expectedTextBytes(byte[] bytes, int length) {
    return gzip ? Math.max(Shared.INLINE_BYTES + 1, GzipBody.declaredBytes(bytes, length)) : length;
  }

  Parsed parse(byte[] bytes, int length) {
    Parsed parsed;
    if (!gzip && length <= SMALL_BYTES) {
      lease.resize((long) length * WORST_HEAP_BYTES_A_BYTE);
      byte[] exact = length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
      parsed = Input.parse(format, options, exact, nowMillis);
    } else {
      lease.grow(PARSER_BYTES);
      parsed = parseInBatches(bytes, length);
    }
    // The service keeps the rows, and an encoded copy, until they are stored.
    lease.shrinkTo(2L * parsed.rows().heapBytes());
    return parsed;
  }

  private Parsed parseInBatches(byte[] bytes, int length) {
    var batches = new ArrayList<Parsed>();
    try (InputStream in =
        gzip && length > 0
            ? new GzipBody(bytes, length)
            : new ByteArrayInputStream(bytes, 0, length)) {
      try {
        Input.stream(
            format,
            options,
            in,
            () -> nowMillis,
            BATCH_ROWS,
            batch -> {
              lease.grow(2L * batch.rows().heapBytes());
              batches.add(batch);
            });
      } catch (BadInputException e) {
        // Damage or excess in the rest is the truer cause.
        in.transferTo(OutputStream.nullOutputStream());
        throw e;
      }
      in.transferTo(OutputStream.nullOutputStream());
    } catch (GzipBody.TooLong e) {
      throw Body.tooLarge(HttpLimits.BODY_BYTES);
    } catch (IOException e) {
      throw HttpError.badRequest("the body is not whole gzip data: " + e.getMessage());
    }
    return batches.size() == 1 ? batches.getFirst() : join(batches);
  }

  private static Parsed join(List<Parsed> batches) {
    var all =
        new RowsBuilder(
            batches.stream().mapToInt(batch -> batch.rows().size()).sum(),
            batches.stream()
                .mapToInt(batch -> batch.rows().sensorOffsets()[batch.rows().size()])
                .sum());
    for (Parsed batch : batches) {
      for (int row = 0; row < batch.rows().size(); row++) {
        all.add(batch.rows(), row);
      }
    }
    return new Parsed(
        all.build(),
        batches.stream().mapToLong(Parsed::rejected).sum(),
        batches.stream().flatMap(batch -> batch.errors().stream()).toList());
  }
}
