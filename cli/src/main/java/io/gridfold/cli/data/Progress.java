package io.gridfold.cli.data;

import java.io.Console;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Shows how far a transfer is on standard error, from a thread of its own: as a bar on a terminal,
 * and as a line every 10 seconds in a log.
 */
public final class Progress implements AutoCloseable {
  private static final boolean TERMINAL =
      Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  private static final String CLEAR_LINE = TERMINAL ? "\r\033[K" : "";
  private static final int BAR_CHARS = 24;

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final long startNanos = System.nanoTime();
  private final LongSupplier readings;
  private final DoubleSupplier share;
  private volatile boolean paused;

  /**
   * Starts to show.
   *
   * @param share from 0 to 1, or NaN if the size is unknown
   */
  @SuppressWarnings("FutureReturnValueIgnored") // a failed display stops nothing
  Progress(LongSupplier readings, DoubleSupplier share) {
    this.readings = readings;
    this.share = share;
    long millis = TERMINAL ? 200 : 10_000;
    timer.scheduleAtFixedRate(this::draw, millis, millis, TimeUnit.MILLISECONDS);
  }

  /** Prints a line on standard error, in place of the bar. */
  public static void say(String line) {
    System.err.println(CLEAR_LINE + line);
  }

  public static String count(long number, String noun) {
    return number(number) + " " + noun + (number == 1 ? "" : "s");
  }

  static String number(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  /** The readings so far and the time that they took. */
  String summary() {
    return summary(count(readings.getAsLong(), "reading"));
  }

  /** The same, with other words for the readings. */
  String summary(String counted) {
    return String.format(Locale.ROOT, "%s in %.1f s", counted, seconds());
  }

  /** Shows nothing while the user is asked something. */
  void pausedFor(Runnable question) {
    paused = true;
    System.err.print(CLEAR_LINE);
    question.run();
    paused = false;
  }

  @Override
  public void close() {
    timer.close();
    System.err.print(CLEAR_LINE);
  }

  private double seconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private void draw() {
    if (paused) {
      return;
    }
    long done = readings.getAsLong();
    String line = String.format(Locale.ROOT, "%,d readings, %,.0f/s", done, done / seconds());
    double part = Math.min(1, share.getAsDouble());
    if (part > 0) {
      int filled = (int) (part * BAR_CHARS);
      String bar = "#".repeat(filled) + "-".repeat(BAR_CHARS - filled);
      double left = seconds() * (1 - part) / part;
      line =
          String.format(Locale.ROOT, "[%s] %3.0f%% %s, %.0f s left", bar, 100 * part, line, left);
    }
    System.err.print(CLEAR_LINE + line + (TERMINAL ? "" : "\n"));
  }
}
