package io.gridfold.chaos.check;

import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.history.Event.Read;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.history.Query;
import java.util.BitSet;
import java.util.List;

/** Learns from the beacons in exports which batches counted at their cuts. */
final class Census {
  private Census() {}

  /** The claims must come in the order of their cuts. */
  static void take(Era era, List<Claim> claims, Verdict verdict) {
    Arrival[] arrivals = era.arrivals.values().toArray(Arrival[]::new);
    for (Claim claim : claims) {
      Query query = claim.read().query();
      if (!claim.sole()
          || !claim.listsRows()
          || query.narrowing() != null
          || !query.box().meets(Fleet.BEACONS)) {
        continue;
      }
      BitSet listed = listed(claim.read());
      Probe probe = claim.probes().getFirst();
      for (Arrival arrival : arrivals) {
        long timeMs = arrival.batch.timeMs();
        if (timeMs >= probe.fromMs() && timeMs < probe.toMs()) {
          observe(arrival, listed.get(arrival.batch.id()), claim, verdict);
        }
      }
      if (era.firstCut > 0) {
        verdict.check(
            Promise.DELETION_HAPPENS_AT_A_CUT,
            listed.stream().allMatch(era.arrivals::containsKey),
            () -> "deleted at cut " + era.firstCut + ", yet listed by " + claim.read());
      }
    }
  }

  static BitSet listed(Read export) {
    BitSet listed = new BitSet();
    List<Integer> runs = export.beacons();
    for (int i = 0; i < runs.size(); i += 2) {
      listed.set(runs.get(i), runs.get(i + 1));
    }
    return listed;
  }

  private static void observe(Arrival arrival, boolean present, Claim claim, Verdict verdict) {
    long cut = claim.cut();
    boolean possible = present ? cut > arrival.absentThrough : cut < arrival.presentFrom;
    Promise promise;
    if (arrival.unsentThrough == Arrival.NEVER) {
      promise = Promise.REFUSED_WRITES_STORE_NOTHING;
    } else if (cut <= arrival.unsentThrough) {
      promise = Promise.ANSWERS_ARE_EXACT;
    } else if (cut < arrival.acknowledgedAt) {
      promise = Promise.ONCE_SEEN_ALWAYS_SEEN;
    } else if (claim.read().query().kind() == Query.Kind.READ_BACK) {
      promise = Promise.SAVED_DATA_IS_NEVER_LOST;
    } else {
      promise = Promise.ACKNOWLEDGED_WRITES_ARE_SEEN;
    }
    verdict.check(
        promise,
        possible,
        () -> arrival + (present ? " is in " : " is missing from ") + claim.read().call());
    if (possible) {
      arrival.seen(present, cut);
    }
  }
}
