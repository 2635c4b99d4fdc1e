package io.gridfold.reading;

import org.jspecify.annotations.Nullable;

/**
 * Which of a box's readings an export, a backup or a hand-over wants whole.
 *
 * @param selection it has one region at most
 * @param sinceCut it gets every reading that was first stored after this cut, and perhaps older
 *     ones
 * @param hours null unless it is a part of a backup
 */
public record Scan(Selection selection, long sinceCut, @Nullable Hours hours) {
  public static final Scan ALL = of(Selection.ALL);

  public static Scan of(Selection selection) {
    return new Scan(selection, Cuts.EVER, null);
  }

  public static Scan of(SensorSet sensors) {
    return of(Selection.ALL.ofSensors(sensors));
  }

  public Scan since(long cut) {
    return new Scan(selection, cut, hours);
  }

  public Scan during(@Nullable Hours part) {
    return new Scan(selection, sinceCut, part);
  }

  /** Null for all of them. */
  public @Nullable SensorSet sensors() {
    return selection.sensors();
  }

  /** Whether its reader takes a reading twice, as a backup in a repository does. */
  public boolean mayRepeat() {
    return sinceCut != Cuts.EVER || hours != null;
  }

  public boolean takesTime(long timeMillis) {
    return hours == null || hours.contain(timeMillis);
  }
}
