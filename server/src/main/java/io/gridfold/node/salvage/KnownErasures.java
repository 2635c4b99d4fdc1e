package io.gridfold.node.salvage;

import io.gridfold.api.Erasure;
import io.gridfold.ledger.cut.StoredLedger;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.ledger.map.Erasures;
import io.gridfold.ledger.map.Erasures.Demand;
import io.gridfold.reading.ErasureFilter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a stored ledger shows of one dataset's erasures, and so what its files must leave out. */
final class KnownErasures {
  /** Whether the ledger has ever had the dataset. */
  final boolean isShown;

  final long forgottenCut;

  private final long ledgerCut;
  private final Erasures logged;
  private final Erasures committed;
  private final Map<List<Demand>, ErasureFilter> filters = new HashMap<>();

  /** Unless the ledger's end is {@code sure}, its last entry counts for nothing. */
  KnownErasures(@Nullable StoredLedger ledger, boolean sure, Dataset dataset) {
    int id = dataset.id();
    ledgerCut = ledger == null ? 0 : ledger.cut();
    isShown =
        ledger != null
            && Stream.concat(
                    ledger.map().datasets().stream(), ledger.datasetsBeforeLastEntry().stream())
                .anyMatch(own -> own.id() == id && own.name().equals(dataset.name()));
    if (ledger == null || !isShown) {
      logged = Erasures.NONE;
      committed = Erasures.NONE;
      forgottenCut = 0;
    } else {
      logged = ledger.map().erasures(id);
      boolean deleted = ledger.map().dataset(id) == null;
      committed = sure && !deleted ? logged : ledger.erasuresBeforeLastEntry(id);
      forgottenCut = ledger.map().forgottenCut(id);
    }
  }

  /** None is saved as undropped, or no restore could load the matches of later files. */
  List<Erasure> standing() {
    return committed.describe().stream()
        .filter(one -> one.liftedCut() == 0)
        .map(one ->
            one.dropCut() > 0
                ? one
                : new Erasure(one.name(), one.rule(), one.cut(), ledgerCut, 0, 0))
        .toList();
  }

  /** The erasure that the last entry makes or lifts, if that may never have counted. */
  Stream<Demand> disputed() {
    return logged.demands().stream().filter(one -> !one.equals(committed.demand(one.name())));
  }

  /**
   * Whether files may have erased readings that no filter can find: their rule is forgotten, or
   * nothing tells them from their corrections.
   *
   * @param filesCut 0 if it is not known
   */
  boolean isInDoubt(long filesCut) {
    return filesCut < forgottenCut
        || (filesCut == 0 && committed.demands().stream().anyMatch(one -> one.liftedCut() > 0));
  }

  /** Files from after a drop or the ledger's end may have corrections, as may those with no cut. */
  ErasureFilter inFiles(long filesCut) {
    return filter(demand -> {
      boolean early = filesCut <= ledgerCut && !committed.describe(demand).isDroppedAt(filesCut);
      return filesCut == 0 ? demand.liftedCut() == 0 : early;
    });
  }

  ErasureFilter inStream(int stream) {
    return filter(demand -> stream < demand.nextStream());
  }

  private ErasureFilter filter(Predicate<Demand> applies) {
    List<Demand> chosen = committed.demands().stream().filter(applies).toList();
    return filters.computeIfAbsent(chosen, _ -> committed.filter(applies));
  }
}
