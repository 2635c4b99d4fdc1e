package io.gridfold.cli.data;

import io.gridfold.api.Service;
import io.gridfold.cli.repository.DamagedObjectException;
import io.gridfold.cli.repository.HourObject;
import io.gridfold.cli.repository.Manifest;
import io.gridfold.cli.repository.Moment;
import io.gridfold.cli.repository.ObjectReader;
import io.gridfold.cli.repository.Repository;
import io.gridfold.cli.repository.Series;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.http.TimeRange;
import io.gridfold.input.BackupReader;
import io.gridfold.reading.Hours;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One manifest's objects, the newest hour first. One that is damaged is named, and holds up no
 * other.
 */
final class RepositoryReadings implements SavedReadings {
  /** Saying how far the data are whole waits for every write, so it is not done for each hour. */
  private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Item(String dataset, Tags tags, HourObject object) {}

  private final Repository repository;
  private final Manifest manifest;
  private final RestoreChoice choice;
  private final List<Item> items = new ArrayList<>();
  private final AtomicLong rowsRead = new AtomicLong();
  private volatile long rowsToRead;
  private int damaged;

  RepositoryReadings(Repository repository, Manifest manifest, RestoreChoice choice) {
    this.repository = repository;
    this.manifest = manifest;
    this.choice = choice;
    TimeRange times = choice.times();
    for (Series series : manifest.series().reversed()) {
      Tags tags = Tags.parse(series.tags());
      for (HourObject object : series.objects()) {
        if (choice.takes(series.name())
            && object.untilMillis() > times.fromMillis()
            && object.startMillis() < times.toMillis()) {
          items.add(new Item(choice.nameOf(series.name()), tags, object));
        }
      }
    }
    items.sort(Comparator.comparingLong(item -> -item.object.hour()));
  }

  @Override
  public RestorePlan plan(Function<Service.Catalog, RestorePlan> planner) {
    var datasets = new TreeMap<String, Service.DatasetInfo>();
    for (Series series : manifest.series()) {
      Tags tags = Tags.parse(series.tags());
      if (choice.takes(series.name())
          && datasets.get(series.name()) instanceof Service.DatasetInfo older) {
        tags = tags.joinedWith(older.tags());
      }
      datasets.put(
          series.name(), new Service.DatasetInfo(series.name(), series.retentionMillis(), 0, tags));
    }
    RestorePlan plan =
        planner.apply(
            choice.of(new Service.Catalog(manifest.cut(), List.copyOf(datasets.values()))));
    items.forEach(
        item -> plan.count(item.dataset, item.object.rows(), item.object.untilMillis() - 1));
    Progress.say(
        "The backup of %s has cut %d. Reading %s of %s."
            .formatted(
                manifest.madeAt(),
                manifest.cut(),
                Progress.count(items.size(), "object"),
                Progress.count(plan.datasets().size(), "dataset")));
    return plan;
  }

  @Override
  public void verify() throws IOException {
    ObjectReader reader = open();
    try (var progress = new Progress(rowsRead::get, this::shareRead)) {
      for (int i = 0; i < items.size(); i++) {
        readNext(reader, _ -> {});
      }
      Progress.say("Checked " + progress.summary() + ".");
    }
  }

  @Override
  public void onTargets(Gridfold cluster, Map<String, String> ids) {
    if (choice.renames()) {
      return;
    }
    try (var least = cluster.download("/v1/backup?part=" + new Hours(1, Hours.MOST_PARTS))) {
      repository.noteRestore(
          cluster.clusterId().orElse(""), Moment.of(BackupReader.ofPart(least).catalog()), ids);
    } catch (IOException | GridfoldException e) {
      Progress.say(
          "The restore goes on unrecorded, so a backup of this cluster will know its datasets by name alone: "
              + e.getMessage());
    }
  }

  @Override
  public void load(Packer packer, Listing cluster) throws IOException {
    if (items.removeIf(
            item -> item.object.untilMillis() <= cluster.horizons().getOrDefault(item.dataset, 0L))
        && items.isEmpty()) {
      throw new IOException(
          "nothing was stored, since every reading is past its dataset's retention");
    }
    ObjectReader reader = open();
    long reportedAtNanos = System.nanoTime() - REPORT_NANOS;
    for (int i = 0; i < items.size(); i++) {
      Item item = items.get(i);
      readNext(
          reader,
          rows -> packer.add(item.dataset, item.tags, choice.of(rows, item.object.fromMillis())));
      boolean last = i + 1 == items.size();
      boolean endsHour = last || items.get(i + 1).object.hour() != item.object.hour();
      if (damaged == 0
          && endsHour
          && (last || System.nanoTime() - reportedAtNanos >= REPORT_NANOS)) {
        packer.flush();
        Progress.say(
            "The data are whole from %s on."
                .formatted(
                    Instant.ofEpochMilli(
                        Math.max(item.object.startMillis(), choice.times().fromMillis()))));
        reportedAtNanos = System.nanoTime();
      }
    }
  }

  private ObjectReader open() {
    rowsToRead = items.stream().mapToLong(item -> item.object.rows()).sum();
    return new ObjectReader(repository, items.stream().map(Item::object).toList());
  }

  private void readNext(ObjectReader reader, Consumer<Rows> sink) throws IOException {
    try {
      reader.next(sink.andThen(rows -> rowsRead.addAndGet(rows.size())));
    } catch (DamagedObjectException e) {
      damaged++;
      Progress.say(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public double shareRead() {
    return (double) rowsRead.get() / rowsToRead;
  }

  @Override
  public void requireWhole() throws IOException {
    if (damaged > 0) {
      throw new IOException(
          "the backup is not whole: %s could not be read, of the hours named above. All others could"
              .formatted(Progress.count(damaged, "object")));
    }
  }
}
