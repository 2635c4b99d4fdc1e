package io.gridfold.chaos.check;

import static io.gridfold.chaos.history.Promise.RETENTION_HAPPENS_AT_A_CUT;

import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event.Kept;
import io.gridfold.chaos.history.Event.Listing;
import io.gridfold.chaos.history.Event.Retain;
import io.gridfold.chaos.history.Event.Start;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Bounds on one dataset's horizon at every cut. They are exact at the listings, and between two
 * that agree. It checks that each listing follows from the one before and the changes between them.
 */
final class Horizons {
  /** How old the clock reading behind a horizon may be. */
  private static final long STALE_MS = 10_000;

  private static final long NO_END = Long.MAX_VALUE;

  /** The least and the most that a horizon can have been. */
  record Bounds(long lowMs, long highMs) {
    Bounds min(Bounds other) {
      return new Bounds(Math.min(lowMs, other.lowMs), Math.min(highMs, other.highMs));
    }

    Bounds max(Bounds other) {
      return new Bounds(Math.max(lowMs, other.lowMs), Math.max(highMs, other.highMs));
    }
  }

  /** A change of retention, and the cuts at which it can have happened. */
  private record Command(Retain retain, long firstCut, long lastCut) {
    boolean isAcknowledged() {
      return retain.call().ok();
    }
  }

  /** A retention that may be in force from one cut, and is not from another. */
  private record Term(long fromCut, long untilCut, long retentionMs, Bounds bounds) {}

  private final Start start;
  private final List<Command> commands = new ArrayList<>();
  private final NavigableMap<Long, Bounds> fromCut = new TreeMap<>();
  private Kept last = new Kept(0, 0);
  private long lastCut = Call.NO_CUT;
  private boolean mayFall;

  /** The listings must have succeeded, and come in the order of their cuts. */
  Horizons(
      String dataset,
      List<Listing> listings,
      List<Retain> retains,
      Start start,
      CutOrder order,
      Verdict verdict) {
    this.start = start;
    retains.stream()
        .filter(retain -> !retain.call().refused())
        .forEach(retain -> commands.add(command(retain, retains, order)));
    fromCut.put(lastCut, new Bounds(0, 0));
    for (Listing listing : listings) {
      if (listing.datasets().get(dataset) instanceof Kept kept) {
        Kept before = last;
        verdict.check(
            RETENTION_HAPPENS_AT_A_CUT,
            advance(listing.call(), kept),
            () -> "%s had %s, and no change explains %s".formatted(dataset, before, listing));
      }
    }
    if (!commands.isEmpty()) {
      put(lastCut + 1, new Bounds(mayFall ? 0 : last.horizonMs(), Long.MAX_VALUE));
    }
  }

  /** A change with no reply may happen until a later one has been acknowledged. */
  private static Command command(Retain retain, List<Retain> all, CutOrder order) {
    Call call = retain.call();
    if (call.ok()) {
      return new Command(retain, call.cut(), call.cut());
    }
    long nextCut =
        all.stream()
            .map(Retain::call)
            .filter(later -> later.ok() && later.startMicros() > call.endMicros())
            .mapToLong(Call::cut)
            .min()
            .orElse(NO_END);
    return new Command(retain, order.before(call) + 1, nextCut - 1);
  }

  boolean mayFall() {
    return mayFall;
  }

  Bounds at(long cut) {
    return fromCut.floorEntry(cut).getValue();
  }

  /** Whether the horizon may have lain between two readings' times, at this cut or before. */
  boolean mayLieIn(long firstMs, long lastMs, long cut) {
    return fromCut.headMap(cut, true).values().stream()
        .anyMatch(bounds -> bounds.highMs > firstMs && bounds.lowMs <= lastMs);
  }

  /** For each earlier cut, by its floor key, the highest horizon from there up to this cut. */
  NavigableMap<Long, Bounds> highestUpTo(long cut) {
    var highest = new TreeMap<Long, Bounds>();
    var sofar = new Bounds(0, 0);
    for (var entry : fromCut.headMap(cut, true).descendingMap().entrySet()) {
      sofar = sofar.max(entry.getValue());
      highest.put(entry.getKey(), sofar);
    }
    return highest;
  }

  /** Bounds the cuts up to a listing's, and says whether what it shows is lawful. */
  private boolean advance(Call listing, Kept kept) {
    if (listing.cut() == lastCut) {
      return kept.equals(last);
    }
    List<Term> terms = terms(listing, kept);
    var turns = new TreeSet<Long>();
    terms.forEach(term -> turns.addAll(List.of(term.fromCut, term.untilCut)));
    for (long cut : turns.headSet(listing.cut())) {
      List<Bounds> possible = inForce(terms, cut).stream().map(Term::bounds).toList();
      long lowMs = possible.stream().mapToLong(Bounds::lowMs).min().orElseThrow();
      long highMs = possible.stream().mapToLong(Bounds::highMs).max().orElseThrow();
      if (possible.size() == 1 && terms.stream().allMatch(term -> term.fromCut <= cut)) {
        // With no change to come, it goes straight to the listed horizon.
        highMs = Math.max(lowMs, kept.horizonMs());
        lowMs = Math.min(lowMs, kept.horizonMs());
      }
      put(cut, new Bounds(lowMs, highMs));
    }
    put(listing.cut(), new Bounds(kept.horizonMs(), kept.horizonMs()));
    // Two slow clocks take a horizon back with them, but only if they can be off by over a step.
    boolean slowed =
        2 * start.skewMs() > stepMs(kept.retentionMs()) && kept.horizonMs() < last.horizonMs();
    long lowestMs = slowed ? lowestMs(listing, kept.retentionMs()) : Long.MAX_VALUE;
    mayFall |= slowed;
    last = kept;
    lastCut = listing.cut();
    return kept.horizonMs() <= highestMs(listing, kept.retentionMs())
        && inForce(terms, listing.cut()).stream()
            .anyMatch(term ->
                term.retentionMs == kept.retentionMs()
                    && kept.horizonMs() >= Math.min(lowestMs, term.bounds.lowMs));
  }

  /** The retentions that may have been in force since the last listing. */
  private List<Term> terms(Call listing, Kept kept) {
    List<Command> between =
        commands.stream()
            .filter(one -> one.lastCut > lastCut && one.firstCut <= listing.cut())
            .toList();
    boolean changed =
        kept.retentionMs() != last.retentionMs()
            || between.stream().anyMatch(Command::isAcknowledged);
    List<Command> changes = changed ? between : List.of();
    boolean falls = changes.stream().anyMatch(one -> lengthens(one, changes));
    mayFall |= falls;
    long risenMs = highestMs(listing, last.retentionMs());
    boolean stepped = risenMs - last.horizonMs() >= stepMs(last.retentionMs());
    var terms = new ArrayList<Term>();
    terms.add(
        new Term(
            lastCut + 1,
            nextAcknowledged(lastCut, changes),
            last.retentionMs(),
            new Bounds(last.horizonMs(), stepped ? risenMs : last.horizonMs())));
    for (Command change : changes) {
      long retentionMs = change.retain.retentionMs();
      long lowMs =
          Math.max(lowestMs(change.retain.call(), retentionMs), falls ? 0 : last.horizonMs());
      terms.add(
          new Term(
              Math.max(lastCut + 1, change.firstCut),
              nextAcknowledged(change.lastCut, changes),
              retentionMs,
              new Bounds(lowMs, highestMs(listing, retentionMs))));
    }
    return terms;
  }

  private static long stepMs(long retentionMs) {
    return Math.clamp(retentionMs / 100, 1_000, 600_000);
  }

  private boolean lengthens(Command change, List<Command> changes) {
    long retentionMs = change.retain.retentionMs();
    return isLonger(retentionMs, last.retentionMs())
        || changes.stream()
            .anyMatch(other ->
                other.firstCut < change.lastCut
                    && isLonger(retentionMs, other.retain.retentionMs()));
  }

  private static boolean isLonger(long retentionMs, long thanMs) {
    return thanMs != 0 && (retentionMs == 0 || retentionMs > thanMs);
  }

  private static long nextAcknowledged(long afterCut, List<Command> changes) {
    return changes.stream()
        .filter(one -> one.isAcknowledged() && one.firstCut > afterCut)
        .mapToLong(Command::firstCut)
        .min()
        .orElse(NO_END);
  }

  private static List<Term> inForce(List<Term> terms, long cut) {
    return terms.stream().filter(term -> term.fromCut <= cut && cut < term.untilCut).toList();
  }

  /** The horizon by the slowest possible clock when a call began. */
  private long lowestMs(Call call, long retentionMs) {
    return horizonMs(call.startMicros() / 1_000 - start.skewMs() - STALE_MS, retentionMs);
  }

  /** The horizon by the fastest possible clock when a call ended. */
  private long highestMs(Call call, long retentionMs) {
    return horizonMs(call.endMicros() / 1_000 + start.skewMs(), retentionMs);
  }

  private long horizonMs(long runMs, long retentionMs) {
    return retentionMs == 0 ? 0 : Math.max(0, start.startedMs() + runMs - retentionMs);
  }

  private void put(long cut, Bounds bounds) {
    if (!bounds.equals(fromCut.lastEntry().getValue())) {
      fromCut.put(cut, bounds);
    }
  }
}
