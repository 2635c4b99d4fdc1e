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
    groups.parallelStream().forEach(group -> settleGroup(fleet, group, claims));
  }

  private static void settleGroup(Fleet fleet, List<Arrival> group, List<Claim> claims) {
    // Late rows would stretch every node's span of time, so they get a tree of their own.
    List<RowTree.Entry> late = new ArrayList<>();
    List<RowTree.Entry> onTime = new ArrayList<>();
    for (Arrival arrival : group) {
      for (Row row : fleet.rows(arrival.batch)) {
        (row.timeMs() < arrival.batch.timeMs() - Fleet.ON_TIME_MS ? late : onTime)
            .add(new RowTree.Entry(row, arrival.presentFrom));
      }
    }
    List<RowTree> trees = List.of(new RowTree(onTime), new RowTree(late));
    late.clear();
    onTime.clear();
    for (Claim claim : claims) {
      if (claim.cut() < group.getFirst().presentFrom) {
        continue;
      }
      for (Probe probe : claim.probes()) {
        Tally sum = new Tally();
        trees.forEach(tree -> tree.tally(probe, claim.cut(), sum));
        synchronized (probe) {
          probe.settled().add(sum);
        }
      }
    }
  }
}
