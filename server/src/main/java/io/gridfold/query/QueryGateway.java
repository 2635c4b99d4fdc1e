package io.gridfold.query;

import io.gridfold.api.Export;
import io.gridfold.api.Refusal;
import io.gridfold.api.Refusal.Reason;
import io.gridfold.api.Service;
import io.gridfold.env.Backoff;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Refusals;
import io.gridfold.peer.Peers;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.tile.TileMessage.Results;
import io.gridfold.tile.Tiles;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes clients' reads: admits or refuses each, gets it a fresh cut, scatters it, and starts it
 * again at a newer cut if it gets stuck, until its time is up. Owned by the main loop.
 */
public final class QueryGateway {
  private static final int MAX_READS = 4_096;
  private static final long RESTART_NANOS = 10 * Tuning.MILLIS;
  private static final Backoff SWEEP = new Backoff(Peers.PATIENCE_NANOS / 3, 50 * Tuning.MILLIS);

  private static final class Admitted {
    final Question question;
    final long deadlineNanos;
    final long bytes;
    @Nullable Scatter scatter;
    int restarts;

    Admitted(Question question, long deadlineNanos) {
      this.question = question;
      this.deadlineNanos = deadlineNanos;
      long buckets = 0;
      for (Buckets part : question.parts()) {
        buckets += part.count();
      }
      bytes = 8_192 + 128 * buckets;
    }
  }

  private final Context context;
  private final ReplicaChooser chooser;
  private final RetryBudget budget;
  private final Set<Admitted> reads = new LinkedHashSet<>();
  private final Map<Long, Admitted> byScatter = new HashMap<>();
  private final Pacer sweeper;
  private final LongConsumer restartsCounter;
  private long admittedBytes;
  private long admittedAtNanos;

  public QueryGateway(Context context, Tiles tiles) {
    this.context = context;
    chooser = new ReplicaChooser(context, tiles);
    budget = new RetryBudget(context.nowNanos());
    sweeper =
        new Pacer(
            context.loop(),
            () -> SWEEP.nanosAfter(context.nowNanos() - admittedAtNanos),
            this::sweep);
    restartsCounter =
        context.counter(
            "gridfold_query_restarts_total", "Reads that started again at a newer cut.");
  }

  public void aggregate(
      String dataset, List<Buckets> parts, CompletableFuture<Service.Answer> done) {
    admit(new AggregateQuestion(dataset, parts, done));
  }

  public void export(
      String dataset, List<Box> boxes, Selection selection, CompletableFuture<Export> done) {
    admit(
        new ScanQuestion(
            context, map -> List.of(Question.dataset(map, dataset)), boxes, selection, done));
  }

  public void exportAll(CompletableFuture<Export> done) {
    exportAll(List.of(Box.ALL), done);
  }

  /** The datasets at a fresh cut, which is an export of no boxes. */
  public void catalog(CompletableFuture<Service.Catalog> done) {
    var opened = new CompletableFuture<Export>();
    context
        .loop()
        .after(
            opened,
            export -> {
              export.close();
              done.complete(export.catalog());
            },
            done::completeExceptionally);
    exportAll(List.of(), opened);
  }

  private void exportAll(List<Box> boxes, CompletableFuture<Export> done) {
    admit(
        new ScanQuestion(context, map -> List.copyOf(map.datasets()), boxes, Selection.ALL, done));
  }

  public void onResults(NodeId from, Results results) {
    Admitted read = byScatter.get(results.read());
    if (read != null && read.scatter != null) {
      read.scatter.onResults(from, results);
      check(read);
    }
  }

  private void admit(Question question) {
    var read = new Admitted(question, context.nowNanos() + Tuning.REQUEST_NANOS);
    boolean full =
        reads.size() >= MAX_READS
            || admittedBytes + read.bytes > context.tuning().memoryBytes() / 16;
    // Opening a scan is cheap, and hand-overs must go on under overload.
    if (full && !reads.isEmpty() && !question.parts().isEmpty()) {
      question
          .future()
          .completeExceptionally(
              Refusals.unlessCutOff(
                  context, Reason.OVERLOADED, "this node has too many queries in hand"));
      return;
    }
    reads.add(read);
    admittedBytes += read.bytes;
    admittedAtNanos = context.nowNanos();
    sweeper.later();
    begin(read);
  }

  private void begin(Admitted read) {
    context
        .freshness()
        .fresh(cut -> {
          if (!reads.contains(read)) {
            return;
          }
          // Any tiling serves any cut, since replicas refuse what they lack. The datasets must be
          // the cut's.
          if (context.map().header().catalogCut() > cut) {
            begin(read);
            return;
          }
          try {
            var scatter = new Scatter(context, chooser, budget, read.question, cut);
            read.scatter = scatter;
            byScatter.put(scatter.id, read);
          } catch (Refusal refusal) {
            read.question.future().completeExceptionally(refusal);
          }
          check(read);
        });
  }

  private void check(Admitted read) {
    Scatter scatter = read.scatter;
    if (read.question.future().isDone()) {
      forget(read, Set.of());
    } else if (scatter != null && scatter.state() == Scatter.State.DONE) {
      forget(read, read.question.finish(scatter.id));
    } else if (scatter != null && scatter.state() == Scatter.State.STUCK) {
      restartsCounter.accept(1);
      endScatter(read, Set.of());
      context.loop().schedule(Math.min(read.restarts++, 10) * RESTART_NANOS, () -> begin(read));
    }
  }

  private void forget(Admitted read, Set<NodeId> keeping) {
    reads.remove(read);
    admittedBytes -= read.bytes;
    endScatter(read, keeping);
  }

  private void endScatter(Admitted read, Set<NodeId> keeping) {
    if (read.scatter != null) {
      byScatter.remove(read.scatter.id);
      read.scatter.end(keeping);
      read.scatter = null;
    }
  }

  private void sweep() {
    for (Admitted read : List.copyOf(reads)) {
      if (context.nowNanos() - read.deadlineNanos > 0) {
        boolean hadCut = read.scatter != null || read.restarts > 0;
        read.question
            .future()
            .completeExceptionally(
                hadCut
                    ? Refusals.unlessCutOff(
                        context, Reason.UNAVAILABLE, "no replica of some tile answered in time")
                    : Refusals.noMajority());
      } else if (read.scatter != null) {
        read.scatter.hedge();
      }
      check(read);
      sweeper.later();
    }
  }
}
