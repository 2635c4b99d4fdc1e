package io.gridfold.intake.log;

import io.gridfold.intake.log.LogFile.Place;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which of the buffer's records to read again. Each turn takes the last of every file,
 * which shows a file that is gone or cut short, and then some of all the records, round and round.
 * Owned by the main loop.
 */
final class LogScrubber {
  private static final Comparator<Place> IN_ORDER =
      Comparator.comparing(Place::path).thenComparingLong(Place::offset);

  private static final int MOST_RECORDS_PER_TURN = 256;

  private final Predicate<Place> held;
  private final long bytesPerTurn;
  private @Nullable Place last;

  LogScrubber(Predicate<Place> held, long bytesPerTurn) {
    this.held = held;
    this.bytesPerTurn = bytesPerTurn;
  }

  /** Takes each file's records, oldest first. */
  List<Place> next(Collection<List<Place>> files) {
    var chosen = new ArrayList<Place>();
    files.forEach(file -> file.reversed().stream().filter(held).findFirst().ifPresent(chosen::add));
    long room = bytesPerTurn;
    for (List<Place> file : files) {
      int at = last == null ? -1 : Collections.binarySearch(file, last, IN_ORDER);
      for (Place place : file.subList(at >= 0 ? at + 1 : -at - 1, file.size())) {
        if (room <= 0) {
          return chosen;
        }
        last = place;
        if (held.test(place)) {
          chosen.add(place);
          room -= Math.max(place.length(), bytesPerTurn / MOST_RECORDS_PER_TURN);
        }
      }
    }
    last = null;
    return chosen;
  }
}
