package io.gridfold.chaos.check;

import static io.gridfold.chaos.check.Checker.only;

import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.Event.ErasableRead;
import io.gridfold.chaos.history.Event.ErasableWrite;
import io.gridfold.chaos.history.Event.Erasure;
import io.gridfold.chaos.history.Promise;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the dataset whose drivers are erased. A write's row for driver 0 shows whether an export
 * holds it. Each of its other rows is then there just if the write came before that driver's
 * erasure and the export before its drop, or the write came after its lifting.
 */
final class ErasureCheck {
  private static final Erasure NEVER =
      new Erasure(0, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

  private final Map<Integer, Erasure> erasures = new HashMap<>();
  private final Verdict verdict;

  private ErasureCheck(Verdict verdict) {
    this.verdict = verdict;
  }

  static void check(List<Event> events, Verdict verdict) {
    var check = new ErasureCheck(verdict);
    only(Erasure.class, events).forEach(one -> check.erasures.put(one.driver(), one));
    List<ErasableWrite> writes = only(ErasableWrite.class, events);
    writes.stream().filter(write -> write.call().ok()).forEach(check::checkReply);
    only(ErasableRead.class, events).stream()
        .filter(read -> read.call().ok())
        .forEach(read -> check.checkRead(read, writes));
    if (!writes.isEmpty()) {
      verdict.count("erasures", check.erasures.size());
    }
  }

  private void checkReply(ErasableWrite write) {
    long cut = write.call().cut();
    long forbidden = write.drivers().stream().filter(driver -> !isThere(driver, cut, 0)).count();
    verdict.check(Promise.ERASED_ROWS_STAY_ERASED, write.erased() == forbidden, write::toString);
  }

  private boolean isThere(int driver, long writtenCut, long cut) {
    Erasure erasure = erasures.getOrDefault(driver, NEVER);
    return writtenCut <= erasure.cut() ? cut < erasure.dropCut() : writtenCut > erasure.liftedCut();
  }

  private void checkRead(ErasableRead read, List<ErasableWrite> writes) {
    long cut = read.call().cut();
    Map<Integer, Set<Integer>> found = new HashMap<>();
    read.values().forEach((driver, values) -> found.put(driver, new HashSet<>(values)));
    long left = read.values().values().stream().mapToLong(List::size).sum();
    for (ErasableWrite write : writes) {
      boolean sure = write.call().ok() && write.call().cut() <= cut;
      boolean shown = found.getOrDefault(0, Set.of()).contains(write.number());
      long firstCut = write.call().ok() ? write.earliestCut() : 0;
      long lastCut = sure ? write.call().cut() : cut;
      for (int driver : write.drivers()) {
        boolean there = found.getOrDefault(driver, Set.of()).contains(write.number());
        boolean must =
            sure
                ? isThere(driver, lastCut, cut)
                : shown && cut <= erasures.getOrDefault(driver, NEVER).cut();
        boolean may = shown && (isThere(driver, firstCut, cut) || isThere(driver, lastCut, cut));
        left -= there ? 1 : 0;
        if (there ? !may : must) {
          verdict.check(
              there ? Promise.ERASED_ROWS_STAY_ERASED : Promise.SAVED_DATA_IS_NEVER_LOST,
              false,
              () ->
                  "%s is wrong about driver %d of %s, with %s"
                      .formatted(read.call(), driver, write, erasures.get(driver)));
        }
      }
    }
    verdict.check(
        Promise.ERASED_ROWS_STAY_ERASED,
        left == 0,
        () -> read.call() + " has rows that nobody sent");
  }
}
