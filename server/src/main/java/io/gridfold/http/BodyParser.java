package io.gridfold.http;

import io.gridfold.input.BadInputException;
import io.gridfold.input.Input;
import io.gridfold.input.InputFormat;
import io.gridfold.input.InputOptions;
import io.gridfold.input.Parsed;
import io.gridfold.reading.Rows;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Turns one write's body into rows, within the memory that it can lease. It works in two steps so
 * that the body can be let go between them. One thread uses it at a time.
 */
record BodyParser(
    InputFormat format,
    InputOptions options,
    boolean gzip,
    MemoryBudget.Lease lease,
    long nowMillis) {
  private static final int BATCH_ROWS = Rows.batchSize(8192);

  /** A body up to this size is parsed in one piece, under a lease for its worst case. */
  private static final int SMALL_BYTES = 128 << 10;

  private static final int WORST_HEAP_BYTES_A_BYTE = 8;

  /** A request stays whole while it is encoded, sent, decoded and sliced. */
  private static final int COPIES_WHILE_STORING = 6;

  private static final int PARSER_BYTES = 1 << 20;

  /** For choosing a thread. */
  long expectedTextBytes(byte[] bytes, int length) {
    return gzip ? GzipBody.expectedBytes(bytes, length) : length;
  }

  /** Gives one batch or more. */
  List<Parsed> parse(byte[] bytes, int length) {
    if (length == 0 || (!gzip && length <= SMALL_BYTES)) {
      lease.resize((long) length * WORST_HEAP_BYTES_A_BYTE);
      return List.of(parseWhole(length == bytes.length ? bytes : Arrays.copyOf(bytes, length)));
    }
    try (InputStream in =
        gzip ? new GzipBody(bytes, length) : new ByteArrayInputStream(bytes, 0, length)) {
      long textBytes = expectedTextBytes(bytes, length);
      if (textBytes > SMALL_BYTES) {
        return parseInBatches(in);
      }
      lease.grow(textBytes * WORST_HEAP_BYTES_A_BYTE);
      byte[] start = in.readNBytes((int) textBytes + 1);
      return start.length <= textBytes
          ? List.of(parseWhole(start))
          : parseInBatches(new SequenceInputStream(new ByteArrayInputStream(start), in));
    } catch (IOException e) {
      throw GzipBody.refusal(e);
    }
  }

  private Parsed parseWhole(byte[] text) {
    return Input.parse(format, options, text, nowMillis);
  }

  private List<Parsed> parseInBatches(InputStream in) throws IOException {
    lease.grow(PARSER_BYTES);
    var batches = new ArrayList<Parsed>();
    try {
      Input.stream(
          format,
          options,
          in,
          () -> nowMillis,
          BATCH_ROWS,
          batch -> {
            Rows rows = batch.rows();
            lease.grow((long) rows.heapBytes() - sensorBytes(batch) + rows.sensorBytes().length);
            batches.add(batch);
            requireFit(batches);
          });
    } catch (BadInputException e) {
      // Damage or excess in the rest is the truer cause.
      in.transferTo(OutputStream.nullOutputStream());
      throw e;
    }
    in.transferTo(OutputStream.nullOutputStream());
    return batches;
  }

  /** Refuses rows that this node could never store at once, without parsing the rest. */
  private void requireFit(List<Parsed> batches) {
    long mostBytes = lease.mostBytes() / COPIES_WHILE_STORING;
    long bytes = heapBytes(batches);
    if (bytes > mostBytes) {
      long rows = batches.stream().mapToLong(batch -> batch.rows().size()).sum();
      throw new HttpError(
          HttpError.Code.TOO_LARGE,
          "this node's memory takes "
              + mostBytes
              + " bytes of rows in one request, at 28 bytes a row plus its sensor, which is "
              + rows * mostBytes / bytes
              + " rows like these; send it in parts, or raise --memory");
    }
  }

  /** Makes one of the batches, and leases for it and for the copies that the service will make. */
  Parsed join(List<Parsed> batches) {
    lease.resize(COPIES_WHILE_STORING * heapBytes(batches));
    if (batches.size() == 1) {
      return batches.getFirst();
    }
    return new Parsed(
        Rows.join(batches.stream().map(Parsed::rows).toList()),
        batches.stream().mapToLong(Parsed::rejected).sum(),
        batches.stream().flatMap(batch -> batch.errors().stream()).toList(),
        batches.stream().mapToLong(Parsed::passedOver).sum());
  }

  static long heapBytes(List<Parsed> batches) {
    long bytes = 0;
    for (Parsed batch : batches) {
      bytes += batch.rows().heapBytes();
    }
    return bytes;
  }

  private static int sensorBytes(Parsed batch) {
    return batch.rows().sensorOffsets()[batch.rows().size()];
  }
}
