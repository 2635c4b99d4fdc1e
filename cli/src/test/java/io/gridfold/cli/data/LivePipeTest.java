package io.gridfold.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Tags;
import java.io.ByteArrayInputStream;
import java.io.FileInputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow feed's rows go on while its pipe stays open, and a stop cuts no row short. */
@Timeout(60)
class LivePipeTest {
  private static final String SNAPSHOT =
      "{\"r\":[{\"sensor\":\"a\",\"time\":1700000000000,\"lat\":1.5,\"lon\":2,\"value\":%d}]}~";

  private final BlockingQueue<Long> values = new LinkedBlockingQueue<>();
  private final AtomicBoolean stop = new AtomicBoolean();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          sensor,time,lat,lon,value~ | a,1700000000000,1.5,2,%d~ |
          Speeds~sensor;time;lat;lon;value^~ | \u00e4;1700000000000;1,5;2;%d^~ |
          `` | a,1700000000000,1.5,2,%d~ | sensor,time,lat,lon,value
          `` | {"sensor":"a","time":1700000000000,"lat":1.5,"lon":2,"value":%d}~ |
          `` | {"sensor":"a","time":1.700000000001e12,"lat":1.5,"lon":2,"value":%d}~ |
          sensor,time,lat,lon,value~ | a,1700000000000,52,13,%d.000~ |
          online~ | {"sensor":"a","time":1700000000000,"lat":1.5,"lon":2,"value":%d}~ |
          [2,1.5],"value":7}~ | {"sensor":"a","time":1700000000000,"lat":1.5,"lon":2,"value":%d}~ |
          0000000~ | speed,id=a lat=1.5,lon=2,speed=%d 1700000000000000000~ |
          [~ | {"sensor":"a","time":1700000000000,"lat":1.5,"lon":2,"value":%d},~ |
          `` | speed,id=a lat=1.5,lon=2,speed=%d 1700000000000000000~ |
          `` | {"type":"Feature","id":"a","geometry":{"coordinates":[2,1]},"properties":{"time":1700000000000,"value":%d}}~ |
          """)
  void eachRowGoesOnBeforeTheNextComes(String top, String row, String columns) throws Exception {
    var parameters = new HashMap<>(Map.of("on_error", "skip"));
    parameters.compute("columns", (_, _) -> columns);
    var options = InputOptions.of(parameters, Tags.NONE).forDataset("speed", null);
    var channel = java.nio.channels.Pipe.open();
    try (var out = channel.sink()) {
      var reading = read(Channels.newInputStream(channel.source()), options);
      out.write(bytes(top));
      for (long value = 1; value <= 2; value++) {
        out.write(bytes(row.formatted(value)));
        assertEquals(value * 1_000_000, values.take());
      }
      String cut = row.formatted(987);
      out.write(bytes(row.formatted(3) + cut.substring(0, cut.indexOf("987") + 2)));
      assertEquals(3_000_000, values.take());
      stop.set(true);
      reading.get();
      assertEquals(List.of(), List.copyOf(values));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          sensor,time,lat,lon,kmh~ | a,1700000000000,1.5,2,4~ | | 4 | no column is named "value"
          {"sensor":"a","r":[ | {"time":1700000000000,"lat":1.5,"lon":2,"value":4},~ | r | 3 | had not ended
          """)
  void aStopCountsTheLinesThatCouldNotBeReadYet(
      String top, String row, String rows, int lines, String cause) throws Exception {
    var options = InputOptions.of(rows == null ? Map.of() : Map.of("rows", rows));
    var in = new ByteArrayInputStream(bytes(top + row.repeat(3)).array());
    try (var pipe = new Pipe(in, _ -> true)) {
      var reader =
          ImportReader.ofPipe(pipe, new ImportReader.Settings(null, options, false, false, false));
      reader.read(_ -> {}, _ -> fail("no row can be stored"));
      assertEquals(lines, reader.droppedLines());
      assertTrue(reader.dropCause().contains(cause), reader.dropCause());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\"value\":50}]}~", "online~up~", "{\"sensor\":\"a\"}]}~", "    }~  ]~}~"})
  void aFeedOfSnapshotsMayBeJoinedAmidOne(String stray) throws Exception {
    var options = InputOptions.of(Map.of("rows", "r", "on_error", "skip"));
    var channel = java.nio.channels.Pipe.open();
    try (var out = channel.sink()) {
      var reading = read(Channels.newInputStream(channel.source()), options);
      out.write(bytes(stray));
      for (long value = 1; value <= 2; value++) {
        out.write(bytes(SNAPSHOT.formatted(value)));
        assertEquals(value * 1_000_000, values.take());
      }
      stop.set(true);
      reading.get();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"misspelt":[{"value":1},~ | true
          online~{"misspelt":[]}~ | true
          {"r":[]}~{"r":[~ | false
          `` | false
          """)
  void aStopOwnsUpToInputWhoseRowsCannotBeCounted(String text, boolean dropped, @TempDir Path dir)
      throws Exception {
    Path fifo = dir.resolve("feed");
    assertEquals(0, new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor());
    var options = InputOptions.of(Map.of("rows", "r")).forDataset("speed", null);
    var run =
        new ImportRun(
            List.of(fifo), new ImportReader.Settings(null, options, false, false, false), null);
    try (var out = FileChannel.open(fifo, StandardOpenOption.READ, StandardOpenOption.WRITE);
        var unread = new FileInputStream(fifo.toFile())) {
      var loading = new FutureTask<>(() -> run.load((_, _) -> {}, () -> {}, () -> 0));
      Thread.ofPlatform().start(loading);
      // Once the blank has been taken too, the text is sure to come before the stop.
      for (String part : text.isEmpty() ? List.<String>of() : List.of(text, " ")) {
        out.write(bytes(part));
        while (unread.available() > 0) {
          Thread.sleep(10);
        }
      }
      run.stop();
      try {
        loading.get();
      } catch (ExecutionException e) {
        assertTrue(e.getCause() instanceof BadInputException, e.toString());
      }
    }
    assertEquals(dropped, run.droppedUncounted());
  }

  @Test
  void aLineAboveTheFirstSnapshotIsABadRow() {
    var in = new ByteArrayInputStream(bytes("]}~" + SNAPSHOT.formatted(1)).array());
    var reading = read(in, InputOptions.of(Map.of("rows", "r")));
    String fault = assertThrows(ExecutionException.class, reading::get).toString();
    assertTrue(fault.contains("line 1 is no whole outer object"), fault);
  }

  @Test
  void theRowsAboveABadOneGoOn() throws Exception {
    String row = "a,1700000000000,1.5,2,%s~";
    var channel = java.nio.channels.Pipe.open();
    try (var out = channel.sink()) {
      var reading = read(Channels.newInputStream(channel.source()), InputOptions.DEFAULTS);
      out.write(bytes("sensor,time,lat,lon,value~" + row.formatted(1)));
      assertEquals(1_000_000, values.take());
      out.write(bytes(row.formatted(2) + row.formatted("x")));
      assertEquals(2_000_000, values.take());
      assertThrows(ExecutionException.class, reading::get);
    }
  }

  private CompletableFuture<Void> read(InputStream in, InputOptions options) {
    var done = new CompletableFuture<Void>();
    Thread.ofPlatform()
        .start(() -> {
          try (var pipe = new Pipe(in, _ -> stop.get())) {
            ImportReader.ofPipe(pipe, new ImportReader.Settings(null, options, false, false, false))
                .read(
                    _ -> {},
                    batch -> {
                      var rows = batch.rows();
                      for (int row = 0; row < rows.size(); row++) {
                        values.add(rows.valueE6()[row]);
                      }
                    });
            done.complete(null);
          } catch (Exception e) {
            done.completeExceptionally(e);
            values.add(-1L);
          }
        });
    return done;
  }

  private static ByteBuffer bytes(String text) {
    return ByteBuffer.wrap(text.replace('~', '\n').replace('^', '\r').getBytes(UTF_8));
  }
}
