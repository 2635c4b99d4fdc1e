package io.gridfold.cli.binary;

import io.gridfold.input.Input;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;

/** Makes readings of binary records. One thread uses it. */
public final class BinaryInput {
  public static final int MOST_FILE_BYTES = 64 << 20;

  private static final JsonFactory JSON =
      JsonFactory.builder().enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER).build();

  private final Decoder decoder;
  private final InputOptions options;
  private final SchemaValues values;
  private final ByteArrayOutputStream text = new ByteArrayOutputStream();

  BinaryInput(Decoder decoder, InputOptions options, SchemaValues values) {
    this.decoder = decoder;
    this.options = options;
    this.values = values;
  }

  /**
   * Throws {@link BadInputException} for a record whose bytes cannot be decoded, and {@link
   * SoundRecordException} if something else stands in the way.
   */
  public Parsed parse(byte[] record, Origin origin, long nowMillis) {
    String doubt = decoder.doubt(record);
    if (doubt == null) {
      return read(record, origin, nowMillis);
    }
    try {
      if (read(record, origin, nowMillis).readings() > 0) {
        throw new SoundRecordException(doubt);
      }
    } catch (BadInputException _) {
      // Then it is of another type indeed.
    }
    throw new BadInputException(doubt);
  }

  private Parsed read(byte[] record, Origin origin, long nowMillis) {
    text.reset();
    Shape schema = spell(record, origin, text);
    if (decoder.parts().stream().noneMatch(part -> values.lacksAny(part.shape()))) {
      return judgeText(schema, nowMillis);
    }
    var parts = new ArrayList<Parsed>();
    for (Decoder.Part part : decoder.parts()) {
      text.reset();
      try (var out = JSON.createGenerator(ObjectWriteContext.empty(), text)) {
        part.writer().accept(out);
      }
      parts.add(judgeText(part.shape(), nowMillis));
    }
    return Parsed.join(parts);
  }

  private Parsed judgeText(Shape schema, long nowMillis) {
    byte[] json = text.toByteArray();
    InputFormat format = json[0] == '[' ? InputFormat.JSON : format();
    return values.judge(schema, Input.parse(format, options, json, nowMillis));
  }

  /**
   * Reads a file of one Protobuf message, as {@link Input#stream} would its JSON. No row is handed
   * on unless all of it can be decoded. The JSON may be far larger, so it goes through a pipe.
   */
  public void stream(InputStream in, LongSupplier clockMillis, int batchRows, Consumer<Parsed> sink)
      throws IOException {
    byte[] message = in.readNBytes(MOST_FILE_BYTES + 1);
    if (message.length > MOST_FILE_BYTES) {
      throw new BadInputException(
          "a file may hold one message of up to 64 MiB; save its rows as several files");
    }
    if (decoder.doubt(message) instanceof String doubt) {
      throw new BadInputException(doubt);
    }
    // The decoder checks all of a message before it writes any.
    var fault = new CompletableFuture<Throwable>();
    Pipe pipe = Pipe.open();
    OutputStream written = Channels.newOutputStream(pipe.sink());
    try (InputStream json = Channels.newInputStream(pipe.source())) {
      Thread.ofPlatform()
          .daemon()
          .start(() -> {
            try (written) {
              try {
                var _ = spell(message, Origin.NONE, written);
              } catch (RuntimeException | Error e) {
                fault.complete(e);
              }
            } catch (IOException e) {
              fault.complete(e);
            }
          });
      Input.stream(format(), options, new Checked(json, fault), clockMillis, batchRows, sink);
    }
  }

  /** How its rows are found and numbered. */
  public InputFormat format() {
    return options.rows == null ? InputFormat.NDJSON : InputFormat.JSON;
  }

  private Shape spell(byte[] record, Origin origin, OutputStream json) {
    var out = JSON.createGenerator(ObjectWriteContext.empty(), json);
    Shape schema = decoder.write(record, origin, out);
    out.close();
    return schema;
  }

  /** Ends in its writer's fault, if there is one. */
  private static final class Checked extends FilterInputStream {
    private final CompletableFuture<Throwable> fault;

    Checked(InputStream json, CompletableFuture<Throwable> fault) {
      super(json);
      this.fault = fault;
    }

    @Override
    public int read() throws IOException {
      return checked(in.read());
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      return checked(in.read(into, offset, length));
    }

    private int checked(int result) {
      if (result < 0 && fault.isDone()) {
        throw fault.join() instanceof BadInputException bad
            ? bad
            : new IllegalStateException(fault.join());
      }
      return result;
    }
  }
}
