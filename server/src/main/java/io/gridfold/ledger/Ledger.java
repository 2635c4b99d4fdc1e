package io.gridfold.ledger;

/** A node's ways to the ledger, which every role needs. All are owned by the main loop. */
public record Ledger(LedgerView view, Feed feed, Freshness freshness) {
  public ClusterMap map() {
    return view.map();
  }

  public CutLog cuts() {
    return view.cuts();
  }
}
