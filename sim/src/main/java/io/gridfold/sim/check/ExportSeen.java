package io.gridfold.sim.check;

import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Selection;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One dataset's readings in an export, collected page by page. The world owns it. */
public final class ExportSeen implements Observation {
  private final String source;
  private final long cut;
  private final List<Box> boxes;
  private final Selected selected;
  private final Set<Reading> exported = new HashSet<>();
  private final BitSet shown = new BitSet();

  public ExportSeen(String source, long cut, List<Box> boxes) {
    this(source, cut, boxes, Selection.ALL);
  }

  /** An export of {@link Box#ALL} selects all. */
  public ExportSeen(String source, long cut, List<Box> boxes, Selection selection) {
    selected = new Selected(selection);
    this.source = source;
    this.cut = cut;
    this.boxes = boxes;
  }

  public void add(Rows rows) {
    for (int i = 0; i < rows.size(); i++) {
      add(readingOf(rows, i));
    }
  }

  public static Reading readingOf(Rows rows, int i) {
    return new Reading(
        rows.sensor(i), rows.timeMillis()[i], rows.latE7()[i], rows.lonE7()[i], rows.valueE6()[i]);
  }

  public void add(Reading reading) {
    if (!exported.add(reading)) {
      throw Invariant.P3_EXACT.broken(this + " repeats " + reading);
    }
    if (Markers.batchOf(reading) >= 0) {
      shown.set(Markers.batchOf(reading));
    }
  }

  @Override
  public long cut() {
    return cut;
  }

  @Override
  public int witnessed() {
    return boxes.contains(Box.ALL) ? Integer.MAX_VALUE : 0;
  }

  @Override
  public BitSet shown() {
    return shown;
  }

  @Override
  public boolean covers(Reading reading) {
    for (Box box : boxes) {
      if (box.lonFromE7() <= reading.lonE7()
          && reading.lonE7() < box.lonUntilE7()
          && box.latFromE7() <= reading.latE7()
          && reading.latE7() < box.latUntilE7()
          && box.fromMillis() <= reading.timeMillis()
          && reading.timeMillis() < box.untilMillis()) {
        return selected.judge(0, reading) != Selected.Verdict.OUT;
      }
    }
    return false;
  }

  @Override
  public Optional<AssertionError> differenceFrom(Stream<Reading> readings) {
    Set<Reading> scanned =
        readings.filter(this::covers).collect(Collectors.toCollection(HashSet::new));
    scanned.removeIf(reading ->
        !exported.contains(reading) && selected.judge(0, reading) == Selected.Verdict.EITHER);
    if (scanned.equals(exported)) {
      return Optional.empty();
    }
    Invariant invariant = witnessed() == 0 ? Invariant.P3_EXACT : Invariant.ATOMIC_REQUESTS;
    return Optional.of(
        invariant.broken(
            this + " lacks " + some(scanned, exported) + " and adds " + some(exported, scanned)));
  }

  private static List<Reading> some(Set<Reading> readings, Set<Reading> except) {
    return readings.stream().filter(reading -> !except.contains(reading)).limit(3).toList();
  }

  @Override
  public String toString() {
    return source + " at cut " + cut + (witnessed() == 0 ? " of " + boxes + selected : "");
  }
}
