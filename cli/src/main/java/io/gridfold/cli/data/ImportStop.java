package io.gridfold.cli.data;

import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Lets an import that gets SIGTERM or Ctrl-C send the rows that it has taken from a pipe, since
 * nobody can read those again, and says what became of them. Thread-safe.
 */
final class ImportStop implements AutoCloseable {
  /** Docker kills a process ten seconds after it has asked it to end. */
  private static final Duration SENDING = Duration.ofSeconds(5);

  private static final Duration COUNTING = Duration.ofSeconds(2);

  private final Uploader uploader;
  private final ImportRun run;
  private final Thread hook = new Thread(this::stop);
  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile boolean givenUp;

  ImportStop(Uploader uploader, ImportRun run) {
    this.uploader = uploader;
    this.run = run;
    if (run.hasPipe()) {
      Runtime.getRuntime().addShutdownHook(hook);
    }
  }

  /** Runs a step that waits for the cluster. Once there is no time left, rows are only counted. */
  void unlessGivenUp(Runnable step) {
    try {
      if (!givenUp) {
        step.run();
      }
    } catch (RuntimeException e) {
      if (!givenUp) {
        throw e;
      }
    }
  }

  private void stop() {
    run.stop();
    if (!endsWithin(SENDING)) {
      givenUp = true;
      uploader.close();
    }
    String rest = endsWithin(COUNTING) ? "" : ", with any that were not yet read";
    long dropped = run.goodRows() - uploader.acknowledgedRows() - uploader.unstoredRows();
    var losses = new ArrayList<String>();
    if (dropped != 0 || !rest.isEmpty()) {
      losses.add(
          Progress.count(dropped, "reading") + " that the cluster had not acknowledged" + rest);
    }
    if (run.droppedLines() > 0) {
      losses.add(Progress.count(run.droppedLines(), "row") + " that could not be read");
    }
    if (run.droppedUncounted()) {
      losses.add("the rest of the input, whose rows could not be counted");
    }
    Progress.say(
        "stopped: imported "
            + Progress.count(uploader.acknowledgedRows(), "reading")
            + uploader.unstoredNote()
            + "; dropped "
            + (losses.isEmpty() ? "none" : String.join(", and ", losses))
            + run.skippedNote());
  }

  private boolean endsWithin(Duration time) {
    try {
      return closed.await(time.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      return false;
    }
  }

  @Override
  public void close() {
    closed.countDown();
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // It is running.
    }
  }
}
