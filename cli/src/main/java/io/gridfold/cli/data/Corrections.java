package io.gridfold.cli.data;

import io.gridfold.api.Erasure;
import io.gridfold.api.Service;
import io.gridfold.client.Gridfold;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.ErasureRule;
import io.gridfold.reading.Periods;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Unrestored;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a run that finishes a restore from undoing the dataset's own lifted erasures, which refuse
 * no write. If the restore did not create the dataset, it may be meant to undo one, so the times
 * that it still has to load are loaded whole. One thread uses it.
 */
final class Corrections {
  private record Lifted(List<Erasure> erasures, Periods spared) {}

  private record Same(String name, ErasureRule rule) {
    static Same of(Erasure erasure) {
      return new Same(erasure.name(), erasure.rule());
    }
  }

  private record Flow(String dataset, String source) {}

  private final Map<String, Lifted> byDataset = new HashMap<>();
  private final Map<Flow, ErasureFilter> filters = new HashMap<>();
  private final Set<String> applied = new TreeSet<>();

  Corrections(Gridfold client, RestoreReach reach, Listing listing) throws IOException {
    Service.Catalog catalog = null;
    for (String dataset : reach.plan().datasets()) {
      Unrestored marks = reach.ownMarks(dataset, listing);
      if (marks.all().isEmpty()) {
        continue;
      }
      var lifted = new ArrayList<>(reach.saved().liftedAmid(marks));
      if (RestoreCommand.persist(() -> client.erasures(dataset)).stream()
          .anyMatch(one -> one.liftedCut() > 0)) {
        catalog = catalog == null ? RestoreCommand.catalogOf(client) : catalog;
        catalog.erasures(dataset).stream().filter(one -> one.liftedCut() > 0).forEach(lifted::add);
      }
      if (!lifted.isEmpty()) {
        Periods spared = RestoreMarks.haveCreated(marks) ? Periods.NONE : marks.all();
        byDataset.put(dataset, new Lifted(lifted, spared));
      }
    }
  }

  /** The catalog without them. This run brings none of their readings back to a whole time. */
  Service.Catalog hiddenIn(Service.Catalog catalog) {
    var others = new HashMap<>(catalog.erasures());
    others.keySet().removeAll(byDataset.keySet());
    return catalog.with(others);
  }

  /**
   * The rows of a series or file that undo none.
   *
   * @param known its own erasures. Of the same one, it has the corrections and not the matches
   */
  Rows others(String dataset, String source, Supplier<Stream<Erasure>> known, Rows rows) {
    if (!(byDataset.get(dataset) instanceof Lifted lifted)) {
      return rows;
    }
    ErasureFilter filter =
        filters.computeIfAbsent(
            new Flow(dataset, source),
            _ -> {
              Set<Same> own = known.get().map(Same::of).collect(Collectors.toSet());
              return Erasure.filterOf(
                  lifted.erasures.stream().filter(one -> !own.contains(Same.of(one))).toList());
            });
    BitSet matching = filter.matching(rows);
    matching.and(RestoreChoice.outside(rows, lifted.spared));
    if (!matching.isEmpty()) {
      applied.add(dataset);
    }
    return ErasureFilter.without(rows, matching);
  }

  void say() {
    applied.forEach(dataset ->
        Progress.say(
            ("%s has erased some of the backup's readings and lifted that, so this run has not"
                    + " loaded them. A --merge into the finished dataset would.")
                .formatted(dataset)));
  }
}
