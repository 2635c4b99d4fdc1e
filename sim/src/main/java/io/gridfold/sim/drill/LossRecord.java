package io.gridfold.sim.drill;

import io.gridfold.api.Export;
import io.gridfold.api.LostReadings;
import io.gridfold.api.Service;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Selection;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Writes and exports a dataset that may lose readings, and checks that no answer lacks one unless
 * an accepted loss has named it. Each reading has a sensor of its own. The world owns it.
 */
final class LossRecord {
  static final String DATASET = "frail";

  private final World world;
  private final List<Rows> sent = new ArrayList<>();
  private final Map<String, Service.Written> acknowledged = new TreeMap<>();
  private final TreeMap<Long, Set<String>> answers = new TreeMap<>();
  private final TreeMap<Long, LostReadings> acceptances = new TreeMap<>();

  LossRecord(World world) {
    this.world = world;
  }

  /** The listener hears only of a success. */
  <T> void call(Member node, Function<Service, CompletableFuture<T>> request, Consumer<T> then) {
    node.service()
        .ifPresent(service ->
            node.host()
                .run(() -> {
                  var _ =
                      request
                          .apply(service)
                          .thenAccept(answer -> world.after(0, () -> then.accept(answer)));
                }));
  }

  void write(Member node) {
    var rows = new RowsBuilder(3);
    for (int i = 0; i < 3; i++) {
      rows.add(
          sent.size() + "." + i,
          world.nowMillis(),
          world.random().nextInt(1_000_000),
          world.random().nextInt(1_000_000),
          1);
    }
    sent.add(rows.build());
    send(node, sent.getLast());
  }

  private void send(Member node, Rows rows) {
    call(
        node,
        service -> service.write(DATASET, rows),
        written -> {
          for (int i = 0; i < rows.size(); i++) {
            acknowledged.putIfAbsent(rows.sensor(i), written);
          }
        });
  }

  /** Sends a few of the writes that the newest answer lacks, and says whether there were any. */
  boolean sendAgain(Member node) {
    Set<String> shown = answers.lastEntry().getValue();
    List<Rows> lacking =
        sent.stream()
            .filter(
                rows -> !shown.containsAll(List.of(rows.sensor(0), rows.sensor(1), rows.sensor(2))))
            .limit(10)
            .toList();
    lacking.forEach(rows -> send(node, rows));
    return !lacking.isEmpty();
  }

  void export(Member node, Runnable done) {
    call(
        node,
        service -> service.export(DATASET, List.of(Box.ALL), Selection.ALL),
        export -> read(node, export, new HashSet<>(), done));
  }

  private void read(Member node, Export export, Set<String> sensors, Runnable done) {
    long cut = export.catalog().cut();
    call(
        node,
        _ -> export.next(),
        page -> {
          if (page.isPresent()) {
            Rows rows = page.get().rows();
            for (int i = 0; i < rows.size(); i++) {
              if (!sensors.add(rows.sensor(i))) {
                throw Invariant.P3_EXACT.broken(rows.sensor(i) + " counts twice at cut " + cut);
              }
            }
            read(node, export, sensors, done);
          } else if (answers.computeIfAbsent(cut, _ -> sensors).equals(sensors)) {
            done.run();
          } else {
            throw Invariant.EQUAL_CUTS_EQUAL_ANSWERS.broken("two exports differ at cut " + cut);
          }
        });
  }

  void onAccepted(long cut, LostReadings named) {
    acceptances.put(cut, named);
  }

  Report check() {
    long mostLacking = 0;
    for (var answer : answers.entrySet()) {
      long cut = answer.getKey();
      var lacking =
          acknowledged.entrySet().stream()
              .filter(
                  one -> one.getValue().cut() <= cut && !answer.getValue().contains(one.getKey()))
              .map(Map.Entry::getValue)
              .toList();
      if (!areNamed(lacking, cut)) {
        throw Invariant.LOSSES_ARE_NAMED.broken(
            "cut " + cut + " lacks " + lacking + " after " + acceptances);
      }
      if (answers.lowerEntry(cut) instanceof Map.Entry<Long, Set<String>> before
          && acceptances.subMap(before.getKey(), false, cut, true).isEmpty()
          && !answer.getValue().containsAll(before.getValue())) {
        throw Invariant.P1_NOTHING_LOST.broken("cut " + cut + " has less than " + before.getKey());
      }
      mostLacking = Math.max(mostLacking, lacking.size());
    }
    var report = new Report();
    report.put("answers checked", (long) answers.size());
    report.put("losses accepted", (long) acceptances.size());
    report.put("readings lost", mostLacking);
    return report;
  }

  private boolean areNamed(List<Service.Written> lacking, long cut) {
    var named = new ArrayList<LostReadings.Writes>();
    for (LostReadings loss : acceptances.headMap(cut, true).values()) {
      for (LostReadings.Part part : loss.parts()) {
        if (part.dataset().equals(DATASET)) {
          if (!(part.writes() instanceof LostReadings.Writes writes)) {
            return true;
          }
          named.add(writes);
        }
      }
    }
    return lacking.size() <= named.stream().mapToLong(LostReadings.Writes::readings).sum()
        && lacking.stream()
            .allMatch(write ->
                named.stream()
                    .anyMatch(some ->
                        some.firstCut() <= write.cut() && write.earliestCut() <= some.lastCut()));
  }
}
