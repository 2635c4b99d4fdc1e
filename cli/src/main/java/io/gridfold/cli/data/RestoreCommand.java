package io.gridfold.cli.data;

import io.gridfold.api.Service;
import io.gridfold.cli.repository.Manifest;
import io.gridfold.cli.repository.Repository;
import io.gridfold.cli.repository.StoreOptions;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import io.gridfold.input.export.BackupReader;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.TagsJson;
import io.gridfold.reading.Hours;
import io.gridfold.reading.Tags;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes a backup's readings as any client would, so the cluster's size is no matter. */
@Command(
    name = "restore",
    sortOptions = false,
    description = "Load a backup into a cluster of any size.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields
public final class RestoreCommand implements Callable<Integer> {

  @Parameters(
      paramLabel = "BACKUP",
      description = "What 'gridfold backup' wrote: a file, a folder or s3://BUCKET/PREFIX.")
  private String backup;

  @Option(
      names = "--backup",
      paramLabel = "N",
      description = "Which of a repository's backups. Default: the newest.")
  private @Nullable Integer number;

  @Option(names = "--cut", paramLabel = "N", description = "The newest backup with this cut.")
  private @Nullable Long cut;

  @Option(
      names = "--series",
      paramLabel = "ID",
      split = ",",
      description = "Only these series of a repository, such as a deleted dataset's.")
  private Set<String> series = new TreeSet<>();

  @Mixin private RestoreChoice choice;

  @Option(
      names = "--merge",
      description =
          "Add to datasets that exist, as after an interrupted restore. They keep their retention.")
  private boolean merge;

  @Option(
      names = "--no-retention",
      description = "Give new datasets no retention, so that none of their readings is too old.")
  private boolean noRetention;

  @Option(names = "--dry-run", description = "Check the backup and store nothing.")
  private boolean dryRun;

  @Option(names = "--parallel", paramLabel = "N", description = "Requests in flight. Default: 8.")
  private int parallel = Uploader.IN_FLIGHT;

  @Mixin private StoreOptions store;
  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    if (StoreOptions.namesRepository(backup)) {
      try (Repository repository = store.open(backup)) {
        restore(new RepositoryReadings(repository, manifestIn(repository), series, choice));
      }
    } else if (cut != null || number != null || !series.isEmpty()) {
      String option = cut != null ? "--cut" : number != null ? "--backup" : "--series";
      throw new IOException(option + " needs a repository, and " + backup + " is none");
    } else {
      restore(new FileReadings(Path.of(backup), choice));
    }
    return 0;
  }

  private Manifest manifestIn(Repository repository) throws IOException {
    if (number != null && cut != null) {
      throw new IllegalArgumentException("give either --backup or --cut");
    }
    return number != null
        ? repository.findByNumber(number)
        : repository.find(cut == null ? OptionalLong.empty() : OptionalLong.of(cut));
  }

  private void restore(SavedReadings saved) throws IOException {
    if (dryRun) {
      Gridfold client = merge || cluster.namesNodes() ? cluster.connect() : null;
      RestorePlan plan = plan(saved, client != null ? Retention.ofAll(client) : Map.of());
      if (client != null) {
        requireTagsFit(plan, client);
      }
      saved.verify(plan);
      plan.requireSomeKept();
    } else {
      load(saved);
    }
    saved.requireWhole();
  }

  private void load(SavedReadings saved) throws IOException {
    try (var uploader = Uploader.connect(cluster, parallel, Duration.ofMinutes(10))) {
      Gridfold client = uploader.cluster();
      Listing before = Listing.of(client);
      RestorePlan plan = plan(saved, before.retentions());
      try (var progress = new Progress(uploader::acknowledgedRows, saved::shareRead)) {
        // A dataset may have been deleted during the check, or a feed may have created one.
        Listing checked = list(client);
        checked.requireSame(plan.merged(), before);
        requireTagsFit(plan, client);
        var missing = plan.toCreate(checked.retentions().keySet());
        persist(() -> client.request("POST", plan.notice, null));
        plan.tags.forEach((dataset, tags) -> {
          if (!missing.containsKey(dataset)) {
            persist(() -> DeclaredTags.add(client, dataset, tags));
          }
        });
        var marks = new RestoreMarks(client, saved, plan, choice);
        marks.beginMerges(checked);
        missing.forEach((dataset, retention) -> {
          marks.beginNew(dataset, retention);
          create(client, dataset, retention, plan.tags.get(dataset));
        });
        Listing made = list(client);
        made.requireSame(plan.datasets(), checked);
        requireRetentions(missing, made);
        var packer = new Packer(uploader, made::id);
        Map<String, String> ids =
            plan.datasets().stream().collect(Collectors.toMap(name -> name, made::id));
        saved.onTargets(client, ids);
        marks.adopt(made);
        saved.load(packer, made, marks);
        Listing after = list(client);
        after.requireSame(plan.datasets(), made);
        marks.sayWhatIsLeft(after);
        uploader.requireSomeStored();
        saved.onLoaded(client, ids);
        Progress.say(
            "Restored "
                + progress.summary(saved.distinct(uploader.acknowledgedRows()))
                + uploader.expiredNote()
                + ".");
      } catch (GridfoldException | BadInputException e) {
        throw new IOException(
            e.getMessage() + "\nRun the restore again with --merge to finish.", e);
      }
    }
  }

  private static void requireTagsFit(RestorePlan plan, Gridfold client) {
    plan.requireTagsFit(dataset -> persist(() -> DeclaredTags.of(client, dataset)));
  }

  /** Also says what restoring would leave out. */
  private RestorePlan plan(SavedReadings saved, Map<String, Retention> existing)
      throws IOException {
    boolean setsRetention = !noRetention && !choice.renames();
    RestorePlan plan =
        saved.plan(catalog ->
            new RestorePlan(catalog, existing, merge, setsRetention, System.currentTimeMillis()));
    plan.notes().forEach(Progress::say);
    return plan;
  }

  /**
   * A dataset is born with its retention, since a merge after an interruption gives it none, and
   * with its tags, since a feed may write to it at once.
   */
  private static void create(
      Gridfold client, String dataset, Retention retention, @Nullable Tags tags) {
    String query = retention.isForever() ? "" : "?retention=" + retention.millis() + "ms";
    Supplier<?> untagged =
        () -> client.request("PUT", Query.of(dataset).datasetPath() + query, null);
    if (tags == null) {
      persist(untagged);
      return;
    }
    try {
      persist(() ->
          client.request(
              "PUT", Query.of(dataset).path("tags") + query, TagsJson.write(tags).toString()));
    } catch (GridfoldException e) {
      if (e.status() != 400) {
        throw e;
      }
      // A node of 0.5.0 takes no retention with a declaration, and going back to it takes a
      // restore.
      persist(untagged);
      persist(() -> DeclaredTags.add(client, dataset, tags));
    }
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

  /** With all that a backup is told of the datasets. */
  static Service.Catalog catalogOf(Gridfold client) throws IOException {
    try (var least = client.download("/v1/backup?part=" + new Hours(1, Hours.MOST_PARTS))) {
      return BackupReader.ofPart(least).catalog();
    }
  }

  private static Listing list(Gridfold client) {
    return persist(() -> Listing.of(client));
  }

  static <T> T persist(Supplier<T> step) {
    return Persistence.within(Duration.ofMinutes(1), _ -> {}, step);
  }
}
