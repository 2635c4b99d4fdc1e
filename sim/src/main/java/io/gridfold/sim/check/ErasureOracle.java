package io.gridfold.sim.check;

import io.gridfold.api.Erasure;
import io.gridfold.api.Service.Written;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks a dataset with erasures, once a run is over. A write that counts at some cut stores the
 * rows that no erasure then forbids, and each stays until the drop of a later erasure that matches
 * it. Where that cut is in doubt, an answer must lie between the least and the most that it could
 * mean. The world owns it.
 */
public final class ErasureOracle {
  /** With no sensors it takes every one. */
  public record Rule(Box box, long minE6, long maxE6, Set<String> sensors) {
    public boolean matches(Reading one) {
      return box.contains(one.lonE7(), one.latE7(), one.timeMillis())
          && one.valueE6() >= minE6
          && one.valueE6() <= maxE6
          && (sensors.isEmpty() || sensors.contains(one.sensor()));
    }
  }

  /** One request. */
  public static final class Write {
    public final List<Reading> readings;
    public @Nullable Written reply;
    public boolean refused;

    /** The number of its marker, which no rule matches, or -1. */
    private final int marker;

    private final long floorCut;

    private Write(List<Reading> readings, int marker, long floorCut) {
      this.readings = readings;
      this.marker = marker;
      this.floorCut = floorCut;
    }
  }

  /** The readings that an answer must have, and those that it may. */
  private record Range(Set<Reading> least, Set<Reading> most) {}

  private record Seen(long cut, BitSet markers, Predicate<Range> fits, String text) {}

  private final Map<String, Rule> rules = new HashMap<>();
  private final Map<String, Erasure> erasures = new LinkedHashMap<>();
  private final List<Write> writes = new ArrayList<>();
  private final List<Seen> answers = new ArrayList<>();

  public void ask(String name, Rule rule) {
    rules.put(name, rule);
  }

  /** Takes an erasure as the newest state of the ledger has it. */
  public void see(Erasure erasure) {
    erasures.put(erasure.name(), erasure);
  }

  public Collection<Erasure> erasures() {
    return erasures.values();
  }

  public Write lastWrite() {
    return writes.getLast();
  }

  public int writeCount() {
    return writes.size();
  }

  /** With a marker, a query shows whether it counts. Without, all its rows may be erased. */
  public Write send(List<Reading> readings, boolean marked, long floorCut) {
    var all = new ArrayList<>(readings);
    if (marked) {
      all.add(Markers.of(0, writes.size(), readings.getFirst().timeMillis()));
    }
    writes.add(new Write(all, marked ? writes.size() : -1, floorCut));
    return writes.getLast();
  }

  public void seeExport(String source, long cut, List<Reading> readings) {
    var markers = new BitSet();
    readings.stream().mapToInt(Markers::batchOf).filter(n -> n >= 0).forEach(markers::set);
    var found = new HashSet<>(readings);
    if (found.size() < readings.size()) {
      throw Invariant.P3_EXACT.broken(source + " has a reading twice");
    }
    Predicate<Range> fits =
        range -> {
          range.least.stream()
              .filter(one -> !found.contains(one))
              .forEach(one -> fail(Invariant.P1_NOTHING_LOST, source + " lacks " + one, cut));
          found.stream()
              .filter(one -> !range.most.contains(one))
              .forEach(one -> fail(Invariant.ERASED_STAYS_ERASED, source + " has " + one, cut));
          return true;
        };
    answers.add(new Seen(cut, markers, fits, source));
  }

  /** Takes the totals of a box, whose values are never negative. */
  public void seeTotals(
      String source, long cut, BitSet markers, Box box, LongSummaryStatistics found) {
    Predicate<Range> fits =
        range ->
            isWithin(totals(range.least, box), found) && isWithin(found, totals(range.most, box));
    answers.add(new Seen(cut, markers, fits, source + " gave " + found + " for " + box));
  }

  private static LongSummaryStatistics totals(Set<Reading> readings, Box box) {
    return readings.stream()
        .filter(one -> box.contains(one.lonE7(), one.latE7(), one.timeMillis()))
        .mapToLong(Reading::valueE6)
        .summaryStatistics();
  }

  private static boolean isWithin(LongSummaryStatistics part, LongSummaryStatistics whole) {
    return part.getCount() <= whole.getCount()
        && part.getSum() <= whole.getSum()
        && part.getMin() >= whole.getMin()
        && part.getMax() <= whole.getMax();
  }

  /** Returns how many answers had just one right value. */
  public int check() {
    writes.forEach(this::checkReply);
    int exact = 0;
    for (Seen answer : answers) {
      var range = new Range(new HashSet<>(), new HashSet<>());
      writes.forEach(write -> add(write, answer, range));
      if (!answer.fits.test(range)) {
        fail(Invariant.ERASED_STAYS_ERASED, answer.text + ", which no scan gives", answer.cut);
      }
      exact += range.least.size() == range.most.size() ? 1 : 0;
    }
    return exact;
  }

  /** One that stores nothing has no cut of its own, and may name that of the erasure. */
  private void checkReply(Write write) {
    if (write.reply instanceof Written reply
        && reply.erased() != forbidden(write, reply.cut())
        && !(reply.erased() == write.readings.size()
            && reply.erased() == forbidden(write, reply.cut() + 1))) {
      fail(Invariant.ERASED_STAYS_ERASED, write.readings + " got " + reply, reply.cut());
    }
  }

  private long forbidden(Write write, long cut) {
    return write.readings.stream().filter(one -> !stays(one, cut, 0)).count();
  }

  private void add(Write write, Seen answer, Range range) {
    boolean sure = write.reply != null && write.reply.cut() <= answer.cut;
    long firstCut = write.reply != null ? write.reply.earliestCut() : write.floorCut + 1;
    boolean possible = !write.refused && firstCut <= answer.cut;
    boolean shown = write.marker >= 0 && answer.markers.get(write.marker);
    if (write.marker >= 0 && (shown ? !possible : sure)) {
      fail(Invariant.P2_READS_SEE_WRITES, answer.text + " and " + write.readings, answer.cut);
    }
    if (!(write.marker >= 0 ? shown : possible)
        || (write.reply != null
            && write.reply.erased() == write.readings.size()
            && firstCut == write.reply.cut())) {
      return;
    }
    long lastCut = write.reply == null ? answer.cut : Math.min(write.reply.cut(), answer.cut);
    var cuts = new TreeSet<>(List.of(firstCut, lastCut));
    erasures.values().forEach(one -> cuts.addAll(List.of(one.cut() + 1, one.liftedCut() + 1)));
    Set<Long> possibleCuts = cuts.subSet(firstCut, lastCut + 1);
    for (Reading one : write.readings) {
      if (possibleCuts.stream().anyMatch(cut -> stays(one, cut, answer.cut))) {
        range.most.add(one);
        if (sure
            ? stays(one, lastCut, answer.cut)
            : shown && possibleCuts.stream().allMatch(cut -> stays(one, cut, answer.cut))) {
          range.least.add(one);
        }
      }
    }
  }

  /** Whether a reading that a cut has added is still there at another. */
  private boolean stays(Reading reading, long addedCut, long cut) {
    for (Erasure erasure : erasures.values()) {
      boolean gone =
          addedCut <= erasure.cut()
              ? erasure.dropCut() > 0 && erasure.dropCut() <= cut
              : erasure.liftedCut() == 0 || addedCut <= erasure.liftedCut();
      if (gone && rules.get(erasure.name()) instanceof Rule rule && rule.matches(reading)) {
        return false;
      }
    }
    return true;
  }

  private void fail(Invariant invariant, String what, long cut) {
    List<String> cuts =
        erasures.values().stream()
            .map(one ->
                "%s %s: %d, %d, %d, %d"
                    .formatted(
                        one.name(),
                        rules.get(one.name()),
                        one.cut(),
                        one.dropCut(),
                        one.doneCut(),
                        one.liftedCut()))
            .toList();
    throw invariant.broken(what + " at cut " + cut + ", with the erasures " + cuts);
  }
}
