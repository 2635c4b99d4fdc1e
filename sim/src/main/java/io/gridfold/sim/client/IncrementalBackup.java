package io.gridfold.sim.client;

import io.gridfold.api.Export;
import io.gridfold.reading.Box;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.Hours;
import io.gridfold.reading.Scan;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.check.ExportSeen;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Member;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Backs up a dataset that only grows, round after round, each part through another node. What the
 * finished rounds hold together must equal a scan at the last one's cut. The world owns it.
 */
public final class IncrementalBackup {
  private static final int PARTS = 2;

  private final Cluster cluster;
  private final Client client;
  private final Dataset dataset;
  private final Set<Reading> saved = new HashSet<>();
  private final Set<Reading> ofRound = new HashSet<>();
  private long savedCut = Cuts.EVER;
  private int turn;
  private boolean running;

  public IncrementalBackup(Cluster cluster, Client client, Dataset dataset) {
    this.cluster = cluster;
    this.client = client;
    this.dataset = dataset;
  }

  /** Begins a round, unless one is under way. */
  public void run() {
    if (!running) {
      running = true;
      ofRound.clear();
      fetch(1, OptionalLong.empty());
    }
  }

  public long savedCut() {
    return savedCut;
  }

  private void fetch(int part, OptionalLong cut) {
    Member node = cluster.members().get(turn++ % cluster.members().size());
    Scan scan = Scan.ALL.since(savedCut).during(new Hours(part, PARTS));
    Request request = client.request("backup", "part " + part, node, _ -> running = false);
    request.send(
        service -> service.exportAll(scan, cut),
        export -> cut.isPresent() ? request.floorCut : export.catalog().cut(),
        export -> request.readPages(export, this::add, () -> onPart(part, export.catalog().cut())),
        () -> {});
  }

  private void add(Export.Page page) {
    for (int row = 0; page.dataset().equals(dataset.name()) && row < page.rows().size(); row++) {
      ofRound.add(ExportSeen.readingOf(page.rows(), row));
    }
  }

  private void onPart(int part, long cut) {
    if (part < PARTS) {
      running = true;
      fetch(part + 1, OptionalLong.of(cut));
      return;
    }
    saved.addAll(ofRound);
    var seen = new ExportSeen("the backup since cut " + savedCut, cut, List.of(Box.ALL));
    saved.forEach(seen::add);
    dataset.observe(seen);
    savedCut = cut;
  }
}
