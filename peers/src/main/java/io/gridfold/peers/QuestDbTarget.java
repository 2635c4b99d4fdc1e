package io.gridfold.peers;

import io.gridfold.bench.load.Background;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Reply;
import io.gridfold.bench.load.Target;
import io.gridfold.bench.oracle.Answer;
import io.gridfold.bench.workload.Batch;
import io.gridfold.bench.workload.Query;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** QuestDB as a load target. Queries wait in one queue for a fixed number of SQL connections. */
final class QuestDbTarget implements Target {
  private static final int MOST_WAITING = 100_000;
  private static final int CATCH_UP_SECONDS = 300;
  private static final List<String> BACKLOGS =
      List.of(
          "SELECT max(sequencerTxn - writerTxn) FROM wal_tables()",
          "SELECT max(base_table_txn - refresh_base_table_txn) FROM materialized_views()",
          "SELECT max(sequencerTxn - writerTxn) FROM wal_tables()");

  private record Asked(Query query, CompletableFuture<Reply> reply) {}

  private final Shards shards;
  private final Connection control;
  private final Loader loader;
  private final BlockingQueue<Asked> waiting = new ArrayBlockingQueue<>(MOST_WAITING);
  private final List<Background> threads = new ArrayList<>();

  QuestDbTarget(QuestDbServer server, Shards shards, int clients)
      throws IOException, InterruptedException, SQLException {
    this.shards = shards;
    this.control = server.connect();
    this.loader = new Loader(shards, server.writeUrl());
    try (Statement statement = control.createStatement()) {
      for (String sql : Sql.schema()) {
        statement.execute(sql);
      }
    }
    threads.add(new Background("loader", loader::run));
    for (int i = 0; i < clients; i++) {
      threads.add(new Background("sql", () -> serve(server)));
    }
  }

  @Override
  public Duration gathering() {
    return Loader.GATHERING;
  }

  @Override
  public int nodes() {
    return 1;
  }

  @Override
  public CompletableFuture<Reply> write(int node, Batch batch, Duration timeout, Runnable taken) {
    taken.run();
    return loader.add(batch);
  }

  @Override
  public CompletableFuture<Reply> query(int node, Query query, Duration timeout, Runnable taken) {
    taken.run();
    var asked = new Asked(query, new CompletableFuture<>());
    if (!waiting.offer(asked)) {
      asked.reply().complete(new Reply.Failed(429, "too many queries wait"));
    }
    var silence = new Reply.Failed(Reply.Failed.SILENT, "no reply in time");
    return asked.reply().completeOnTimeout(silence, timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void serve(QuestDbServer server) throws IOException, InterruptedException, SQLException {
    try (Connection connection = server.connect()) {
      while (true) {
        Asked asked = waiting.take();
        if (asked.reply().isDone()) {
          continue;
        }
        try {
          var windows = new Sql(shards, asked.query(), Clock.millis()).run(connection);
          asked.reply().complete(new Reply.Done(Loader.CUT, () -> windows));
        } catch (SQLException e) {
          asked.reply().complete(new Reply.Failed(500, String.valueOf(e.getMessage())));
        }
      }
    }
  }

  /** Asks outside the timed load. The answer is exact once nothing is being written. */
  Answer answer(Query query, long nowMillis) throws SQLException {
    return new Answer(query, nowMillis, Loader.CUT, new Sql(shards, query, nowMillis).run(control));
  }

  /**
   * QuestDB acknowledges rows before they can be seen. Waits until no table or rollup is more than
   * {@code commits} behind, and says whether that happened.
   */
  boolean catchUp(long commits) throws SQLException, InterruptedException {
    long startNanos = Clock.nanos();
    for (String backlog : BACKLOGS) {
      while (number(backlog) > commits) {
        if (Clock.secondsSince(startNanos) > CATCH_UP_SECONDS) {
          return false;
        }
        Thread.sleep(100);
      }
    }
    return true;
  }

  /** The most commits, a second each, by which a table or a rollup is behind. */
  long commitsBehind() throws SQLException {
    return Math.max(number(BACKLOGS.get(0)), number(BACKLOGS.get(1)));
  }

  private long number(String sql) throws SQLException {
    try (Statement statement = control.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      rows.next();
      return rows.getLong(1);
    }
  }

  void stop() throws InterruptedException, SQLException {
    for (Background thread : threads) {
      thread.stop();
    }
    control.close();
  }
}
