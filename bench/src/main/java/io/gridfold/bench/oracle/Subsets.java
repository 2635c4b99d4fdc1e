package io.gridfold.bench.oracle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides whether some choice of whole requests explains an answer. That is a subset-sum problem,
 * so the search is bounded, and says so when it gives up.
 */
final class Subsets {
  private static final int MOST_STATES = 50_000;
  private static final int MOST_TOTALS = 500_000;
  private static final long MOST_ADDITIONS = 50_000_000;

  enum Finding {
    EXACT,
    /** Between none and all of the requests; there were too many choices to try. */
    WITHIN_BOUNDS,
    WRONG
  }

  private Subsets() {}

  /** Each list of totals has one entry for each window or cell. */
  static Finding explain(List<Totals> answer, List<Totals> certain, List<List<Totals>> doubtful) {
    var fromHereOn = new ArrayList<List<Totals>>();
    fromHereOn.add(Collections.nCopies(answer.size(), Totals.EMPTY));
    for (List<Totals> request : doubtful.reversed()) {
      fromHereOn.addFirst(plus(request, fromHereOn.getFirst()));
    }
    Set<List<Totals>> states = new HashSet<>(List.of(certain));
    long additions = 0;
    for (int i = 0; ; i++) {
      if (states.contains(answer)) {
        return Finding.EXACT;
      }
      List<Totals> rest = fromHereOn.get(i);
      states.removeIf(state -> !within(state, answer) || !within(answer, plus(state, rest)));
      if (states.isEmpty() || i == doubtful.size()) {
        return Finding.WRONG;
      }
      additions += (long) states.size() * answer.size();
      if (states.size() > Math.min(MOST_STATES, MOST_TOTALS / answer.size())
          || additions > MOST_ADDITIONS) {
        return Finding.WITHIN_BOUNDS;
      }
      for (List<Totals> state : List.copyOf(states)) {
        states.add(plus(state, doubtful.get(i)));
      }
    }
  }

  private static List<Totals> plus(List<Totals> left, List<Totals> right) {
    var sum = new ArrayList<Totals>(left.size());
    for (int k = 0; k < left.size(); k++) {
      sum.add(left.get(k).plus(right.get(k)));
    }
    return sum;
  }

  private static boolean within(List<Totals> part, List<Totals> whole) {
    for (int k = 0; k < part.size(); k++) {
      if (!part.get(k).within(whole.get(k))) {
        return false;
      }
    }
    return true;
  }
}
