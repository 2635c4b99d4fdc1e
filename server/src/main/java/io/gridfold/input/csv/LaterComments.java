package io.gridfold.input.csv;

import io.gridfold.input.row.Batches;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.InputLimits;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the {@code #} lines among the rows of CSV that cannot be readings. They are the comments of
 * a further table if its header follows them, and otherwise bad rows. One thread uses it.
 */
final class LaterComments {
  private final Batches batches;
  private final List<Parsed.BadRow> held = new ArrayList<>(0);

  LaterComments(Batches batches) {
    this.batches = batches;
  }

  void hold(long line, String fault) {
    held.add(new Parsed.BadRow(line, fault));
    if (held.size() >= InputLimits.MAX_TOP_LINES) {
      reject();
    }
  }

  void passOver() {
    batches.passOver(held.size());
    held.clear();
  }

  void reject() {
    if (!held.isEmpty()) {
      held.forEach(row ->
          batches.reject(
              row.line(), row.message() + "; if it is a comment, move it above the header"));
      held.clear();
    }
  }
}
