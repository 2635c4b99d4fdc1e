package io.gridfold.cli.data;

import io.gridfold.api.Erasure;
import io.gridfold.api.Service;
import io.gridfold.cli.repository.Awaited;
import io.gridfold.cli.repository.ClusterState;
import io.gridfold.cli.repository.Moment;
import io.gridfold.input.export.BackupReader;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.Periods;
import io.gridfold.reading.Rows;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/** A single backup file, which is checked whole before any of it is loaded. */
final class FileReadings implements SavedReadings {
  private static final String ID_START = "file";

  private final Path file;
  private final RestoreChoice choice;
  private final Sources loaded;

  /** Tells apart two files of one cut that name no writer, as those of {@code recover}. */
  private long checksum;

  private Service.@Nullable Catalog checked;

  FileReadings(Path file, RestoreChoice choice) throws IOException {
    if (Saver.isStream(file)) {
      throw new IOException(
          file + " must be a regular file, since it is checked before it is loaded");
    }
    this.file = file;
    this.choice = choice;
    loaded = new Sources(List.of(file));
  }

  @Override
  public RestorePlan plan(Function<Service.Catalog, RestorePlan> planner) throws IOException {
    var source = new Sources(List.of(file));
    var rows = new AtomicLong();
    try (var progress = new Progress(rows::get, source::shareRead);
        var in = new CheckedInputStream(source.open(file), new CRC32())) {
      var reader = new BackupReader(in);
      Service.Catalog catalog = reader.catalog();
      checked = catalog;
      RestorePlan plan = planner.apply(choice.of(catalog));
      forEachChosen(
          reader,
          (dataset, page) -> {
            rows.addAndGet(page.size());
            plan.count(dataset, page);
          });
      in.transferTo(OutputStream.nullOutputStream());
      checksum = in.getChecksum().getValue();
      Progress.say(
          "Checked %s at cut %d: %s."
              .formatted(
                  Progress.count(plan.datasets().size(), "dataset"),
                  catalog.cut(),
                  progress.summary()));
      return plan;
    } catch (BadInputException | IOException e) {
      throw new IOException(file + ": " + e.getMessage() + ". Nothing was restored.", e);
    }
  }

  @Override
  public Map<String, Long> sourcesOf(String dataset) {
    return Map.of(contentOf(dataset), Objects.requireNonNull(checked).cut());
  }

  /** Whether a restore's source may be the file with this catalog. */
  static boolean mayBe(Awaited source, Service.Catalog catalog) {
    return source.id().startsWith(ID_START) && source.cut() == catalog.cut();
  }

  @Override
  public List<Erasure> erasuresOf(String dataset) {
    return allErasuresOf(dataset).filter(one -> one.liftedCut() == 0).toList();
  }

  @Override
  public List<Erasure> erasuresOf(String dataset, String source) {
    return allErasuresOf(dataset).toList();
  }

  private Stream<Erasure> allErasuresOf(String dataset) {
    return Objects.requireNonNull(checked).erasures().entrySet().stream()
        .filter(own -> choice.takes(own.getKey()) && choice.nameOf(own.getKey()).equals(dataset))
        .flatMap(own -> own.getValue().stream());
  }

  @Override
  public String contentOf(String dataset) {
    Service.Catalog catalog = Objects.requireNonNull(checked);
    List<String> names =
        catalog.datasets().stream()
            .map(Service.DatasetInfo::name)
            .filter(name -> choice.takes(name) && choice.nameOf(name).equals(dataset))
            .toList();
    // A later file need not have an earlier one's readings, so the cut is part of the id.
    long writer = catalog.writerOf(catalog.cut());
    return ID_START
        + Integer.toHexString(Objects.hash(catalog.cut(), writer == 0 ? checksum : writer, names));
  }

  @Override
  public Periods newTo(
      String cluster,
      Service.Catalog catalog,
      Service.DatasetInfo dataset,
      Map<String, Periods> loaded) {
    Service.Catalog saved = Objects.requireNonNull(checked);
    Periods lacking =
        !choice.renames()
                && Moment.of(saved).leadsTo(catalog)
                && ClusterState.named(saved, dataset.name()) instanceof Service.DatasetInfo then
                && saved.ids().get(dataset.name()) instanceof Integer id
                && id.equals(catalog.ids().get(dataset.name()))
            ? ClusterState.lostSince(catalog, dataset, saved.cut(), ClusterState.lastFall(then))
            : Periods.ALL;
    return lacking
        .minus(loaded.getOrDefault(contentOf(dataset.name()), Periods.NONE))
        .minus(Periods.of(0, dataset.horizonMillis()));
  }

  @Override
  public void load(Packer packer, Listing cluster, RestoreMarks marks, Corrections corrections)
      throws IOException {
    try (var in = loaded.open(file)) {
      var reader = new BackupReader(in);
      if (!reader.catalog().equals(checked)) {
        throw new IOException(
            file + " was replaced after it had been checked. No reading was restored");
      }
      Service.Catalog catalog = choice.of(reader.catalog());
      var ids = new HashMap<String, String>();
      forEachChosen(
          reader,
          (dataset, rows) ->
              packer.add(
                  dataset,
                  Objects.requireNonNull(catalog.tags(dataset)),
                  corrections.others(
                      dataset, ids.computeIfAbsent(dataset, this::contentOf), rows)));
    }
    packer.flush();
    marks.onAllWhole();
  }

  private void forEachChosen(BackupReader reader, BiConsumer<String, Rows> sink)
      throws IOException {
    var filters = new HashMap<String, ErasureFilter>();
    // The file may still have the readings of those that were pending.
    reader
        .catalog()
        .erasures()
        .forEach((dataset, own) ->
            filters.put(
                dataset,
                Erasure.filterOf(own.stream().filter(one -> one.dropCut() == 0).toList())));
    reader.forEachPage(page -> {
      if (choice.takes(page.dataset())) {
        Rows left = filters.getOrDefault(page.dataset(), ErasureFilter.NONE).others(page.rows());
        sink.accept(choice.nameOf(page.dataset()), choice.of(left, 0));
      }
    });
  }

  @Override
  public double shareRead() {
    return loaded.shareRead();
  }
}
