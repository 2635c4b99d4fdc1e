package io.gridfold.cli.data;

import io.gridfold.cli.parquet.ParquetInput;
import io.gridfold.client.Download;
import io.gridfold.client.Gridfold;
import io.gridfold.client.Query;
import io.gridfold.input.ExportSeal;
import io.gridfold.reading.Tags;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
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
  private Tags tags = Tags.NONE;

  @Override
  public Integer call() throws IOException {
    ExportFormat format = ExportFormat.choose(output, askedFormat);
    FileTime checked = Saver.wouldReplace(output) ? Files.getLastModifiedTime(output) : null;
    Gridfold client = cluster.connect();
    if (!overwrite && checked != null) {
      tags = DeclaredTags.of(client, selection.query().dataset());
    }
    boolean doubtful = !overwrite && checked != null && mayHoldEdits();
    // It may also be saved while the export runs.
    Saver.Keeper keepsOld =
        () -> doubtful || (!overwrite && !Files.getLastModifiedTime(output).equals(checked));

    Saver.Copy copy =
        Saver.isStream(output) && format.needsBreakMark()
            ? (in, out) -> stream(client, format, in, out)
            : (in, out) -> copy(client, format, in, out);
    Query query =
        format == ExportFormat.PARQUET
            ? selection.query().with("format", "pages")
            : selection.query();
    Saver.save(() -> client.export(query), output, copy, keepsOld);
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
    ExportSeal.Check seal = sealOfExport();
    if (seal == null) {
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

  /** Null if the file is no export. An earlier one has the first few of the dataset's tags. */
  private ExportSeal.@Nullable Check sealOfExport() throws IOException {
    for (int count = tags.list().size(); count >= 0; count--) {
      Tags first = Tags.of(tags.list().subList(0, count));
      var seal = new ExportSeal.Check(first);
      if (ExportText.isExport(output, first, seal::add)) {
        return seal;
      }
    }
    return null;
  }

  private void stream(Gridfold client, ExportFormat format, Download in, OutputStream out)
      throws IOException {
    var unfinished = new UnfinishedOutput(out);
    try {
      copy(client, format, in, unfinished);
    } catch (IOException | RuntimeException e) {
      unfinished.breakOff();
      throw e;
    }
    unfinished.finish();
  }

  private void copy(Gridfold client, ExportFormat format, Download in, OutputStream out)
      throws IOException {
    cut = in.cut();
    if (format == ExportFormat.PARQUET) {
      ParquetExport.write(in, out);
    } else {
      var csv = new BufferedInputStream(in);
      Tags exported = format == ExportFormat.CSV ? Tags.NONE : tagsOf(csv, client);
      ExportText.write(format, exported, csv, out);
    }
  }

  /**
   * The export's header says which tags its cut has. Their kinds and names are asked for after it
   * has begun, so that none of its names is missing.
   */
  private Tags tagsOf(BufferedInputStream csv, Gridfold client) throws IOException {
    List<String> keys = ExportText.tagsInHeader(csv);
    String dataset = selection.query().dataset();
    Tags declared = keys.isEmpty() ? Tags.NONE : DeclaredTags.of(client, dataset);
    if (keys.stream().anyMatch(key -> declared.indexOf(key) < 0)) {
      throw new IOException(
          "the dataset " + dataset + " was deleted as the export began, and its tags with it");
    }
    return Tags.of(keys.stream().map(key -> declared.list().get(declared.indexOf(key))).toList());
  }
}
