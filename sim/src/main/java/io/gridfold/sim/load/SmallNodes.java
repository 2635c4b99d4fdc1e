package io.gridfold.sim.load;

/** The scenarios in which many small nodes share a few cores. */
final class SmallNodes {
  private SmallNodes() {}

  /** In the control the nodes start with their code compiled. */
  static void coldStart(Site site, Goals goals, boolean triggered) {
    site.startAsRealProcesses(triggered);
    site.preload(site.size.rowsPerSecond(), 1);
    site.dashboards.setRate(site.size.queriesPerSecond());
    goals.serves(site.run("load", 20), 0.99, 1_000, Goals.QUICK_MILLIS);
  }

  /**
   * Tiles fill up while a heavy feed doubles. Only the code that the first load keeps busy is
   * compiled. In the control no tile gets full.
   */
  static void newTiles(Site site, Goals goals, boolean triggered) {
    site.startAsRealProcesses(true);
    if (triggered) {
      site.resize(site.size.settings().with("tileMaxRows", 700_000L / site.size.rowWeight()));
    }
    site.hardware.setInstantCompiling(true);
    site.preload(3 * site.size.rowsPerSecond(), 20);
    site.dashboards.setRate(4 * site.size.queriesPerSecond());
    site.run("warm-up", 10);
    site.hardware.setInstantCompiling(false);
    site.feed(3 * site.size.rowsPerSecond(), 0);
    goals.serves(site.run("twice", 30), 0.99, 1_000, Goals.QUICK_MILLIS);
    site.report.put("tiles", site.rig.health().latest().orElseThrow().tiles().size());
  }
}
