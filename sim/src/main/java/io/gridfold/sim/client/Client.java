package io.gridfold.sim.client;

import io.gridfold.api.Changes;
import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.api.Service.Answer;
import io.gridfold.api.Service.Written;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Piece;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.sim.check.AggregateSeen;
import io.gridfold.sim.check.Attempt;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.check.History;
import io.gridfold.sim.check.Markers;
import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Costly;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends each kind of request, and records it and its reply in the history. A request's listener
 * hears once whether it succeeded. The world owns it.
 */
public final class Client {
  /** Hears whether a request succeeded. */
  public interface Outcome {
    Outcome IGNORE = _ -> {};

    void ended(boolean succeeded);

    default void refused(Refusal.Reason reason) {
      ended(false);
    }
  }

  /** How closely an aggregate's answer is checked. */
  public enum Scrutiny {
    CUT_ONLY,
    SCAN,
    /** The query also asks which batches its cut holds, so the scan need not guess. */
    WITNESS
  }

  /** A witness also covers this many batches that do not exist when it is sent. */
  private static final int WITNESS_MARGIN = 16;

  private final Cluster cluster;
  private final World world;
  private final History history;
  private final Calls calls;

  public Client(Cluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
    world = cluster.world();
    calls = new Calls(cluster);
  }

  public void write(Member node, Batch batch, Outcome outcome) {
    Attempt attempt = batch.send(history.highestCut());
    if (node.service().isEmpty()) {
      attempt.refuse();
    }
    request("write", batch.name(), node, outcome)
        .send(
            service -> service.write(batch.dataset().name(), batch.rows()),
            Written::cut,
            written -> {
              attempt.acknowledge(written.cut(), written.earliestCut());
              batch.checkExpired(written.cut(), written.expired());
              cluster.copies().check(batch, cluster.replicas() / 2 + 1);
              outcome.ended(true);
            },
            attempt::refuse);
  }

  public void aggregate(
      Member node,
      Dataset dataset,
      List<Buckets> parts,
      Scrutiny scrutiny,
      Consumer<Answer> onAnswer,
      Outcome outcome) {
    boolean witness = scrutiny == Scrutiny.WITNESS;
    var asked = new ArrayList<>(parts);
    if (witness) {
      asked.add(Markers.witness(dataset.batchCount() + WITNESS_MARGIN));
    }
    var costly =
        new Costly<>(node.host(), asked, part -> world.searchCost().applyAsLong(node.host(), part));
    var request = request("aggregate", dataset, node, outcome);
    request.send(
        service -> service.aggregate(dataset.name(), costly),
        Answer::cut,
        answer -> {
          Totals marks = witness ? answer.totals().getLast() : null;
          for (int i = 0; i < parts.size() && scrutiny != Scrutiny.CUT_ONLY; i++) {
            dataset.observe(
                new AggregateSeen(
                    request.name, answer.cut(), parts.get(i), totals(answer, i), marks));
          }
          onAnswer.accept(answer);
          outcome.ended(true);
        },
        () -> request.seeMissing(dataset));
  }

  /** Starts a query and cancels it after a while, as when its client goes away. */
  public void abandon(Member node, Dataset dataset, Buckets part, long afterNanos) {
    node.service()
        .ifPresent(service -> {
          var answer = service.aggregate(dataset.name(), List.of(part));
          world.after(afterNanos, () -> node.host().run(() -> answer.cancel(false)));
        });
  }

  private static Totals totals(Answer answer, int part) {
    if (answer.pieces().get(part).isEmpty()) {
      return answer.totals().get(part);
    }
    var cells = new Totals(Piece.CELLS);
    answer.pieces().get(part).forEach(share -> share.addTo(cells));
    return cells;
  }

  void export(Member node, Dataset dataset, List<Box> boxes, Selection selection, Outcome outcome) {
    var request = request("export", dataset, node, outcome);
    request.send(
        service -> service.export(dataset.name(), boxes, selection),
        export -> export.catalog().cut(),
        export -> request.read(export, List.of(dataset), boxes, selection),
        () -> request.seeMissing(dataset));
  }

  public void exportAll(Member node, Outcome outcome) {
    var request = request("export", "all", node, outcome);
    request.send(
        Service::exportAll,
        export -> export.catalog().cut(),
        export -> request.read(export, history.datasets(), List.of(Box.ALL), Selection.ALL),
        () -> {});
  }

  public void listDatasets(Member node) {
    var request = request("list", "datasets", node, Outcome.IGNORE);
    request.send(
        Service::datasets,
        Service.Catalog::cut,
        catalog -> request.seeCatalog(catalog, history.datasets()),
        () -> {});
  }

  /** A node's changes for a client that names the admin cut which that node has just shown it. */
  public static Changes naming(Service node) {
    return node.sentAfter(node.adminCut());
  }

  public void setRetention(Member node, Dataset dataset, long retentionMillis) {
    dataset.retain(retentionMillis);
    var request = request("retain", dataset + " " + retentionMillis, node, Outcome.IGNORE);
    request.change(
        service -> naming(service).setRetention(dataset.name(), retentionMillis),
        _ -> {},
        () -> request.seeMissing(dataset));
  }

  public void delete(Member node, Dataset dataset) {
    if (node.service().isPresent()) {
      Attempt attempt = dataset.delete(history.highestCut());
      request("delete", dataset, node, Outcome.IGNORE)
          .change(
              service -> naming(service).delete(dataset.name()),
              attempt::acknowledge,
              attempt::refuse);
    }
  }

  public void drain(Member node, Member target, Outcome outcome) {
    request("drain", target, node, outcome)
        .change(service -> service.drain(target.name()), _ -> outcome.ended(true), () -> {});
  }

  public void cancelDrain(Member node, Member target, Outcome outcome) {
    request("cancel drain", target, node, outcome)
        .change(service -> service.cancelDrain(target.name()), _ -> outcome.ended(true), () -> {});
  }

  Request request(String kind, Object subject, Member node, Outcome outcome) {
    return new Request(world, history, calls, kind, subject, node, outcome);
  }
}
