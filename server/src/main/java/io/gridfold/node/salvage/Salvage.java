package io.gridfold.node.salvage;

import io.gridfold.api.Erasure;
import io.gridfold.api.Export;
import io.gridfold.api.Service;
import io.gridfold.api.Service.DatasetInfo;
import io.gridfold.env.Disk;
import io.gridfold.env.Loss;
import io.gridfold.env.NodeId;
import io.gridfold.node.folder.Identity;
import io.gridfold.node.folder.SetAside;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import java.util.ArrayList;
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
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reads every sound reading that some stopped nodes' folders still hold, in tiles or in the buffer,
 * without needing the ledger and without changing them. A dataset is a set, so it does not matter
 * that most come more than once. It may include writes that were never acknowledged. Folders, or
 * parts of one, of different forks of the ledger are read apart, and their datasets are joined by
 * name. Every method blocks on the disks.
 */
public final class Salvage {
  private final List<String> setAside = new ArrayList<>();
  private final List<List<String>> folderNames = new ArrayList<>();
  private final List<ForkSalvage> forks = new ArrayList<>();
  private final List<Loss> leftOut = new ArrayList<>();
  private final Map<String, List<Erasure>> erasures = new HashMap<>();

  /**
   * Takes the folders by the names that its messages give them.
   *
   * @param owners the node of each folder, where that is known
   */
  public Salvage(Map<String, Disk> folders, Map<String, NodeId> owners) {
    List<SalvagedFolder> found =
        SalvagedFolder.withForeignFilesApart(
            folders.entrySet().stream()
                .flatMap(each ->
                    SalvagedFolder.read(each.getKey(), each.getValue(), leftOut::add).stream())
                .toList());
    List<Identity> identities = found.stream().flatMap(each -> each.identities().stream()).toList();
    if (identities.stream().map(Identity::clusterId).distinct().count() > 1) {
      throw new IllegalArgumentException("these folders belong to different clusters");
    }
    folders.forEach(
        (name, disk) -> SetAside.list(disk).forEach(batch -> setAside.add(name + "/" + batch)));
    setAside.removeAll(folders.keySet());
    var taken = new HashSet<String>();
    identities.forEach(each -> each.datasets().forEach(dataset -> taken.add(dataset.name())));
    for (List<SalvagedFolder> group : SalvagedFolder.byFork(found)) {
      var inOrder = found.stream().filter(group::contains).toList();
      var fork = new ForkSalvage(inOrder, owners, Set.copyOf(taken));
      fork.catalog().datasets().forEach(dataset -> taken.add(dataset.name()));
      forks.add(fork);
      folderNames.add(inOrder.stream().flatMap(SalvagedFolder::paths).toList());
      if (group.size() > 1) {
        group.stream()
            .filter(each -> each.chainedCut() == 0)
            .forEach(each -> noteOverruled(each.name(), fork.overruledIn(each)));
      }
    }
    new TreeSet<>(taken).forEach(this::joinErasures);
  }

  /** An erasure that only some forks have would take readings that another has kept. */
  private void joinErasures(String dataset) {
    List<List<Erasure>> byFork =
        forks.stream()
            .map(fork -> fork.standingErasures(dataset))
            .filter(Objects::nonNull)
            .toList();
    var alike = new LinkedHashMap<List<Object>, List<Erasure>>();
    byFork.stream()
        .flatMap(List::stream)
        .forEach(one ->
            alike
                .computeIfAbsent(List.of(one.name(), one.rule()), _ -> new ArrayList<>())
                .add(one));
    var partial = new TreeSet<String>();
    for (List<Erasure> same : alike.values()) {
      if (same.size() == byFork.size()) {
        erasures.computeIfAbsent(dataset, _ -> new ArrayList<>()).add(same.getFirst());
      } else {
        partial.add(same.getFirst().name());
      }
    }
    if (!partial.isEmpty()) {
      leftOut.add(
          Loss.uncounted(
              "only some forks have the erasures %s of %s, so they are not saved. Make them again if they are due"
                  .formatted(partial, dataset)));
    }
  }

  /** A folder with no chain may be of another fork, to which this one's deletions mean nothing. */
  private void noteOverruled(String folder, Set<String> datasets) {
    if (!datasets.isEmpty()) {
      leftOut.add(
          Loss.uncounted(
              ("%s holds %s, which another folder has deleted or keeps for less time, and it is too"
                      + " old to show that they share one history. If they do not, recover it by"
                      + " itself, and add that file with 'restore --merge'")
                  .formatted(folder, datasets)));
    }
  }

  /**
   * The datasets as the best-informed folder last knew them, and any that it did not know, with the
   * highest cut that any folder shows. Of two forks' retentions, the longer counts, and the
   * unfinished restores of both stay marked.
   */
  public Service.Catalog catalog() {
    var datasets = new LinkedHashMap<String, DatasetInfo>();
    long cut = 0;
    for (ForkSalvage fork : forks) {
      Service.Catalog part = fork.catalog();
      cut = Math.max(cut, part.cut());
      part.datasets().forEach(dataset -> datasets.merge(dataset.name(), dataset, Salvage::joined));
    }
    return new Service.Catalog(cut, List.copyOf(datasets.values())).with(erasures);
  }

  /** Fallen horizons and losses are numbered within one fork, and so are left out. */
  private static DatasetInfo joined(DatasetInfo one, DatasetInfo other) {
    boolean forever = one.retentionMillis() == 0 || other.retentionMillis() == 0;
    return new DatasetInfo(
        one.name(),
        forever ? 0 : Math.max(one.retentionMillis(), other.retentionMillis()),
        Math.min(one.horizonMillis(), other.horizonMillis()),
        joined(one.tags(), other.tags()),
        Map.of(),
        one.unrestored().plus(other.unrestored()),
        0,
        one.quantity().equals(other.quantity()) ? one.quantity() : "");
  }

  /** Forks may have declared tags that do not go together, and then the first one's stay. */
  private static Tags joined(Tags first, Tags other) {
    try {
      return first.joinedWith(other);
    } catch (IllegalArgumentException _) {
      return first;
    }
  }

  private static Map<String, Tags> tagsOf(Service.Catalog catalog) {
    return catalog.datasets().stream()
        .collect(Collectors.toMap(DatasetInfo::name, DatasetInfo::tags));
  }

  /** Gives a fork's rows the codes of the joined tags. */
  private void readFork(
      ForkSalvage fork, long pieceBytes, Consumer<Export.Page> pages, Consumer<Loss> losses) {
    Map<String, Tags> all = tagsOf(catalog());
    Map<String, Tags> own = tagsOf(fork.catalog());
    own.entrySet()
        .removeIf(one -> !all.getOrDefault(one.getKey(), Tags.NONE).includes(one.getValue()));
    var unnamed = new TreeSet<String>();
    fork.read(
        pieceBytes,
        page -> {
          Rows rows = page.rows();
          Tags known = own.getOrDefault(page.dataset(), Tags.NONE);
          if (IntStream.range(0, rows.size())
              .map(rows::tag)
              .anyMatch(code -> code != 0 && !known.has(code))) {
            unnamed.add(page.dataset());
          }
          pages.accept(
              new Export.Page(
                  page.dataset(),
                  all.getOrDefault(page.dataset(), Tags.NONE).recoded(rows, known)));
        },
        losses);
    unnamed.forEach(name ->
        losses.accept(
            Loss.uncounted(
                "some readings of "
                    + name
                    + " have tags whose declaration is lost, and are saved without those")));
  }

  /** Hands over the readings, and each thing that had to be left out. */
  public void read(Consumer<Export.Page> pages, Consumer<Loss> losses) {
    read(Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 6), pages, losses);
  }

  /** The same, with about so many bytes of tagged rows in memory at a time. */
  public void read(long pieceBytes, Consumer<Export.Page> pages, Consumer<Loss> losses) {
    var filters = new HashMap<String, ErasureFilter>();
    erasures.forEach((dataset, own) -> filters.put(dataset, Erasure.filterOf(own)));
    var refused = new TreeMap<String, Long>();
    Consumer<Export.Page> count =
        page -> {
          ErasureFilter filter = filters.getOrDefault(page.dataset(), ErasureFilter.NONE);
          refused.merge(
              page.dataset(), (long) filter.matching(page.rows()).cardinality(), Long::sum);
        };
    forks.forEach(fork -> readFork(fork, pieceBytes, pages.andThen(count), losses));
    refused.values().removeIf(rows -> rows == 0);
    refused.forEach((dataset, rows) ->
        losses.accept(
            new Loss(
                "a dataset that a restore creates refuses what the erasures %s of %s match, though files that the ledger here does not know have these. If one was lifted since, restore this file, lift it again, and add the file with 'restore --merge'"
                    .formatted(
                        erasures.getOrDefault(dataset, List.of()).stream()
                            .map(Erasure::name)
                            .toList(),
                        dataset),
                rows)));
    leftOut.forEach(losses);
    setAside.forEach(batch ->
        losses.accept(
            Loss.uncounted(
                batch
                    + " holds files that were set aside. To save them too, give it as a folder")));
    if (forks.size() > 1) {
      losses.accept(
          Loss.uncounted(
              "the folders %s have different forks. The readings of each are saved, even those that another has dropped"
                  .formatted(folderNames)));
    }
  }

  /**
   * What {@link #read} cannot see even by a sound ledger: the writes of a majority of members whose
   * folders are not here.
   */
  public Optional<Loss> unseen() {
    return forks.stream().flatMap(fork -> fork.unseen().stream()).findFirst();
  }
}
