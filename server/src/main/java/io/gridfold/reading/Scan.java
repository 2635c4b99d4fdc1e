package io.gridfold.reading;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/**
 * Which of a box's readings an export, a backup or a hand-over wants whole.
 *
 * @param selection it has one region at most
 * @param sinceCut it gets every reading that was first stored after this cut, and perhaps older
 *     ones
 * @param hours null unless it is a part of a backup
 * @param sensor null for all of them
 */
public record Scan(
    Selection selection, long sinceCut, @Nullable Hours hours, @Nullable String sensor) {
  public static final Scan ALL = of(Selection.ALL);

  public static Scan of(Selection selection) {
    return new Scan(selection, Cuts.EVER, null, null);
  }

  public Scan since(long cut) {
    return new Scan(selection, cut, hours, sensor);
  }

  public Scan during(@Nullable Hours part) {
    return new Scan(selection, sinceCut, part, sensor);
  }

  public Scan ofSensor(@Nullable String id) {
    return new Scan(selection, sinceCut, hours, id);
  }

  /** Whether its reader takes a reading twice, as a backup in a repository does. */
  public boolean mayRepeat() {
    return sinceCut != Cuts.EVER || hours != null;
  }

  public boolean takesTime(long timeMillis) {
    return hours == null || hours.contain(timeMillis);
  }

  /** Its sensor as {@link Rows} hold it. */
  public byte @Nullable [] sensorBytes() {
    return sensor == null ? null : sensor.getBytes(UTF_8);
  }
}
