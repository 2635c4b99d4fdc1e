package io.gridfold.chaos.check;

import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.history.Tally;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Compares an era's answers with the oracle in the order of their cuts. The few batches that are in
 * doubt at a cut are scanned row by row, and what an answer reveals of them binds all later ones.
 * Owned by the checking thread.
 */
final class EraJudge {
  /** What became of a claim. */
  sealed interface Ruling {}

  record Explained() implements Ruling {}

  record Undecided() implements Ruling {}

  record Refuted(Promise promise, String evidence) implements Ruling {}

  /** A batch that is in doubt between two cuts, and that the oracle has settled from the second. */
  private record Open(Arrival arrival, long afterCut, long settledFrom) {}

  private record Scanned(Open open, Row[] rows) {}

  private final Fleet fleet;
  private final List<Open> opens;

  private EraJudge(Fleet fleet, Era era) {
    this.fleet = fleet;
    opens =
        era.arrivals.values().stream()
            .map(arrival -> new Open(arrival, arrival.absentThrough, arrival.presentFrom))
            .sorted(Comparator.comparingLong(Open::afterCut))
            .toList();
  }

  static IdentityHashMap<Claim, Ruling> judge(
      Fleet fleet, Era era, List<Claim> unsorted, Verdict verdict) {
    List<Claim> claims = unsorted.stream().sorted(Comparator.comparingLong(Claim::cut)).toList();
    Census.take(era, claims, verdict);
    Oracle.settle(fleet, era.arrivals.values(), claims);
    var judge = new EraJudge(fleet, era);
    IdentityHashMap<Claim, Ruling> rulings = new IdentityHashMap<>();
    judge.sweep(claims, rulings::put);
    // Later answers have narrowed what made these too costly to search.
    judge.sweep(
        claims.stream().filter(claim -> rulings.get(claim) instanceof Undecided).toList(),
        rulings::put);
    return rulings;
  }

  private void sweep(List<Claim> claims, BiConsumer<Claim, Ruling> rulings) {
    Deque<Open> waiting = new ArrayDeque<>(opens);
    List<Scanned> open = new ArrayList<>();
    for (Claim claim : claims) {
      open.removeIf(scanned -> scanned.open.settledFrom <= claim.cut());
      while (!waiting.isEmpty() && waiting.getFirst().afterCut < claim.cut()) {
        Open next = waiting.removeFirst();
        if (next.settledFrom > claim.cut()) {
          open.add(new Scanned(next, fleet.rows(next.arrival.batch).toArray(Row[]::new)));
        }
      }
      rulings.accept(claim, rule(claim, open));
    }
  }

  private static Ruling rule(Claim claim, List<Scanned> open) {
    long cut = claim.cut();
    Tally[] certain = settled(claim);
    List<Arrival> inDoubt = new ArrayList<>();
    List<Tally[]> doubtful = new ArrayList<>();
    for (Scanned scanned : open) {
      Arrival arrival = scanned.open.arrival;
      Tally[] share = arrival.absentThrough < cut ? scan(scanned.rows, claim) : new Tally[0];
      if (arrival.presentFrom <= cut) {
        for (int p = 0; p < share.length; p++) {
          certain[p].add(share[p]);
        }
      } else if (Arrays.stream(share).anyMatch(tally -> tally.count() > 0)) {
        inDoubt.add(arrival);
        doubtful.add(share);
      }
    }
    var explanation = new Explanation(claim.probes(), claim.listsRows(), certain, doubtful);
    if (!explanation.complete()) {
      return explanation.found() ? new Explained() : new Undecided();
    }
    if (!explanation.found()) {
      return refute(claim, open, certain, doubtful.size());
    }
    for (int d = 0; claim.sole() && d < inDoubt.size(); d++) {
      if (explanation.surelyPresent(d) || explanation.surelyAbsent(d)) {
        inDoubt.get(d).seen(explanation.surelyPresent(d), cut);
      }
    }
    return new Explained();
  }

  private static Refuted refute(Claim claim, List<Scanned> open, Tally[] certain, int inDoubt) {
    List<Probe> probes = claim.probes();
    int p = 0;
    while (p < probes.size() - 1
        && certain[p].summary(claim.listsRows()).equals(probes.get(p).got())) {
      p++;
    }
    List<Tally[]> shares =
        open.stream()
            .map(scanned -> scan(scanned.rows, claim))
            .filter(share -> Arrays.stream(share).anyMatch(tally -> tally.count() > 0))
            .toList();
    Promise promise;
    if (new Explanation(probes, claim.listsRows(), settled(claim), shares).found()) {
      promise = Promise.ONCE_SEEN_ALWAYS_SEEN;
    } else if (probes.stream().anyMatch(probe -> probe.got().count() < probe.settled().count())) {
      promise = Promise.ACKNOWLEDGED_WRITES_ARE_SEEN;
    } else {
      promise = Promise.ANSWERS_ARE_EXACT;
    }
    return new Refuted(
        promise,
        "%s %s: part %d is %s, but %s was certain, with %d batches in doubt and horizon %d"
            .formatted(
                claim.read().call(),
                claim.read().query(),
                p,
                probes.get(p).got(),
                certain[p].summary(claim.listsRows()),
                inDoubt,
                claim.horizonMs()));
  }

  private static Tally[] settled(Claim claim) {
    Tally[] tallies = blank(claim);
    for (int p = 0; p < tallies.length; p++) {
      tallies[p].add(claim.probes().get(p).settled());
    }
    return tallies;
  }

  static Tally[] scan(Row[] rows, Claim claim) {
    Tally[] tallies = blank(claim);
    var box = claim.read().query().box();
    for (Row row : rows) {
      if (box.contains(row.lonE7(), row.latE7())) {
        for (int p = 0; p < tallies.length; p++) {
          if (claim
              .probes()
              .get(p)
              .contains(
                  row.sensor(),
                  row.lonE7(),
                  row.latE7(),
                  row.timeMs(),
                  row.valueE6(),
                  row.tags())) {
            tallies[p].add(row);
          }
        }
      }
    }
    return tallies;
  }

  static Tally[] blank(Claim claim) {
    return Stream.generate(Tally::new).limit(claim.probes().size()).toArray(Tally[]::new);
  }
}
