package io.gridfold.peers;

import io.gridfold.bench.oracle.Answer;
import io.gridfold.bench.oracle.Totals;
import io.gridfold.bench.workload.Box;
import io.gridfold.bench.workload.Query;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;

/**
 * One query as SQL: a statement for each table that it touches, all in one round trip, with bind
 * variables so that the plans are cached. A box of 5 km or more takes whole cells of whole buckets
 * from the table's rollup, and only the rim from raw rows. A series ends on a bucket's edge, so
 * that the rollup serves all of its windows.
 */
final class Sql {
  /** The tables hold speeds as whole tenths. */
  static final int TENTH_E6 = 100_000;

  private static final int CELL_LAT_E7 = 100_000;
  private static final int CELL_LON_E7 = 160_000;
  private static final long BUCKET_MILLIS = 10_000;

  private final Query query;
  private final long fromMillis;
  private final long toMillis;
  private final StringJoiner statements = new StringJoiner(";");
  private final List<Number> arguments = new ArrayList<>();

  Sql(Shards shards, Query query, long nowMillis) {
    this.query = query;
    toMillis = query.series() ? nowMillis - nowMillis % BUCKET_MILLIS : nowMillis;
    fromMillis = toMillis - query.spanMillis();
    boolean large = query.size() == Query.Size.CITY || query.size() == Query.Size.REGION;
    for (int table : shards.overlapping(query.box())) {
      statements.add(large ? rolledUp(table, shards.box(table)) : raw(table, fromMillis, toMillis));
    }
    Arrays.stream(shards.overlapping(query.box()))
        .map(table -> table / Shards.TABLES_PER_LATE_TABLE)
        .distinct()
        .forEach(table -> statements.add(late(table)));
  }

  static List<String> schema() {
    var schema = new ArrayList<String>();
    for (int table = 0; table < Shards.TABLES; table++) {
      schema.add(create("raw" + table, ""));
      schema.add(createRollup(table));
    }
    for (int table = 0; table < Shards.LATE_TABLES; table++) {
      schema.add(create("late" + table, ", micros LONG"));
    }
    return schema;
  }

  private static String create(String name, String moreColumns) {
    return "CREATE TABLE %s (id INT, lat INT, lon INT, speed INT%s, ts TIMESTAMP)"
            .formatted(name, moreColumns)
        + " TIMESTAMP(ts) PARTITION BY HOUR WAL";
  }

  private static String createRollup(int table) {
    return """
    CREATE MATERIALIZED VIEW rollup%1$d AS (
      SELECT ts, lat / %2$d y, lon / %3$d x, count() n, sum(speed) s, min(speed) lo, max(speed) hi
      FROM raw%1$d SAMPLE BY %4$ds) PARTITION BY HOUR
    """
        .formatted(table, CELL_LAT_E7, CELL_LON_E7, BUCKET_MILLIS / 1_000);
  }

  private String rolledUp(int table, Box tableBox) {
    Box box = query.box();
    var cells =
        new Box(
            Math.ceilDiv(box.westE7(), CELL_LON_E7),
            Math.ceilDiv(box.southE7(), CELL_LAT_E7),
            Math.floorDiv(box.eastE7() + 1, CELL_LON_E7) - 1,
            Math.floorDiv(box.northE7() + 1, CELL_LAT_E7) - 1);
    var inner =
        new Box(
            cells.westE7() * CELL_LON_E7,
            cells.southE7() * CELL_LAT_E7,
            (cells.eastE7() + 1) * CELL_LON_E7 - 1,
            (cells.northE7() + 1) * CELL_LAT_E7 - 1);
    long first = Math.ceilDiv(fromMillis, BUCKET_MILLIS) * BUCKET_MILLIS;
    long end = toMillis - toMillis % BUCKET_MILLIS;
    var parts = new StringJoiner(" UNION ALL ");
    parts.add(
        select("sum(n), sum(s), min(lo), max(hi) FROM rollup" + table, "ts", first, end)
            + bind(" AND y >= ? AND y <= ? AND x >= ? AND x <= ?", cells));
    if (fromMillis < first) {
      parts.add(raw(table, fromMillis, first));
    }
    if (end < toMillis) {
      parts.add(raw(table, end, toMillis));
    }
    if (!inner.contains(tableBox.southE7(), tableBox.westE7())
        || !inner.contains(tableBox.northE7(), tableBox.eastE7())) {
      parts.add(
          raw(table, first, end) + bind(" AND (lat < ? OR lat > ? OR lon < ? OR lon > ?)", inner));
    }
    return parts.toString();
  }

  private String raw(int table, long from, long to) {
    return rows("raw" + table, "ts", from, to);
  }

  /** A late row's {@code ts} is its arrival, which is after its own time. */
  private String late(int table) {
    String sql = rows("late" + table, "micros", fromMillis, toMillis) + " AND ts >= ?";
    arguments.add(fromMillis * 1_000);
    return sql;
  }

  private String rows(String table, String time, long from, long to) {
    return select("count(), sum(speed), min(speed), max(speed) FROM " + table, time, from, to)
        + bind(" AND lat >= ? AND lat <= ? AND lon >= ? AND lon <= ?", query.box());
  }

  /** A series is grouped by its minutes, from which the client adds up the windows. */
  private String select(String totalsFrom, String time, long from, long to) {
    if (query.series()) {
      arguments.add(fromMillis * 1_000);
    }
    arguments.addAll(List.of(from * 1_000, to * 1_000));
    String minute = "(%s::long - ?::long) / %d step, ".formatted(time, Query.STEP_MILLIS * 1_000);
    return "SELECT %s%s WHERE %3$s >= ? AND %3$s < ?"
        .formatted(query.series() ? minute : "", totalsFrom, time);
  }

  private String bind(String condition, Box box) {
    arguments.addAll(List.of(box.southE7(), box.northE7(), box.westE7(), box.eastE7()));
    return condition;
  }

  List<Answer.Window> run(Connection connection) throws SQLException {
    var totals = new Totals[query.windows()];
    Arrays.fill(totals, Totals.EMPTY);
    try (PreparedStatement statement = connection.prepareStatement(statements.toString())) {
      for (int i = 0; i < arguments.size(); i++) {
        statement.setObject(i + 1, arguments.get(i));
      }
      for (boolean more = statement.execute(); more; more = statement.getMoreResults()) {
        try (ResultSet rows = statement.getResultSet()) {
          while (rows.next()) {
            add(rows, totals);
          }
        }
      }
    }
    var windows = new ArrayList<Answer.Window>();
    for (int k = 0; k < totals.length; k++) {
      long from = fromMillis + k * Query.STEP_MILLIS;
      windows.add(new Answer.Window(from, from + query.windowMillis(), totals[k]));
    }
    return windows;
  }

  private void add(ResultSet row, Totals[] totals) throws SQLException {
    long step = query.series() ? row.getLong(1) : 0;
    int at = query.series() ? 2 : 1;
    var part =
        new Totals(
            row.getLong(at),
            row.getLong(at + 1) * TENTH_E6,
            row.getLong(at + 2) * TENTH_E6,
            row.getLong(at + 3) * TENTH_E6);
    for (int k = 0; k < totals.length && k <= step; k++) {
      if (part.count() > 0 && (step - k) * Query.STEP_MILLIS < query.windowMillis()) {
        totals[k] = totals[k].plus(part);
      }
    }
  }
}
