package io.gridfold.node.salvage;

import io.gridfold.api.Erasure;
import io.gridfold.api.Export;
import io.gridfold.api.Service;
import io.gridfold.consensus.Group;
import io.gridfold.env.Disk;
import io.gridfold.env.Loss;
import io.gridfold.env.NodeId;
import io.gridfold.intake.Chunk;
import io.gridfold.intake.log.LogFile;
import io.gridfold.intake.log.LogScan;
import io.gridfold.ledger.cut.StoredLedger;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.node.folder.FolderPart;
import io.gridfold.node.folder.Identity;
import io.gridfold.node.folder.Inventory;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.RowsCodec;
import io.gridfold.reading.Tags;
import io.gridfold.store.StoredTile;
import io.gridfold.tile.TileFolders;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Salvage} for folders of one fork of the ledger, so that an id means the same
 * in each. Every method blocks on the disks.
 */
final class ForkSalvage {
  private final List<SalvagedFolder> folders;
  private final Map<String, NodeId> owners;
  private final Set<String> taken;
  private final Identity newest;
  private final @Nullable StoredLedger ledger;

  /** Even a ledger that is not current gives the order of the chunks that it knows. */
  private final @Nullable StoredLedger longest;

  /** For each folder with a sound ledger, the members that it knows. */
  private final Map<String, Group> groups = new HashMap<>();

  private final Map<Integer, Dataset> datasets = new TreeMap<>();

  /** The datasets of which the newest ledger keeps less than is known to be committed. */
  private final Set<String> disputed = new TreeSet<>();

  private final Map<String, KnownErasures> erasures = new TreeMap<>();

  /** For each tile that has a folder, the cut of its newest checkpoint, or 0. */
  private final Map<Integer, Long> checkpoints = new HashMap<>();

  /** It gives a dataset whose name is lost none of those that are taken. */
  ForkSalvage(List<SalvagedFolder> folders, Map<String, NodeId> owners, Set<String> taken) {
    this.folders = folders;
    this.owners = owners;
    this.taken = taken;
    var ledgers = new LinkedHashMap<String, StoredLedger>();
    var filed = new ArrayList<Identity>();
    var identities = new ArrayList<Identity>();
    for (SalvagedFolder folder : folders) {
      if (folder.parts().contains(FolderPart.LEDGER)) {
        var stored = new StoredLedger(folder.disk());
        ledgers.put(folder.name(), stored);
        if (stored.cut() > 0 && !stored.isDamaged()) {
          groups.put(folder.name(), stored.group());
        }
      }
      identities.addAll(folder.identities());
      if (folder.filed() instanceof Identity inFile) {
        filed.add(inFile);
      }
    }
    // The start that condemned a ledger had first added other entries in place of the lost ones.
    boolean condemned = folders.stream().map(SalvagedFolder::disk).anyMatch(Inventory::isCondemned);
    newest =
        (condemned && !filed.isEmpty() ? filed : identities)
            .stream()
                .max(Comparator.comparingLong(Identity::cut))
                .orElse(new Identity(0, 0, 1, List.of()));
    StoredLedger best =
        ledgers.values().stream()
            .filter(each -> each.cut() > 0)
            .max(
                Comparator.comparingLong(StoredLedger::cut)
                    .thenComparing(each -> !each.isDamaged()))
            .orElse(null);
    longest = condemned ? null : best;
    // One that is older than what the folders know would name tiles that are long replaced.
    ledger = longest != null && longest.cut() >= newest.cut() ? longest : null;
    newest.datasets().forEach(dataset -> datasets.put(dataset.id(), dataset));
    filed.stream()
        .filter(file -> file.cut() >= newest.cut())
        .forEach(committed -> committed.datasets().forEach(this::keep));
    boolean sure =
        best == null
            || filed.stream().anyMatch(file -> file.cut() >= Math.max(best.cut(), newest.cut()))
            || isWithMajority(best, ledgers);
    if (ledger != null && !sure) {
      ledger.datasetsBeforeLastEntry().forEach(this::keep);
    }
    for (SalvagedFolder folder : folders) {
      for (TileFolders.Found tile : folder.tiles()) {
        include(tile.dataset());
        checkpoints.merge(
            tile.tile(), new StoredTile(folder.disk(), tile.folder()).age().cut(), Math::max);
      }
      readBuffer(
          folder, (_, chunk) -> chunk.parts().forEach(part -> include(part.dataset())), _ -> {});
    }
    // A condemned ledger's erasures were made all the same.
    datasets.values().forEach(one -> erasures.put(one.name(), new KnownErasures(best, sure, one)));
  }

  /**
   * A ledger's last entry may never have been committed, while what surely was may be a moment
   * behind. Where they differ, the one that keeps more counts.
   */
  private void keep(Dataset committed) {
    Dataset logged = datasets.get(committed.id());
    if (logged == null || outlasts(committed, logged)) {
      disputed.add(committed.name());
      datasets.put(committed.id(), committed);
    }
  }

  /** Whether most voters' logs end like this one. */
  private boolean isWithMajority(StoredLedger one, Map<String, StoredLedger> byFolder) {
    List<Dataset> datasets = List.copyOf(one.map().datasets());
    var others = new HashSet<>(one.group().voters());
    byFolder.forEach((folder, each) -> {
      if (each.cut() == one.cut()
          && each.lastWriter() == one.lastWriter()
          && List.copyOf(each.map().datasets()).equals(datasets)) {
        others.remove(owners.get(folder));
      }
    });
    return 2 * others.size() < one.group().voters().size();
  }

  private static boolean outlasts(Dataset one, Dataset other) {
    return other.retentionMillis() != 0
        && (one.retentionMillis() == 0 || one.retentionMillis() > other.retentionMillis());
  }

  /**
   * The datasets of which a folder would save more by itself, since only other folders know of
   * their deletion or of a shorter retention, which may have been lengthened again.
   */
  Set<String> overruledIn(SalvagedFolder folder) {
    var names = new TreeSet<String>();
    for (Identity identity : folder.identities()) {
      for (Dataset own : identity.datasets()) {
        if (!(datasets.get(own.id()) instanceof Dataset saved)
            || outlasts(own, saved)
            || (own.retentionMillis() == 0 && own.horizonMillis() < saved.horizonMillis())
            || saved.drops().stream()
                .anyMatch(drop -> drop.horizonMillis() > own.horizonOfTile(0))) {
          names.add(own.name());
        }
      }
    }
    return names;
  }

  /** A dataset that no identity knows gets a name. One that they know to be deleted stays out. */
  private void include(int id) {
    if (id >= newest.nextDataset()) {
      String name = "unnamed-" + id;
      while (taken.contains(name)) {
        name += "-";
      }
      datasets.put(id, new Dataset(id, name, 0, 0));
    }
  }

  /**
   * The datasets as the best-informed folder last knew them, and any that it did not know, with the
   * highest cut that any folder shows.
   */
  Service.Catalog catalog() {
    return new Service.Catalog(
        highestCut(), datasets.values().stream().map(Dataset::info).toList());
  }

  /** Null if no ledger here has had the dataset. */
  @Nullable List<Erasure> standingErasures(String dataset) {
    return erasures.get(dataset) instanceof KnownErasures known && known.isShown
        ? known.standing()
        : null;
  }

  private long highestCut() {
    return checkpoints.values().stream().reduce(newest.cut(), Math::max);
  }

  /** Hands over the readings, and each thing that had to be left out. */
  void read(long pieceBytes, Consumer<Export.Page> pages, Consumer<Loss> losses) {
    var chunks = new HashSet<ChunkKey>();
    var savers = new TreeMap<Integer, Saver>();
    datasets.forEach((id, dataset) -> savers.put(id, new Saver(dataset, pages)));
    folders.forEach(folder -> {
      Consumer<Loss> named =
          loss -> losses.accept(new Loss(folder.name() + "/" + loss.what(), loss.rows()));
      for (TileFolders.Found tile : folder.tiles()) {
        if (savers.get(tile.dataset()) instanceof Saver saver) {
          saver.addTile(folder, tile.tile(), tile.folder(), named);
          // An unfinished copy vouches for nothing, so what it lacks is no further loss.
          saver.addTile(folder, tile.tile(), tile.incoming(), _ -> {});
        }
      }
      readBuffer(
          folder,
          (place, chunk) -> {
            if (chunks.add(place.key())) {
              chunk.parts().stream()
                  .map(part -> savers.get(part.dataset()))
                  .filter(Objects::nonNull)
                  .distinct()
                  .forEach(saver -> saver.addChunk(folder, place, chunk, named));
            }
          },
          named);
    });
    savers.values().forEach(saver -> saver.finish(chunks, pieceBytes, losses));
    if (ledger != null) {
      new Shortfall(ledger, checkpoints, chunks).report(_ -> true, losses);
    }
    doubt().map(Loss::uncounted).ifPresent(losses);
  }

  /** Why no ledger here is sound, and as new as the rest of the folders. */
  private Optional<String> doubt() {
    if (ledger == null || ledger.cut() < highestCut()) {
      return Optional.of(
          "none of these folders has a current ledger to say which tiles are missing");
    }
    if (ledger.isDamaged()) {
      return Optional.of(
          "the ledger is damaged after cut %d, so it cannot say which later writes are missing"
              .formatted(ledger.cut()));
    }
    if (!disputed.isEmpty()) {
      return Optional.of(
          ("the ledger's last deletion or retention of %s may never have counted, so their readings"
                  + " are saved, and it cannot say which are missing")
              .formatted(disputed));
    }
    return Optional.empty();
  }

  /**
   * What {@link #read} cannot see even by a sound ledger: the writes of a majority of members whose
   * folders are not here.
   */
  Optional<Loss> unseen() {
    if (ledger == null || doubt().isPresent()) {
      return Optional.empty();
    }
    Group group = ledger.group();
    var missing = new HashSet<>(group.voters());
    groups.forEach((folder, known) -> {
      if (known.equals(group)) {
        missing.remove(owners.get(folder));
      }
    });
    int voters = group.voters().size();
    return voters > 1 && missing.size() > voters / 2
        ? Optional.of(
            Loss.uncounted(
                "the ledger here ends at cut %d, and its %d other members may have gone on without it"
                    .formatted(ledger.cut(), missing.size())))
        : Optional.empty();
  }

  private static void readBuffer(
      SalvagedFolder folder, BiConsumer<LogFile.Place, Chunk> chunks, Consumer<Loss> losses) {
    Disk disk = folder.disk();
    for (String path : folder.bufferFiles()) {
      LogScan scan = LogScan.of(disk, path);
      for (LogScan.Gap gap : scan.gaps()) {
        String bytes = (gap.until() - gap.from()) + " bytes from byte " + gap.from();
        losses.accept(
            Loss.uncounted(
                gap.torn()
                    ? path
                        + " ends in half a record, "
                        + bytes
                        + ". If a power loss or a full disk left it so, it was not acknowledged"
                    : path + " has damaged records, in " + bytes));
      }
      for (LogFile.Place place : scan.places()) {
        readChunk(disk, place, chunk -> chunks.accept(place, chunk), losses);
      }
    }
  }

  private static void readChunk(
      Disk disk, LogFile.Place place, Consumer<Chunk> into, Consumer<Loss> losses) {
    if (LogFile.read(disk, place) instanceof Chunk chunk) {
      into.accept(chunk);
    } else {
      losses.accept(
          Loss.uncounted(place.path() + " has a damaged record at byte " + place.offset()));
    }
  }

  /**
   * Saves one dataset's rows. If it has tags, those of the buffer wait until the end. So do files
   * that may have erased readings, which are read only if the others do not hold the whole dataset.
   */
  private final class Saver {
    private final Dataset dataset;
    private final Consumer<Rows> saved;
    private final @Nullable FirstTags firstTags;
    private final KnownErasures known;
    private final List<Runnable> inDoubt = new ArrayList<>();
    private final Set<String> foldersInDoubt = new TreeSet<>();

    /** For each tile, the cut of its newest copy that was read without a loss. */
    private final Map<Integer, Long> sound = new HashMap<>();

    /** Other horizons may be from before a longer retention, and would drop readings that count. */
    private final boolean current = doubt().isEmpty();

    Saver(Dataset dataset, Consumer<Export.Page> pages) {
      this.dataset = dataset;
      known = Objects.requireNonNull(erasures.get(dataset.name()));
      saved = rows -> pages.accept(new Export.Page(dataset.name(), rows));
      Tags tags = dataset.info().tags();
      firstTags = tags.isEmpty() ? null : new FirstTags(tags, longest);
    }

    void addTile(SalvagedFolder folder, int id, String path, Consumer<Loss> losses) {
      var tile = new StoredTile(folder.disk(), path);
      long cut = tile.age().cut();
      if (known.isInDoubt(cut) && tile.hasSegments()) {
        foldersInDoubt.add(folder.name());
        inDoubt.add(() -> saveTile(id, tile, losses));
        return;
      }
      var own = new ArrayList<Loss>();
      saveTile(id, tile, losses.andThen(own::add));
      sound.merge(id, own.isEmpty() ? cut : 0, Math::max);
    }

    /** A stream that the ledger has let go of may be from before a forgotten erasure. */
    void addChunk(SalvagedFolder folder, LogFile.Place place, Chunk chunk, Consumer<Loss> losses) {
      Disk disk = folder.disk();
      if (folder.chainedCut() < known.forgottenCut
          && (longest == null || longest.map().stream(place.key().stream()) == null)) {
        foldersInDoubt.add(folder.name());
        inDoubt.add(
            () -> readChunk(disk, place, again -> saveChunk(disk, place, again, losses), losses));
      } else {
        saveChunk(disk, place, chunk, losses);
      }
    }

    private void saveTile(int id, StoredTile tile, Consumer<Loss> losses) {
      long horizon = current ? dataset.horizonOfTile(id) : 0;
      ErasureFilter erased = known.inFiles(tile.age().cut());
      FirstTags.Source again =
          into -> tile.salvage(rows -> into.accept(erased.others(since(horizon, rows))), _ -> {});
      Consumer<Rows> into = firstTags == null ? saved : saved.andThen(firstTags.addTile(again));
      tile.salvage(rows -> into.accept(erased.others(since(horizon, rows))), losses);
    }

    private void saveChunk(Disk disk, LogFile.Place place, Chunk chunk, Consumer<Loss> losses) {
      ChunkKey key = place.key();
      if (firstTags == null) {
        rowsOf(key, chunk).forEach(saved);
      } else {
        firstTags.addChunk(
            key,
            rowsOf(key, chunk),
            into -> readChunk(disk, place, again -> rowsOf(key, again).forEach(into), losses));
      }
    }

    private Stream<Rows> rowsOf(ChunkKey key, Chunk chunk) {
      long horizon = current ? dataset.horizonOfStream(key.stream()) : 0;
      return chunk.parts().stream()
          .filter(part -> part.dataset() == dataset.id())
          .map(part -> since(horizon, RowsCodec.decode(part.rows())))
          .map(known.inStream(key.stream())::others);
    }

    void finish(Set<ChunkKey> chunks, long pieceBytes, Consumer<Loss> losses) {
      if (!inDoubt.isEmpty() && !isWhole(chunks)) {
        inDoubt.forEach(Runnable::run);
        losses.accept(
            Loss.uncounted(
                ("the files of %s cannot show which readings of %s were erased, and may be the only"
                        + " copy of others. All are saved, so make the earlier erasures again")
                    .formatted(foldersInDoubt, dataset.name())));
      }
      if (firstTags != null) {
        firstTags.read(pieceBytes, saved);
      }
      known
          .disputed()
          .map(one ->
              "the ledger's last entry, which may never have counted, %s the erasure %s of %s. It is not followed, so repeat that if it did"
                  .formatted(one.liftedCut() > 0 ? "lifts" : "begins", one.name(), dataset.name()))
          .forEach(words -> losses.accept(Loss.uncounted(words)));
    }

    private boolean isWhole(Set<ChunkKey> chunks) {
      if (ledger == null || !current || unseen().isPresent()) {
        return false;
      }
      var lacking = new ArrayList<Loss>();
      new Shortfall(ledger, sound, chunks).report(id -> id == dataset.id(), lacking::add);
      return lacking.isEmpty();
    }
  }

  private static Rows since(long horizonMillis, Rows rows) {
    var kept = new RowsBuilder(rows.size());
    for (int row = 0; row < rows.size(); row++) {
      if (rows.timeMillis()[row] >= horizonMillis) {
        kept.add(rows, row);
      }
    }
    return kept.build();
  }
}
