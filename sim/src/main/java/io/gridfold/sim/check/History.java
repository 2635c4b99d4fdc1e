package io.gridfold.sim.check;

import io.gridfold.api.Service.Catalog;
import io.gridfold.api.Service.DatasetInfo;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What all clients have sent and been told. The world owns it. */
public final class History {
  /**
   * How a check went.
   *
   * @param exact the answers that equal a scan; the rest had too many writes in doubt to search
   */
  public record Checked(int answers, int exact) {}

  private final Map<String, Dataset> datasets = new TreeMap<>();
  private long highestCut;

  public Dataset dataset(String name) {
    return datasets.computeIfAbsent(name, _ -> new Dataset(datasets.size(), name));
  }

  public Collection<Dataset> datasets() {
    return datasets.values();
  }

  /** The highest cut in any reply so far, and so the floor for a request that starts now. */
  public long highestCut() {
    return highestCut;
  }

  /** Records the cut in a reply. */
  public void seeCut(String source, long floorCut, long cut) {
    if (cut < floorCut) {
      throw Invariant.CUTS_NEVER_GO_BACK.broken(
          source + " got cut " + cut + " though it began after a reply with cut " + floorCut);
    }
    highestCut = Math.max(highestCut, cut);
  }

  /** Records a dataset's entry in a catalog, or the lack of one. */
  public void seeCatalog(String source, Catalog catalog, Dataset dataset) {
    Optional<DatasetInfo> info =
        catalog.datasets().stream().filter(each -> each.name().equals(dataset.name())).findAny();
    if (info.isEmpty()) {
      seeMissing(source, dataset, catalog.cut(), catalog.cut());
    } else if (info.get().horizonMillis() != dataset.horizons().at(catalog.cut())) {
      throw Invariant.EQUAL_CUTS_EQUAL_ANSWERS.broken(
          source + " shows " + info.get() + " at cut " + catalog.cut() + "; " + dataset.horizons());
    }
  }

  /** Records that a dataset did not exist at some cut in this range. */
  public void seeMissing(String source, Dataset dataset, long floorCut, long ceilingCut) {
    for (Batch batch : dataset.batches) {
      for (Attempt write : batch.attempts) {
        if (write.cut <= floorCut && !dataset.mayBeDeletedIn(write.cut, ceilingCut)) {
          throw Invariant.P2_READS_SEE_WRITES.broken(source + " found no dataset, after " + batch);
        }
      }
    }
  }

  /** Checks every answer against brute force, and throws at the first wrong one. */
  public Checked check() {
    int answers = 0;
    int exact = 0;
    for (Dataset dataset : datasets.values()) {
      dataset.checkDeletions();
      answers += dataset.observations.size();
      exact += new Oracle(dataset).check();
    }
    return new Checked(answers, exact);
  }
}
