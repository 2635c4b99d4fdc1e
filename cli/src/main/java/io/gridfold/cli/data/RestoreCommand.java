package io.gridfold.cli.data;

import io.gridfold.api.Service;
import io.gridfold.cli.repository.AskedSeries;
import io.gridfold.cli.repository.Awaited;
import io.gridfold.cli.repository.Manifest;
import io.gridfold.cli.repository.Repository;
import io.gridfold.cli.repository.Series;
import io.gridfold.cli.repository.StoreOptions;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.input.export.BackupReader;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Hours;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  /** How long it waits for a cluster that has answered once. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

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
      names = "--salvage",
      description = "Also load what is left of backups that have lost their manifest.")
  private boolean salvage;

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
        Manifest manifest = manifestIn(repository);
        restore(
            new RepositoryReadings(
                repository, manifest, series, awaited(repository, manifest), choice));
      }
    } else if (cut != null || number != null || salvage || !series.isEmpty()) {
      String option =
          cut != null ? "--cut" : number != null ? "--backup" : salvage ? "--salvage" : "--series";
      throw new IOException(option + " needs a repository, and " + backup + " is none");
    } else {
      restore(new FileReadings(Path.of(backup), choice));
    }
    return 0;
  }

  private Manifest manifestIn(Repository repository) throws IOException {
    if ((number != null && cut != null) || (salvage && (number != null || cut != null))) {
      throw new IllegalArgumentException("give only one of --backup, --cut and --salvage");
    }
    if (number != null) {
      return repository.findByNumber(number, Progress::say);
    }
    if (cut != null) {
      return repository.findByCut(cut, Progress::say);
    }
    return salvage ? repository.salvage(Progress::say) : repository.findNewest(Progress::say);
  }

  /** The series that unfinished restores were loading, as their backups have them. */
  private List<AskedSeries.Rest> awaited(Repository repository, Manifest manifest)
      throws IOException {
    var found = new ArrayList<AskedSeries.Rest>();
    Listing listing = merge ? Listing.of(cluster.connect()) : Listing.NONE;
    for (var marked : listing.unrestored().entrySet()) {
      for (Manifest earlier : repository.findAwaited(marked.getValue(), manifest)) {
        Series one = earlier.series().getFirst();
        if (choice.takes(one.name())
            && choice.nameOf(one.name()).equals(marked.getKey())
            && (series.isEmpty() || series.contains(one.id()))) {
          Progress.say(
              "This finishes the restore of %s from backup %d."
                  .formatted(marked.getKey(), earlier.number()));
          found.add(
              new AskedSeries.Rest(
                  one.livingPart().findAny().orElse(one).asDeleted(),
                  Awaited.timesOf(one.id(), marked.getValue())));
        }
      }
    }
    return found;
  }

  private void restore(SavedReadings saved) throws IOException {
    List<String> refusing = dryRun ? check(saved) : load(saved);
    saved.requireWhole();
    if (!refusing.isEmpty()) {
      throw new IOException(
          refusing.stream()
              .map(name ->
                  ("%1$s %2$s the times that another restore has not loaded. Finish that one with"
                          + " --merge, or do without them by DELETE /v1/datasets/%1$s/restore")
                      .formatted(name, dryRun ? "would still refuse" : "still refuses"))
              .collect(Collectors.joining(".\n")));
    }
  }

  /** Gives the datasets that would still refuse some times. */
  private List<String> check(SavedReadings saved) throws IOException {
    Gridfold client = merge || cluster.namesNodes() ? cluster.connect() : null;
    Listing listing = client != null ? Listing.of(client) : Listing.NONE;
    RestorePlan plan = plan(saved, listing.retentions());
    if (client != null && merge) {
      requireTagsFit(plan, client);
    }
    saved.verify(plan);
    if (number == null && cut == null && !salvage && series.isEmpty() && choice.takesAll()) {
      saved.verifyTheRest();
    }
    saved.requireWhole();
    plan.requireNoneIn(listing.retentions().keySet());
    RestoredErasures.requireRoom(
        client, saved, plan.toCreate(listing.retentions().keySet()).keySet());
    plan.requireSomeKept();
    var reach = new RestoreReach(saved, plan, choice);
    if (client != null) {
      new Corrections(client, reach, listing).requireFollowed();
    }
    return plan.datasets().stream().filter(one -> !reach.awaited(one, listing).isEmpty()).toList();
  }

  /** Gives the datasets that still refuse some times. */
  private List<String> load(SavedReadings saved) throws IOException {
    try (var uploader = Uploader.connect(cluster, parallel, PATIENCE)) {
      Gridfold client = uploader.cluster();
      Listing before = Listing.of(client);
      RestorePlan plan = plan(saved, before.retentions());
      try (var progress = new Progress(uploader::acknowledgedRows, saved::shareRead)) {
        // A dataset may have been deleted during the check, or a feed may have created one.
        Listing checked = list(client);
        checked.requireSame(plan.merged(), before);
        requireTagsFit(plan, client);
        var missing = plan.toCreate(checked.retentions().keySet());
        RestoredErasures.requireRoom(client, saved, missing.keySet());
        var reach = new RestoreReach(saved, plan, choice);
        var corrections = new Corrections(client, reach, checked);
        corrections.requireFollowed();
        persist(() -> client.request("POST", plan.notice, null));
        boolean takesAll = series.isEmpty() && plan.datasets().size() > 1;
        var marks = new RestoreMarks(client, reach, corrections, takesAll);
        marks.beginMerges(checked);
        missing.forEach(marks::beginNew);
        Listing made = list(client);
        made.requireSame(plan.datasets(), checked);
        // A new one lacks them too if a feed has made it just before the mark.
        plan.tags.forEach(
            (dataset, tags) -> persist(() -> DeclaredTags.add(client, dataset, tags)));
        Set<String> created =
            plan.datasets().stream()
                .filter(one -> marks.creates(one, made))
                .collect(Collectors.toSet());
        var erasures = new RestoredErasures(client, saved, corrections, made, created);
        plan.datasets().forEach(erasures::declare);
        var packer = new Packer(uploader, made::id, corrections.meanwhile(uploader));
        marks.adopt(made);
        requireRetentions(missing, made);
        saved.load(packer, made, marks, corrections);
        corrections.say();
        plan.datasets().forEach(erasures::declareLate);
        Listing after = list(client);
        after.requireSame(plan.datasets(), made);
        uploader.requireSomeStored();
        Progress.say(
            "Restored "
                + progress.summary(saved.distinct(uploader.acknowledgedRows()))
                + uploader.unstoredNote()
                + ".");
        return plan.datasets().stream().filter(one -> !after.marks(one).all().isEmpty()).toList();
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
        saved.plan(catalog -> {
          var counted = new HashMap<>(existing);
          if (dryRun && !merge) {
            // It checks the backup before it names these.
            catalog.datasets().forEach(one -> counted.remove(one.name()));
          }
          return new RestorePlan(
              catalog, counted, merge, setsRetention, System.currentTimeMillis());
        });
    plan.notes().forEach(Progress::say);
    return plan;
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
          "another client has just made "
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

  static Listing list(Gridfold client) {
    return persist(() -> Listing.of(client));
  }

  static <T> T persist(Supplier<T> step) {
    return Persistence.within(PATIENCE, _ -> {}, step);
  }
}
