package io.gridfold.cli.data;

import io.gridfold.cli.parquet.ParquetInput;
import io.gridfold.client.Download;
import io.gridfold.client.Gridfold;
import io.gridfold.input.ExportSeal;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Streams the readings of one cut to a file or to standard output. */
@Command(
    name = "export",
    sortOptions = false,
    description = "Print the readings in a place and time range, at one cut.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields
public final class ExportCommand implements Callable<Integer> {
  @Mixin private SelectionOptions selection;

  @Option(
      names = "--format",
      description =
          "csv, json, ndjson, parquet or table. Default: what the file's name says, or csv.")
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
    FileTime checked = Saver.wouldReplace(output) ? Files.getLastModifiedTime(output) : null;
    boolean doubtful = !overwrite && checked != null && mayHoldEdits();
    // It may also be saved while the export runs.
    Saver.Keeper keepsOld =
        () -> doubtful || (!overwrite && !Files.getLastModifiedTime(output).equals(checked));
    Gridfold client = cluster.connect();
    Saver.Copy copy =
        Saver.isStream(output) && format.needsBreakMark()
            ? (in, out) -> stream(format, in, out)
            : (in, out) -> copy(format, in, out);
    Saver.save(() -> client.export(selection.query()), output, copy, keepsOld);
    if (!Saver.isStream(output)) {
      FileStamp.putIfSmall(output);
    }
    if (!output.equals(Sources.STANDARD)) {
      Progress.say("Exported cut " + cut + " to " + output + ".");
    }
    return 0;
  }

  /**
   * Throws if the file is no export, or one that was changed. One with no seal may be from before
   * 0.4.1, which a nightly job must still replace, but nothing shows that it is unchanged.
   */
  private boolean mayHoldEdits() throws IOException {
    if (ParquetInput.isExportIn(output)) {
      return false;
    }
    var seal = new ExportSeal.Check();
    if (!ExportText.isExport(output, seal::add)) {
      throw new IOException(
          output + " exists, and is not an export. Give another name, or --overwrite");
    }
    if (!seal.isUnchanged() && seal.opensAsExport()) {
      throw new IOException(
          output
              + " is an export that was changed or broke off. Give another name, or --overwrite");
    }
    return !seal.isUnchanged() || (seal.mayMissChange() && !FileStamp.showsUnchanged(output));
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
    if (format == ExportFormat.PARQUET) {
      ExportText.writeParquet(in, cut, out);
    } else {
      ExportText.write(format, in, out);
    }
  }
}
