package io.gridfold.chaos.check;

import io.gridfold.chaos.fleet.Batch;
import io.gridfold.chaos.fleet.Box;
import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Part;
import io.gridfold.chaos.history.Part.Summary;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.history.Query;
import io.gridfold.chaos.history.Query.Kind;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A record told by hand. Each call begins after the last has ended, and answers are plain scans.
 */
final class Story {
  static final String DATASET = "speed";
  static final long NOW_MS = 1_800_000_000_000L;

  final Fleet fleet = new Fleet(7);
  final List<Event> events =
      new ArrayList<>(List.of(new Event.Start(History.FORMAT, 7, NOW_MS, 0)));
  long micros;
  private int batches;

  Call call(int status, long cut) {
    return call(status, cut, 10, "");
  }

  Call call(int status, long cut, long tookMicros, String error) {
    long start = micros + 1;
    micros = start + tookMicros;
    return new Call("a", start, micros, status, status == 200 ? cut : Call.NO_CUT, error);
  }

  Batch batch(int rows, boolean awkward) {
    return new Batch(DATASET, batches++, NOW_MS + batches * 100L, rows, awkward, null, false);
  }

  Batch write(int status, long cut) {
    return write(batch(60, false), call(status, cut));
  }

  Batch write(Batch batch, Call call) {
    return write(batch, call, 0, call.cut());
  }

  Batch write(Batch batch, Call call, int expired, long earliestCut) {
    events.add(
        new Event.Write(
            call, batch, batch.rows(), 0, false, batch.rows() - expired, 0, expired, earliestCut));
    return batch;
  }

  List<Row> rows(Batch... of) {
    List<Row> rows = new ArrayList<>();
    for (Batch batch : of) {
      rows.addAll(fleet.rows(batch));
    }
    return rows;
  }

  static Query everything(Kind kind) {
    return Query.of(kind, DATASET, Box.WORLD, 0, Query.OPEN);
  }

  void total(long cut, Batch... of) {
    answer(everything(Kind.AGGREGATE), cut, rows(of));
  }

  void answer(Query query, long cut, List<Row> stored) {
    List<Row> rows =
        stored.stream()
            .filter(row -> query.box().contains(row.lonE7(), row.latE7()))
            .filter(row -> row.timeMs() >= query.fromMs() && row.timeMs() < query.toMs())
            .toList();
    List<Integer> beacons = new ArrayList<>();
    for (Row row : rows) {
      if (row.isBeacon() && query.kind().listsRows()) {
        beacons.addAll(List.of((int) ~row.sensor(), (int) ~row.sensor() + 1));
      }
    }
    var part = new Part(query.fromMs(), query.toMs(), 0, summary(rows, query.kind().listsRows()));
    events.add(new Event.Read(call(200, cut), query, List.of(part), beacons));
  }

  void failedQuery(Call call) {
    events.add(new Event.Read(call, everything(Kind.AGGREGATE), List.of(), List.of()));
  }

  void listing(long cut, long retentionMs, long horizonMs) {
    events.add(
        new Event.Listing(call(200, cut), Map.of(DATASET, new Event.Kept(retentionMs, horizonMs))));
  }

  void duty(Event.Owed owed, long fromMicros) {
    events.add(new Event.Duty(owed, List.of("a"), fromMicros, micros, "a fault"));
  }

  static Summary summary(List<Row> rows, boolean fingerprint) {
    return new Summary(
        rows.size(),
        rows.stream()
            .map(row -> BigInteger.valueOf(row.valueE6()))
            .reduce(BigInteger.ZERO, BigInteger::add),
        rows.stream().mapToLong(Row::valueE6).min().orElse(0),
        rows.stream().mapToLong(Row::valueE6).max().orElse(0),
        fingerprint ? rows.stream().mapToLong(Row::fingerprint).sum() : 0);
  }

  Verdict verdict() {
    events.add(new Event.End(micros));
    return Checker.check(events);
  }

  Set<Promise> broken() {
    return verdict().broken();
  }
}
