package io.gridfold.cli.data;

import io.gridfold.cli.parquet.ParquetInput;
import io.gridfold.client.GridfoldException;
import io.gridfold.input.BadInputException;
import io.gridfold.input.InputFormat;
import io.gridfold.input.InputOptions;
import io.gridfold.input.Parsed;
import io.gridfold.input.StoredReadings;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Streams files into a dataset. Each file has one reading thread, and they share the senders. */
@Command(
    name = "import",
    sortOptions = false,
    description =
        "Load Parquet, or CSV, JSON, GeoJSON or line protocol, plain or gzipped. Safe to run twice.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields
public final class ImportCommand implements Callable<Integer> {
  private static final int FILES_AT_ONCE = 4;
  private static final Duration RETRY_FOR = Duration.ofMinutes(10);

  private interface Sink {
    void accept(Rows rows, boolean stored);
  }

  /** Counts one file's rows, and reports the bad ones. */
  private static final class Tally {
    private final String name;
    long good;
    long bad;
    long passedOver;

    Tally(String name) {
      this.name = name;
    }

    void add(InputFormat format, Parsed batch) {
      good += batch.rows().size();
      bad += batch.rejected();
      passedOver += batch.passedOver();
      for (Parsed.BadRow row : batch.errors()) {
        Progress.say(
            name + ": " + format.place(row.line()) + ": " + ReadOptions.withFlags(row.message()));
      }
    }
  }

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "A file, or - for standard input.")
  private List<Path> files;

  @Option(names = "--dataset", required = true, paramLabel = "NAME", description = "Where to load.")
  private String dataset;

  @Option(
      names = "--format",
      description = "csv, json, ndjson, geojson, line or parquet. Default: by the content.")
  private @Nullable InputFormat format;

  @Mixin private ReadOptions reading;

  @Option(
      names = "--on-error",
      paramLabel = "ACTION",
      description = "fail (the default) stops at a bad row; skip reports it and goes on.")
  private String onError = "fail";

  @Option(names = "--partial", description = "Take an export that was shortened on purpose.")
  private boolean partial;

  @Option(
      names = "--future",
      description = "Take readings that are over 24 hours ahead, as a short export may hold.")
  private boolean future;

  @Option(names = "--dry-run", description = "Check the files and store nothing.")
  private boolean dryRun;

  @Option(names = "--parallel", paramLabel = "N", description = "Requests in flight. Default: 8.")
  private int parallel = Uploader.IN_FLIGHT;

  @Mixin private ClusterOptions cluster;

  private final AtomicLong skipped = new AtomicLong();
  private final Set<String> faultsOfFiles = new ConcurrentSkipListSet<>();

  @Override
  public Integer call() throws IOException {
    reading.check(onError);
    var sources = new Sources(files);
    if (dryRun) {
      Tags tags = reading.namesTags() ? DeclaredTags.of(cluster.connect(), dataset) : Tags.NONE;
      InputOptions options = reading.toInputOptions(dataset, onError, tags);
      var rows = new AtomicLong();
      String read =
          load(sources, options, (batch, _) -> rows.addAndGet(batch.size()), () -> {}, rows::get);
      requireGoodRows(rows.get());
      System.out.println("Checked " + read + skippedNote());
      return 0;
    }
    try (var uploader = Uploader.connect(cluster, parallel, RETRY_FOR)) {
      Tags tags = uploader.awaitTags(dataset);
      InputOptions options = reading.toInputOptions(dataset, onError, tags);
      try {
        String sent =
            load(
                sources,
                options,
                (rows, stored) ->
                    uploader.send(
                        dataset, tags, rows, stored ? StoredReadings.CSV_TYPE : Uploader.CSV_TYPE),
                uploader::await,
                uploader::acknowledgedRows);
        requireGoodRows(uploader.acknowledgedRows());
        uploader.requireSomeStored();
        String where = uploader.cut() == 0 ? "" : " into " + dataset + ", at cut " + uploader.cut();
        System.out.println("Imported " + sent + where + uploader.expiredNote() + skippedNote());
        return 0;
      } catch (GridfoldException | BadInputException e) {
        boolean passing = !(e instanceof GridfoldException refusal) || refusal.isTransient();
        throw new IOException(
            e.getMessage()
                + (uploader.hasSent() && (passing || uploader.acknowledgedRows() > 0)
                    ? "\nEarlier rows may be stored. Running the import again is safe."
                    : ""),
            e);
      }
    }
  }

  private String load(
      Sources sources, InputOptions options, Sink sink, Runnable drain, LongSupplier done) {
    try (var progress = new Progress(done, sources::shareRead);
        var readers = new Pipeline(FILES_AT_ONCE)) {
      for (Path file : files) {
        readers.submit(() -> read(sources, file, options, sink));
      }
      readers.await();
      drain.run();
      return progress.summary();
    }
  }

  private void read(Sources sources, Path file, InputOptions options, Sink sink) {
    String name = Sources.name(file);
    try {
      var tally = new Tally(name);
      if (!Sources.isPipe(file)
          && (format == null ? ParquetInput.isIn(file) : format == InputFormat.PARQUET)) {
        readParquet(sources, file, options, tally, sink);
      } else {
        readText(sources, file, options, tally, sink);
      }
      skipped.addAndGet(tally.bad);
      if (tally.passedOver > 0) {
        Progress.say(name + ": " + ReadOptions.passedOver(tally.passedOver));
      }
      if (tally.good == 0) {
        faultsOfFiles.add((tally.bad > 0 ? "every row is bad in " : "there is no row in ") + name);
      }
    } catch (EOFException e) {
      throw new BadInputException(name + ": the gzip data ends early, so the file is incomplete");
    } catch (BadInputException | IOException e) {
      String cause = ReadOptions.withFlags(String.valueOf(e.getMessage()));
      throw new BadInputException(
          name
              + ": "
              + cause
              + (cause.contains("ahead of the clock") ? ". If it is meant, give --future" : ""));
    }
  }

  private void readText(Sources sources, Path file, InputOptions options, Tally tally, Sink sink)
      throws IOException {
    try (var in = sources.open(file)) {
      var settings = new ImportReader.Settings(format, options, future, partial);
      var reader = new ImportReader(in, Sources.isPipe(file), settings);
      reader.read(
          batch -> tally.add(reader.format, batch), rows -> sink.accept(rows, reader.stored));
    }
  }

  private void readParquet(Sources sources, Path file, InputOptions options, Tally tally, Sink sink)
      throws IOException {
    try (var table = new ParquetInput(file)) {
      boolean stored = future || table.isExport();
      double rowBytes = (double) Files.size(file) / Math.max(1, table.rows());
      table.read(
          table.isExport() ? options.forStoredReadings() : options,
          stored ? () -> StoredReadings.CLOCK_MILLIS : System::currentTimeMillis,
          Uploader.BATCH_ROWS,
          batch -> {
            tally.add(InputFormat.PARQUET, batch);
            sources.countAsRead(Math.round(rowBytes * (batch.rows().size() + batch.rejected())));
            sink.accept(batch.rows(), stored);
          });
    }
  }

  /**
   * Skipping is for some bad rows. A file with no good one has the wrong format or options, or is
   * what a failed command left.
   */
  private void requireGoodRows(long others) throws IOException {
    if (!faultsOfFiles.isEmpty()) {
      throw new IOException(
          String.join("; ", faultsOfFiles)
              + (others == 0
                  ? ""
                  : ". The other files gave " + Progress.count(others, "reading") + skippedNote()));
    }
  }

  private String skippedNote() {
    return skipped.get() == 0 ? "." : "; skipped " + Progress.count(skipped.get(), "bad row") + ".";
  }
}
