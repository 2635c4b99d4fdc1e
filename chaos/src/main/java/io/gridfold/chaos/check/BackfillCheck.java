package io.gridfold.chaos.check;

import io.gridfold.chaos.check.Horizons.Bounds;
import io.gridfold.chaos.fleet.Batch;
import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.history.Event.Read;
import io.gridfold.chaos.history.Event.Write;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.history.Query;
import io.gridfold.chaos.history.Tally;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks the answers about a dataset whose horizon may fall, by a plain scan. A batch counts from
 * the highest horizon since the last cut that stored it, so it may come, go and come again. Owned
 * by the checking thread.
 */
final class BackfillCheck {
  private static final long NEVER = Long.MAX_VALUE;

  private record Sent(Batch batch, Row[] rows, List<Write> attempts) {}

  private final Horizons horizons;
  private final CutOrder order;
  private final Map<Batch, Sent> batches = new LinkedHashMap<>();
  private final List<Read> answers;
  private final NavigableMap<Long, BitSet> censuses = new TreeMap<>();

  BackfillCheck(
      Fleet fleet, Horizons horizons, CutOrder order, List<Write> writes, List<Read> reads) {
    this.horizons = horizons;
    this.order = order;
    for (Write write : writes) {
      if (!write.call().refused()) {
        batches
            .computeIfAbsent(
                write.batch(),
                batch -> new Sent(batch, fleet.rows(batch).toArray(Row[]::new), new ArrayList<>()))
            .attempts
            .add(write);
      }
    }
    answers = reads.stream().filter(read -> read.call().ok()).toList();
    for (Read read : answers) {
      Query query = read.query();
      if (query.kind().listsRows()
          && query.box().meets(Fleet.BEACONS)
          && query.fromMs() == 0
          && query.toMs() == Query.OPEN) {
        censuses.put(read.call().cut(), Census.listed(read));
      }
    }
  }

  void check(Verdict verdict) {
    answers.forEach(read -> new Scan(read).rule(verdict));
  }

  private static Bounds since(NavigableMap<Long, Bounds> highest, long cut) {
    return highest.floorEntry(cut).getValue();
  }

  /** One answer, and the rows that must and that may be in it. */
  private final class Scan {
    private final Claim claim;
    private final long cut;
    private final NavigableMap<Long, Bounds> highest;
    private final Tally[] certain;
    private final List<Tally[]> doubtful = new ArrayList<>();

    /** What the next census lists, and the time from which it lists all that is here. */
    private BitSet listedNext = new BitSet();

    private long listedFromMs = NEVER;
    private boolean parted;

    Scan(Read read) {
      claim = new Claim(read, 0, true);
      cut = read.call().cut();
      highest = horizons.highestUpTo(cut);
      certain = EraJudge.blank(claim);
      if (censuses.ceilingEntry(cut) instanceof Map.Entry<Long, BitSet> next) {
        listedNext = next.getValue();
        listedFromMs = since(horizons.highestUpTo(next.getKey()), cut).highMs();
      }
      batches.values().forEach(this::add);
    }

    private void add(Sent sent) {
      var from = new Bounds(NEVER, NEVER);
      boolean inDoubt = false;
      for (Write write : sent.attempts) {
        if (write.call().ok() && write.call().cut() <= cut) {
          from = from.min(since(highest, write.call().cut()));
        } else {
          inDoubt |= order.absentThrough(write) < cut;
        }
      }
      Batch batch = sent.batch;
      if (inDoubt && (listedNext.get(batch.id()) || batch.timeMs() < listedFromMs)) {
        from = from.min(new Bounds(horizons.at(cut).lowMs(), seenFromMs(batch)));
      }
      Tally[] sure = EraJudge.scan(during(sent.rows, from.highMs(), NEVER), claim);
      for (int p = 0; p < sure.length; p++) {
        certain[p].add(sure[p]);
      }
      addDoubtful(during(sent.rows, from.lowMs(), from.highMs()));
    }

    /** What the last census listed stays, until a horizon passes it. */
    private long seenFromMs(Batch batch) {
      Map.Entry<Long, BitSet> last = censuses.floorEntry(cut);
      if (last == null || !last.getValue().get(batch.id())) {
        return NEVER;
      }
      long wholeFromMs = batch.timeMs() - Fleet.LATE_MS;
      boolean whole = !horizons.mayLieIn(wholeFromMs, batch.timeMs(), cut);
      return Math.max(since(highest, last.getKey()).highMs(), whole ? wholeFromMs : batch.timeMs());
    }

    /** Rows in doubt come together, unless some horizon may have parted them. */
    private void addDoubtful(Row[] rows) {
      if (rows.length > 0) {
        var times = Arrays.stream(rows).mapToLong(Row::timeMs).summaryStatistics();
        parted |= horizons.mayLieIn(times.getMin(), times.getMax(), cut);
        doubtful.add(EraJudge.scan(rows, claim));
      }
    }

    void rule(Verdict verdict) {
      var explanation = new Explanation(claim.probes(), claim.listsRows(), certain, doubtful);
      if (!explanation.found() && (parted || !explanation.complete())) {
        verdict.count(DatasetCheck.UNDECIDED, 1);
        return;
      }
      verdict.count(DatasetCheck.EXPLAINED, explanation.found() ? 1 : 0);
      long got = claim.probes().stream().mapToLong(probe -> probe.got().count()).sum();
      long least = Arrays.stream(certain).mapToLong(Tally::count).sum();
      verdict.check(
          got < least ? Promise.ACKNOWLEDGED_WRITES_ARE_SEEN : Promise.DROPPED_ROWS_STAY_DROPPED,
          explanation.found(),
          () ->
              "%s %s has %d rows, where %d were certain and %d batches in doubt, with horizon %s"
                  .formatted(
                      claim.read().call(),
                      claim.read().query(),
                      got,
                      least,
                      doubtful.size(),
                      horizons.at(cut)));
    }
  }

  private static Row[] during(Row[] rows, long fromMs, long untilMs) {
    return Arrays.stream(rows)
        .filter(row -> row.timeMs() >= fromMs && row.timeMs() < untilMs)
        .toArray(Row[]::new);
  }
}
