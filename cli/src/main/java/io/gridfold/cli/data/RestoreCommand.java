package io.gridfold.cli.data;

import io.gridfold.api.Service;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import io.gridfold.input.BackupReader;
import io.gridfold.input.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks a whole backup, then writes its readings, so the cluster's size is no matter. */
@Command(
    name = "restore",
    sortOptions = false,
    description = "Load a backup into a cluster of any size.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields
public final class RestoreCommand implements Callable<Integer> {

  @Parameters(paramLabel = "FILE", description = "What 'gridfold backup' wrote.")
  private Path file;

  @Option(
      names = "--merge",
      description =
          "Add to datasets that exist, as after an interrupted restore. They keep their retention.")
  private boolean merge;

  @Option(
      names = "--no-retention",
      description = "Give new datasets no retention, so that none of their readings is too old.")
  private boolean noRetention;

  @Option(names = "--dry-run", description = "Check the file and store nothing.")
  private boolean dryRun;

  @Option(names = "--parallel", paramLabel = "N", description = "Requests in flight. Default: 8.")
  private int parallel = Uploader.IN_FLIGHT;

  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    if (Saver.isStream(file)) {
      throw new IOException(
          file + " must be a regular file, since it is checked before it is loaded");
    }
    if (dryRun) {
      boolean asks = merge || cluster.namesNodes();
      check(asks ? Retention.ofAll(cluster.connect()) : Map.of()).requireSomeKept();
      return 0;
    }
    try (var uploader = Uploader.connect(cluster, parallel, Duration.ofMinutes(10))) {
      Gridfold client = uploader.cluster();
      Listing before = Listing.of(client);
      RestorePlan plan = check(before.retentions());
      var source = new Sources(List.of(file));
      try (var progress = new Progress(uploader::acknowledgedRows, source::shareRead)) {
        // A dataset may have been deleted during the check, or a feed may have created one.
        Listing checked = list(client);
        checked.requireSame(plan.merged(), before);
        plan.requireTagsFit(dataset -> persist(() -> DeclaredTags.of(client, dataset)));
        var missing = plan.toCreate(checked.retentions().keySet());
        persist(() -> client.request("POST", plan.notice, null));
        missing.forEach((dataset, retention) -> create(client, dataset, retention));
        Listing made = list(client);
        made.requireSame(plan.datasets(), checked);
        requireRetentions(missing, made);
        plan.tags.forEach(
            (dataset, tags) -> persist(() -> DeclaredTags.add(client, dataset, tags)));
        var packer = new Packer(uploader, made::id, plan.tags);
        try (var in = source.open(file)) {
          new BackupReader(in).forEachPage(page -> packer.add(page.dataset(), page.rows()));
        }
        packer.flush();
        list(client).requireSame(plan.datasets(), made);
        uploader.requireSomeStored();
        Progress.say("Restored " + progress.summary() + uploader.expiredNote() + ".");
      } catch (GridfoldException | BadInputException e) {
        throw new IOException(
            e.getMessage() + "\nRun the restore again with --merge to finish.", e);
      }
    }
    return 0;
  }

  /** Reads the whole file, and says what restoring it would leave out. */
  private RestorePlan check(Map<String, Retention> existing) throws IOException {
    var source = new Sources(List.of(file));
    var rows = new AtomicLong();
    try (var progress = new Progress(rows::get, source::shareRead);
        var in = source.open(file)) {
      var reader = new BackupReader(in);
      Service.Catalog catalog = reader.catalog();
      var plan =
          new RestorePlan(catalog, existing, merge, !noRetention, System.currentTimeMillis());
      reader.forEachPage(page -> {
        rows.addAndGet(page.rows().size());
        plan.count(page);
      });
      Progress.say(
          "Checked %s at cut %d: %s."
              .formatted(
                  Progress.count(catalog.datasets().size(), "dataset"),
                  catalog.cut(),
                  progress.summary()));
      plan.notes().forEach(Progress::say);
      return plan;
    } catch (BadInputException | IOException e) {
      throw new IOException(file + ": " + e.getMessage() + ". Nothing was restored.", e);
    }
  }

  /** A dataset is born with its retention, since a merge after an interruption gives it none. */
  private static void create(Gridfold client, String dataset, Retention retention) {
    String query = retention.isForever() ? "" : "?retention=" + retention.millis() + "ms";
    persist(() -> client.request("PUT", Query.of(dataset).datasetPath() + query, null));
  }

  /** Setting a retention now could drop the readings of a feed that made the dataset first. */
  private static void requireRetentions(Map<String, Retention> wanted, Listing made) {
    List<String> others =
        wanted.entrySet().stream()
            .filter(one -> !one.getValue().equals(made.retentions().get(one.getKey())))
            .map(one -> "%s (to be kept for %s)".formatted(one.getKey(), one.getValue()))
            .toList();
    if (!others.isEmpty()) {
      throw new IllegalStateException(
          "another client, or a leader that is not yet upgraded, has just made "
              + String.join(", ", others)
              + " with another retention. No reading was restored. Set it with 'gridfold"
              + " retention' if you want it, and run the restore again with --merge");
    }
  }

  private static Listing list(Gridfold client) {
    return persist(() -> Listing.of(client));
  }

  private static <T> T persist(Supplier<T> step) {
    return Persistence.within(Duration.ofMinutes(1), step);
  }
}
