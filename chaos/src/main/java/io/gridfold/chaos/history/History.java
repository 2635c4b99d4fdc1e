package io.gridfold.chaos.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.json.JsonMapper;

/** A record being written, as gzipped lines of JSON, and the run's clock. Any thread may add. */
public final class History implements Closeable {
  public static final int FORMAT = 5;

  private static final JsonMapper JSON = new JsonMapper();

  private final long startedNanos = System.nanoTime();
  private final Event.Start start;
  private final Writer out;

  public History(Path file, long seed, long skewMs) throws IOException {
    start = new Event.Start(FORMAT, seed, System.currentTimeMillis(), skewMs);
    out =
        new BufferedWriter(
            new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(file)), UTF_8),
            1 << 16);
    add(start);
  }

  public static List<Event> read(Path file) throws IOException {
    try (var in =
        new BufferedReader(
            new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8))) {
      String first = String.valueOf(in.readLine());
      int format = JSON.readTree(first).path("format").asInt(0);
      if (format != FORMAT) {
        throw new IOException(
            file + " has format " + format + "; this version reads only " + FORMAT);
      }
      return Stream.concat(Stream.of(first), in.lines())
          .parallel()
          .map(line -> JSON.readValue(line, Event.class))
          .toList();
    }
  }

  public Event.Start start() {
    return start;
  }

  public long nowMicros() {
    return (System.nanoTime() - startedNanos) / 1_000;
  }

  /** The wall clock, except that it never jumps. */
  public long nowMs() {
    return start.startedMs() + nowMicros() / 1_000;
  }

  public void add(Event event) {
    String line = JSON.writeValueAsString(event) + "\n";
    try {
      out.write(line);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void incident(Promise promise, String text) {
    add(new Event.Incident(nowMicros(), promise, text));
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
