package io.gridfold.query;

import io.gridfold.api.Export;
import io.gridfold.api.Refusal;
import io.gridfold.api.Refusal.Reason;
import io.gridfold.api.Service;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Wishes;
import io.gridfold.peer.Peers;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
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

  private static final class Reading {
    final Question question;
    final long deadlineNanos;
    final long bytes;
    @Nullable Scatter scatter;
    int restarts;

    Reading(Question question, long deadlineNanos) {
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
  private final Set<Reading> readings = new LinkedHashSet<>();
  private final Map<Long, Reading> byScatter = new HashMap<>();
  private final Pacer sweeper;
  private final LongConsumer restartsCounter;
  private long admittedBytes;

  public QueryGateway(Context context, Tiles tiles) {
    this.context = context;
    chooser = new ReplicaChooser(context, tiles);
    sweeper = new Pacer(context.loop(), () -> Peers.PATIENCE_NANOS / 3, this::sweep);
    restartsCounter =
        context
            .env()
            .meters()
            .counter("gridfold_query_restarts_total", "Reads that started again at a newer cut.");
  }

  public void aggregate(
      String dataset, List<Buckets> parts, CompletableFuture<Service.Answer> done) {
    admit(new AggregateQuestion(dataset, parts, done));
  }

  public void export(String dataset, List<Box> boxes, CompletableFuture<Export> done) {
    admit(new ScanQuestion(context, map -> List.of(Question.dataset(map, dataset)), boxes, done));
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
    admit(new ScanQuestion(context, map -> List.copyOf(map.datasets()), boxes, done));
  }

  public void onResults(NodeId from, Results results) {
    Reading reading = byScatter.get(results.read());
    if (reading != null && reading.scatter != null) {
      reading.scatter.onResults(from, results.results());
      check(reading);
    }
  }

  private void admit(Question question) {
    var reading = new Reading(question, context.nowNanos() + Tuning.REQUEST_NANOS);
    boolean full =
        readings.size() >= MAX_READS
            || admittedBytes + reading.bytes > context.tuning().memoryBytes() / 16;
    // Opening a scan is cheap, and hand-overs must go on under overload.
    if (full && !readings.isEmpty() && !question.parts().isEmpty()) {
      question
          .future()
          .completeExceptionally(
              inTouch()
                  ? new Refusal(Reason.OVERLOADED, "this node has too many queries in hand")
                  : Wishes.noMajority());
      return;
    }
    readings.add(reading);
    admittedBytes += reading.bytes;
    sweeper.later();
    begin(reading);
  }

  private boolean inTouch() {
    return context.ledger().freshness().isInTouch();
  }

  private void begin(Reading reading) {
    context
        .ledger()
        .freshness()
        .fresh(cut -> {
          if (!readings.contains(reading)) {
            return;
          }
          // Any tiling serves any cut, since replicas refuse what they lack. The datasets must be
          // the cut's.
          if (context.map().header().catalogCut() > cut) {
            begin(reading);
            return;
          }
          try {
            var scatter = new Scatter(context, chooser, reading.question, cut);
            reading.scatter = scatter;
            byScatter.put(scatter.id, reading);
          } catch (Refusal refusal) {
            reading.question.future().completeExceptionally(refusal);
          }
          check(reading);
        });
  }

  private void check(Reading reading) {
    Scatter scatter = reading.scatter;
    if (reading.question.future().isDone()) {
      forget(reading, Set.of());
    } else if (scatter != null && scatter.state() == Scatter.State.DONE) {
      forget(reading, reading.question.finish(scatter.id));
    } else if (scatter != null && scatter.state() == Scatter.State.STUCK) {
      restartsCounter.accept(1);
      endScatter(reading, Set.of());
      context
          .loop()
          .schedule(Math.min(reading.restarts++, 10) * RESTART_NANOS, () -> begin(reading));
    }
  }

  private void forget(Reading reading, Set<NodeId> keeping) {
    readings.remove(reading);
    admittedBytes -= reading.bytes;
    endScatter(reading, keeping);
  }

  private void endScatter(Reading reading, Set<NodeId> keeping) {
    if (reading.scatter != null) {
      byScatter.remove(reading.scatter.id);
      reading.scatter.end(keeping);
      reading.scatter = null;
    }
  }

  private void sweep() {
    for (Reading reading : List.copyOf(readings)) {
      if (context.nowNanos() - reading.deadlineNanos > 0) {
        boolean hadCut = reading.scatter != null || reading.restarts > 0;
        reading
            .question
            .future()
            .completeExceptionally(
                hadCut && inTouch()
                    ? new Refusal(Reason.UNAVAILABLE, "no replica of some tile answered in time")
                    : Wishes.noMajority());
      } else if (reading.scatter != null) {
        reading.scatter.hedge();
      }
      check(reading);
      sweeper.later();
    }
  }
}
