package io.gridfold.cli.data;

import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import io.gridfold.input.Backup;
import io.gridfold.input.BackupReader;
import io.gridfold.input.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Checks a whole backup, then writes it as ordinary readings, so the cluster's size is no matter.
 */
@Command(
    name = "restore",
    sortOptions = false,
    description = "Load a backup into a cluster of any size.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields
public final class RestoreCommand implements Callable<Integer> {
  private static final int ATTEMPTS = 5;

  @Parameters(paramLabel = "FILE", description = "What 'gridfold backup' wrote.")
  private Path file;

  @Option(
      names = "--merge",
      description = "Add to datasets that exist already, as after an interrupted restore.")
  private boolean merge;

  @Option(names = "--dry-run", description = "Check the file and store nothing.")
  private boolean dryRun;

  @Option(names = "--parallel", paramLabel = "N", description = "Requests in flight. Default: 8.")
  private int parallel = Uploader.IN_FLIGHT;

  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    if (file.equals(Sources.STANDARD) || (Files.exists(file) && !Files.isRegularFile(file))) {
      throw new IOException(
          file + " must be a regular file, since it is checked before it is loaded");
    }
    Backup.Catalog catalog = check();
    if (dryRun) {
      return 0;
    }
    try (var uploader = Uploader.connect(cluster, parallel, Duration.ofMinutes(10))) {
      if (!merge) {
        refuseExisting(uploader.cluster(), catalog);
      }
      var source = new Sources(List.of(file));
      try (var progress = new Progress(uploader::acknowledgedRows, source::shareRead)) {
        var packer = new Packer(uploader);
        read(source, page -> packer.add(page.dataset(), page.rows()));
        packer.flush();
        catalog.datasets().forEach(dataset -> recreate(uploader.cluster(), dataset));
        Progress.say("Restored " + progress.summary() + ".");
      } catch (GridfoldException | BadInputException e) {
        throw new IOException(
            e.getMessage() + "\nRun the restore again with --merge to finish.", e);
      }
    }
    return 0;
  }

  private Backup.Catalog check() throws IOException {
    var source = new Sources(List.of(file));
    var rows = new AtomicLong();
    try (var progress = new Progress(rows::get, source::shareRead)) {
      Backup.Catalog catalog = read(source, page -> rows.addAndGet(page.rows().size()));
      Progress.say(
          "Checked %s at cut %d: %s."
              .formatted(
                  Progress.count(catalog.datasets().size(), "dataset"),
                  catalog.cut(),
                  progress.summary()));
      return catalog;
    } catch (BadInputException | IOException e) {
      String why = e.getMessage() == null ? "the gzip data ends early" : e.getMessage();
      throw new IOException(file + ": " + why + ". Nothing was restored.", e);
    }
  }

  private Backup.Catalog read(Sources source, Consumer<Backup.Page> sink) throws IOException {
    try (var in = source.open(file)) {
      var reader = new BackupReader(in);
      reader.forEachPage(sink);
      return reader.catalog();
    }
  }

  /** Other readings would make the answers differ, and the backup's retention could drop them. */
  private static void refuseExisting(Gridfold client, Backup.Catalog catalog) throws IOException {
    var existing = client.request("GET", "/v1/datasets", null).findValuesAsString("name");
    for (Backup.Dataset dataset : catalog.datasets()) {
      if (existing.contains(dataset.name())) {
        throw new IOException(
            "the cluster already has the dataset "
                + dataset.name()
                + ". Delete it first, or give --merge to add the backup's readings to it");
      }
    }
  }

  /** The writes have created only the datasets that hold readings. */
  private static void recreate(Gridfold client, Backup.Dataset dataset) {
    String span =
        dataset.retentionMillis() == 0 ? "null" : "\"" + dataset.retentionMillis() + "ms\"";
    Query query = Query.of(dataset.name());
    for (int attempt = 1; ; attempt++) {
      try {
        client.request("PUT", query.datasetPath(), null);
        client.request("PUT", query.path("retention"), "{\"retention\": " + span + "}");
        return;
      } catch (GridfoldException e) {
        if (!e.isTransient() || attempt == ATTEMPTS) {
          throw e;
        }
      }
    }
  }
}
