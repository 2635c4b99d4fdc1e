package io.gridfold.chaos.check;

import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.history.Tally;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Tallies, for every probe, the batches that surely count at its cut. It regenerates a million rows
 * at a time on each core, so its memory follows the number of answers and not of rows.
 */
final class Oracle {
  private static final int GROUP_ROWS = 1_000_000;

  private record Task(long cut, Probe probe) {}

  private Oracle() {}

  static void settle(Fleet fleet, Collection<Arrival> arrivals, List<Claim> claims) {
    List<List<Arrival>> groups = new ArrayList<>();
    long rows = GROUP_ROWS;
    for (Arrival arrival :
        arrivals.stream()
            .filter(arrival -> arrival.presentFrom != Arrival.NEVER)
            .sorted(Comparator.comparingLong(arrival -> arrival.presentFrom))
            .toList()) {
      if (rows >= GROUP_ROWS) {
        groups.add(new ArrayList<>());
        rows = 0;
      }
      groups.getLast().add(arrival);
      rows += arrival.batch.rows();
    }
    List<Claim> byPlace =
        claims.stream()
            .sorted(Comparator.comparingInt(claim -> claim.read().query().box().westE7()))
            .toList();
    List<Task> tasks = new ArrayList<>();
    for (Claim claim : byPlace) {
      for (Probe p : claim.probes()) {
        tasks.add(new Task(claim.cut(), p));
      }
    }
    groups.parallelStream().forEach(group -> settleGroup(fleet, group, tasks));
  }

  private static void settleGroup(Fleet fleet, List<Arrival> group, List<Task> tasks) {
    List<RowTree> trees = trees(fleet, group);
    long firstCut = group.getFirst().presentFrom;
    for (Task task : tasks) {
      if (task.cut >= firstCut) {
        Tally sum = new Tally();
        for (RowTree tree : trees) {
          tree.tally(task.probe, task.cut, sum);
        }
        synchronized (task.probe) {
          task.probe.settled().add(sum);
        }
      }
    }
  }

  /** Late and back-dated rows would stretch every node's span of time, so they are kept apart. */
  private static List<RowTree> trees(Fleet fleet, List<Arrival> group) {
    var byAge = List.of(new RowTree.Builder(), new RowTree.Builder(), new RowTree.Builder());
    for (Arrival arrival : group) {
      for (Row row : fleet.rows(arrival.batch)) {
        long ageMs = arrival.batch.timeMs() - row.timeMs();
        byAge
            .get(ageMs <= Fleet.ON_TIME_MS ? 0 : ageMs <= Fleet.LATE_MS ? 1 : 2)
            .add(row, arrival.presentFrom);
      }
    }
    return byAge.stream().map(RowTree.Builder::build).toList();
  }
}
