package io.gridfold.chaos.check;

import io.gridfold.chaos.check.EraJudge.Explained;
import io.gridfold.chaos.check.EraJudge.Refuted;
import io.gridfold.chaos.check.EraJudge.Ruling;
import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event.Listing;
import io.gridfold.chaos.history.Event.Read;
import io.gridfold.chaos.history.Narrowing;
import io.gridfold.chaos.history.Promise;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.LongStream;

/** Checks every answer about one dataset: that it exists when it should, and what it holds. */
record DatasetCheck(
    String dataset, Fleet fleet, List<Era> eras, Horizons horizons, Verdict verdict) {
  static final String EXPLAINED = "answers that equal the oracle's";
  static final String FILTERED = "answers that equal the oracle's, with a filter on tags";
  static final String UNDECIDED = "answers left undecided";

  void checkExistence(List<Read> reads, List<Listing> listings, CutOrder order) {
    for (Read read : reads) {
      Call call = read.call();
      if (call.status() == 404) {
        checkMissing(call, order.before(call));
      } else if (call.ok()) {
        checkPresent(call);
      }
    }
    for (Listing listing : listings) {
      if (listing.datasets().containsKey(dataset)) {
        checkPresent(listing.call());
      } else {
        checkMissing(listing.call(), listing.call().cut());
      }
    }
  }

  private void checkMissing(Call call, long fixedCut) {
    verdict.check(
        Promise.NOT_FOUND_IS_FRESH,
        eras.stream().anyMatch(era -> era.mayBeMissing(call, fixedCut)),
        () -> dataset + " existed at cut " + fixedCut + ", but not for " + call);
  }

  private void checkPresent(Call call) {
    verdict.check(
        eras.size() > 1 ? Promise.DELETION_HAPPENS_AT_A_CUT : Promise.REFUSED_WRITES_STORE_NOTHING,
        eras.stream().anyMatch(era -> era.spans(call.cut()) && era.emptyThrough < call.cut()),
        () -> "no write can have created " + dataset + " for " + call);
  }

  void checkContents(List<Read> reads) {
    List<Read> answers = reads.stream().filter(read -> read.call().ok()).toList();
    IdentityHashMap<Read, List<Ruling>> rulings = new IdentityHashMap<>();
    for (Era era : eras) {
      List<Claim> claims =
          answers.stream()
              .filter(read -> era.spans(read.call().cut()))
              .flatMap(read -> claims(read, era).stream())
              .toList();
      EraJudge.judge(fleet, era, claims, verdict)
          .forEach((claim, ruling) ->
              rulings.computeIfAbsent(claim.read(), _ -> new ArrayList<>(1)).add(ruling));
      era.arrivals.values().forEach(this::count);
    }
    answers.forEach(read -> conclude(read, rulings.getOrDefault(read, List.of())));
  }

  private List<Claim> claims(Read read, Era era) {
    long cut = read.call().cut();
    long[] horizonsMs = horizonsFor(read);
    boolean sole =
        horizonsMs.length == 1
            && !era.doubtful
            && eras.stream().filter(other -> other.spans(cut)).count() == 1;
    return LongStream.of(horizonsMs).mapToObj(ms -> new Claim(read, ms, sole)).toList();
  }

  /**
   * The horizon at the answer's cut, or its two bounds if it moved between the nearest listings.
   */
  private long[] horizonsFor(Read read) {
    long cut = read.call().cut();
    long fromMs = Probe.of(read, 0).stream().mapToLong(Probe::fromMs).min().orElse(0);
    long lowMs = horizons.at(cut).lowMs();
    long highMs = horizons.at(cut).highMs();
    return highMs <= Math.max(lowMs, fromMs) ? new long[] {lowMs} : new long[] {lowMs, highMs};
  }

  private void conclude(Read read, List<Ruling> rulings) {
    Promise special =
        switch (read.query().kind()) {
          case READ_BACK -> Promise.SAVED_DATA_IS_NEVER_LOST;
          case BACKUP -> Promise.BACKUPS_HOLD_ONE_CUT;
          default -> Promise.ANSWERS_ARE_EXACT;
        };
    if (rulings.stream().anyMatch(Explained.class::isInstance)) {
      verdict.count(EXPLAINED, 1);
      if (read.query().narrowing() instanceof Narrowing narrowing && narrowing.where() != null) {
        verdict.count(FILTERED, 1);
      }
      verdict.kept(special);
    } else if (horizonsFor(read).length == 1
        && !rulings.isEmpty()
        && rulings.stream().allMatch(Refuted.class::isInstance)) {
      Refuted refuted = (Refuted) rulings.getFirst();
      verdict.check(
          special == Promise.ANSWERS_ARE_EXACT ? refuted.promise() : special,
          false,
          refuted::evidence);
    } else {
      verdict.count(UNDECIDED, 1);
    }
  }

  private void count(Arrival arrival) {
    if (eras.size() > 1) {
      return;
    }
    if (arrival.acknowledgedAt != Arrival.NEVER) {
      verdict.count("readings acknowledged", arrival.batch.rows());
      if (arrival.presentFrom < arrival.acknowledgedAt) {
        verdict.count(
            "batches seen before their cut, retried by the "
                + (arrival.attempts > 1 ? "client" : "node, as it said"),
            1);
      }
    } else if (arrival.unsentThrough == Arrival.NEVER) {
      verdict.count("batches refused for good", 1);
    } else {
      verdict.count(
          "batches never acknowledged, "
              + (arrival.presentFrom == Arrival.NEVER ? "absent" : "seen"),
          1);
    }
  }
}
