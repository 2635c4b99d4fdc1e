package io.gridfold.cli.data;

import io.gridfold.client.Download;
import io.gridfold.client.Gridfold;
import io.gridfold.input.Decimals;
import io.gridfold.input.Input;
import io.gridfold.input.InputFormat;
import io.gridfold.input.InputOptions;
import io.gridfold.input.Times;
import io.gridfold.reading.Rows;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Streams the readings of one cut to a file or to standard output. */
@Command(
    name = "export",
    sortOptions = false,
    description = "Print the readings in a place and time range, at one cut.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields
public final class ExportCommand implements Callable<Integer> {
  private static final int PAGE_ROWS = 4096;

  @Mixin private SelectionOptions selection;

  @Option(
      names = "--format",
      description = "csv, json, ndjson or table. Default: what the file's name says, or csv.")
  private @Nullable ExportFormat askedFormat;

  @Option(
      names = {"--output", "-o"},
      paramLabel = "FILE",
      description = "Appears only when whole; .gz compresses. Default: standard output.")
  private Path output = Sources.STANDARD;

  @Option(names = "--overwrite", description = "Replace FILE even if it is not an earlier export.")
  private boolean overwrite;

  @Mixin private ClusterOptions cluster;

  private long cut;

  @Override
  public Integer call() throws IOException {
    ExportFormat format = ExportFormat.choose(output, askedFormat);
    if (!overwrite && Saver.wouldReplace(output)) {
      requireEarlierExport();
    }
    Gridfold client = cluster.connect();
    Saver.Copy copy =
        Saver.isStream(output) && format != ExportFormat.TABLE
            ? (in, out) -> stream(format, in, out)
            : (in, out) -> copy(format, in, out);
    Saver.save(() -> client.export(selection.query()), output, copy);
    if (!output.equals(Sources.STANDARD)) {
      Progress.say("Exported cut " + cut + " to " + output + ".");
    }
    return 0;
  }

  private void requireEarlierExport() throws IOException {
    try (var old = new Sources(List.of(output)).open(output)) {
      if (!WholeInput.isExport(old)) {
        throw new IOException(
            output + " exists, and is not an export. Give another name, or --overwrite");
      }
    }
  }

  private void stream(ExportFormat format, Download in, OutputStream out) throws IOException {
    var unfinished = new UnfinishedOutput(out);
    try {
      copy(format, in, unfinished);
    } catch (IOException | RuntimeException e) {
      unfinished.breakOff();
      throw e;
    }
    unfinished.finish();
  }

  private void copy(ExportFormat format, Download in, OutputStream out) throws IOException {
    cut = in.cut();
    switch (format) {
      case CSV -> in.transferTo(out);
      case TABLE -> table(in, out);
      case JSON, NDJSON -> json(in, out, format == ExportFormat.JSON);
    }
  }

  private static void table(Download in, OutputStream out) throws IOException {
    var table = new Table(List.of("sensor", "time", "lat", "lon", "value"), 2);
    pages(
        in,
        rows -> {
          for (int row = 0; row < rows.size(); row++) {
            table.add(cells(rows, row));
          }
          try {
            table.print(out);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** After a failure the array stays open, so that a part is not valid JSON. */
  private static void json(Download in, OutputStream out, boolean array) throws IOException {
    JsonFactory factory = JsonFactory.builder().rootValueSeparator(array ? ",\n" : "\n").build();
    JsonGenerator json = factory.createGenerator(ObjectWriteContext.empty(), out);
    json.writeRaw(array ? "[" : "");
    pages(
        in,
        rows -> {
          for (int row = 0; row < rows.size(); row++) {
            List<String> cells = cells(rows, row);
            json.writeStartObject()
                .writeStringProperty("sensor", cells.get(0))
                .writeStringProperty("time", cells.get(1));
            json.writeName("lat").writeNumber(cells.get(2));
            json.writeName("lon").writeNumber(cells.get(3));
            json.writeName("value").writeNumber(cells.get(4)).writeEndObject();
          }
        });
    json.writeRaw(array ? "]\n" : "\n").flush();
  }

  private static void pages(Download in, Consumer<Rows> sink) throws IOException {
    // No stored reading is refused for being ahead of this machine's clock.
    Input.stream(
        InputFormat.CSV,
        InputOptions.DEFAULTS,
        in,
        () -> Long.MAX_VALUE,
        PAGE_ROWS,
        page -> sink.accept(page.rows()));
  }

  private static List<String> cells(Rows rows, int row) {
    return List.of(
        rows.sensor(row),
        Times.format(rows.timeMillis()[row]),
        Decimals.degrees(rows.latE7()[row]),
        Decimals.degrees(rows.lonE7()[row]),
        Decimals.value(rows.valueE6()[row]));
  }
}
