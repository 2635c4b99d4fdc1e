package io.gridfold.chaos.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.Event.Delete;
import io.gridfold.chaos.history.Event.Duty;
import io.gridfold.chaos.history.Event.End;
import io.gridfold.chaos.history.Event.Incident;
import io.gridfold.chaos.history.Event.Listing;
import io.gridfold.chaos.history.Event.Read;
import io.gridfold.chaos.history.Event.Request;
import io.gridfold.chaos.history.Event.Retain;
import io.gridfold.chaos.history.Event.Start;
import io.gridfold.chaos.history.Event.Write;
import io.gridfold.chaos.history.Promise;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Runs every check on a record. */
public final class Checker {
  private final List<Event> events;
  private final Verdict verdict = new Verdict();

  private Checker(List<Event> events) {
    this.events = events;
  }

  public static Verdict check(List<Event> events) {
    return new Checker(events).run();
  }

  static <T> List<T> only(Class<T> type, List<? extends Event> events) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private Verdict run() {
    List<Request> requests = only(Request.class, events);
    var order = new CutOrder(requests.stream().map(Request::call).toList());
    order.check(verdict);
    ClusterCheck.check(
        only(Event.ClusterNamed.class, events),
        requests.stream().map(request -> request.call().node()).collect(toSet()),
        verdict);
    only(Write.class, events).forEach(write -> ReplyCheck.checkWrite(write, verdict));
    ReplyCheck.checkReads(only(Read.class, events), verdict);
    List<Duty> duties = only(Duty.class, events);
    List<Event.Unsent> unsent = only(Event.Unsent.class, events);
    duties.forEach(duty -> DutyCheck.check(duty, requests, unsent, verdict));
    for (Incident incident : only(Incident.class, events)) {
      verdict.check(
          incident.promise(), false, () -> incident.atMicros() + " us: " + incident.text());
    }
    for (Event.Healed _ : only(Event.Healed.class, events)) {
      verdict.kept(Promise.THE_CLUSTER_HEALS);
      // Without duties the nodes were somebody else's, and an exit looks like their fault.
      if (!duties.isEmpty()) {
        verdict.kept(Promise.NODES_STAY_UP);
      }
    }
    checkDatasets(order);
    ErasureCheck.check(events, verdict);
    long explained = verdict.counted(DatasetCheck.EXPLAINED);
    long undecided = verdict.counted(DatasetCheck.UNDECIDED);
    verdict.check(
        Promise.THE_RUN_PROVES_SOMETHING,
        !only(End.class, events).isEmpty() && explained > 0 && undecided * 100 <= explained,
        () -> "a run must reach its read-back, and leave at most 1% of its answers undecided");
    return verdict;
  }

  private void checkDatasets(CutOrder order) {
    Start start = only(Start.class, events).getFirst();
    var fleet = new Fleet(start.seed());
    Map<String, List<Write>> writes =
        only(Write.class, events).stream().collect(groupingBy(write -> write.batch().dataset()));
    Map<String, List<Read>> reads =
        only(Read.class, events).stream().collect(groupingBy(read -> read.query().dataset()));
    Map<String, List<Delete>> deletes =
        only(Delete.class, events).stream().collect(groupingBy(Delete::dataset));
    Map<String, List<Retain>> retains =
        only(Retain.class, events).stream().collect(groupingBy(Retain::dataset));
    List<Listing> listings =
        only(Listing.class, events).stream()
            .filter(listing -> listing.call().ok())
            .sorted(Comparator.comparingLong(listing -> listing.call().cut()))
            .toList();
    var datasets = new TreeSet<>(writes.keySet());
    datasets.addAll(reads.keySet());
    for (String name : datasets) {
      List<Write> written = writes.getOrDefault(name, List.of());
      List<Read> read = reads.getOrDefault(name, List.of());
      var horizons =
          new Horizons(
              name, listings, retains.getOrDefault(name, List.of()), start, order, verdict);
      List<Era> eras = Era.of(written, deletes.getOrDefault(name, List.of()), order);
      var check = new DatasetCheck(name, fleet, eras, horizons, verdict);
      check.checkExistence(read, listings, order);
      written.forEach(write -> ExpiryCheck.check(write, fleet, horizons, verdict));
      if (horizons.mayFall()) {
        new BackfillCheck(fleet, horizons, order, written, read).check(verdict);
      } else {
        check.checkContents(read);
      }
    }
  }
}
