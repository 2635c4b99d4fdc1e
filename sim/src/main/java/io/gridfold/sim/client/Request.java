package io.gridfold.sim.client;

import io.gridfold.api.Export;
import io.gridfold.api.Refusal;
import io.gridfold.api.Refusal.Reason;
import io.gridfold.api.Service;
import io.gridfold.reading.Box;
import io.gridfold.reading.Selection;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.check.ExportSeen;
import io.gridfold.sim.check.History;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.World;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;

/** One request and its reply, as the history records them. The world owns it. */
final class Request {
  final String name;

  private final World world;
  private final History history;
  private final Calls calls;
  private final String kind;
  private final Member node;
  private final Outcome outcome;
  final long floorCut;
  private final long process;

  Request(
      World world,
      History history,
      Calls calls,
      String kind,
      Object subject,
      Member node,
      Outcome outcome) {
    this.world = world;
    this.history = history;
    this.calls = calls;
    this.kind = kind;
    this.node = node;
    this.outcome = outcome;
    floorCut = history.highestCut();
    name = calls.name(kind + " " + subject, node);
    process = node.host().starts();
  }

  void change(
      Function<Service, CompletableFuture<Long>> call, LongConsumer onCut, Runnable onDenied) {
    send(call, cut -> cut, onCut::accept, onDenied);
  }

  /** A denial is a refusal that says that nothing happened, or that there is no such thing. */
  <T> void send(
      Function<Service, CompletableFuture<T>> call,
      ToLongFunction<T> cutOf,
      Consumer<T> onAnswer,
      Runnable onDenied) {
    calls.make(
        name,
        node,
        true,
        call,
        answer -> {
          long cut = cutOf.applyAsLong(answer);
          world.trace(() -> "ANSWERED " + name + " at cut " + cut);
          count("answered");
          history.seeCut(name, floorCut, cut);
          onAnswer.accept(answer);
        },
        refusal -> {
          boolean stores = kind.equals("write") || kind.equals("delete");
          if (stores
              ? refusal.reason() != Reason.UNAVAILABLE
              : refusal.reason() == Reason.NOT_FOUND) {
            onDenied.run();
          }
          fail(refusal);
        });
  }

  private void fail(Refusal refusal) {
    count(refusal.reason().name());
    outcome.refused(refusal.reason());
  }

  private void count(String result) {
    world.meters().counter("client " + kind + " " + result, "").accept(1);
  }

  void seeMissing(Dataset dataset) {
    history.seeMissing(name, dataset, floorCut, Long.MAX_VALUE);
  }

  void seeCatalog(Service.Catalog catalog, Collection<Dataset> datasets) {
    datasets.forEach(each -> history.seeCatalog(name, catalog, each));
  }

  void read(Export export, Collection<Dataset> datasets, List<Box> boxes, Selection selection) {
    seeCatalog(export.catalog(), datasets);
    var seen = new TreeMap<String, ExportSeen>();
    datasets.forEach(each ->
        seen.put(each.name(), new ExportSeen(name, export.catalog().cut(), boxes, selection)));
    readPages(
        export,
        page -> {
          ExportSeen part = seen.get(page.dataset());
          if (part == null) {
            throw Invariant.P3_EXACT.broken(name + " has a page of " + page.dataset());
          }
          part.add(page.rows());
        },
        () -> seen.forEach((dataset, whole) -> history.dataset(dataset).observe(whole)));
  }

  void readPages(Export export, Consumer<Export.Page> onPage, Runnable onEnd) {
    if (node.host().starts() != process) {
      outcome.ended(false);
      return;
    }
    calls.make(
        name + ", next page",
        node,
        false,
        _ -> export.next(),
        page -> {
          if (page.isEmpty()) {
            node.host().run(export::close);
            count("finished");
            outcome.ended(true);
            onEnd.run();
            return;
          }
          onPage.accept(page.get());
          readPages(export, onPage, onEnd);
        },
        refusal -> {
          node.host().run(export::close);
          fail(refusal);
        });
  }
}
