import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What one answer should be, gathered from all rows. */
final class Expected {
  /** With more batches in doubt, only their first and last so many are tried. */
  private static final int ALL_CHOICES = 12;

  enum Verdict {
    EXACT,
    /** Too many batches were in doubt, and the counts lie between none and all of them. */
    BOUNDED,
    WRONG
  }

  final Log.Answer answer;
  final boolean plain;
  private final Tally[] sure;
  private final Map<Fate, Tally[]> doubts = new HashMap<>(0);

  Expected(Log.Answer answer, boolean plain) {
    this.answer = answer;
    this.plain = plain;
    sure = tallies();
  }

  void gather(Rows rows) {
    Question question = answer.question();
    long[] windows = question.windows();
    if (!rows.meets(windows[0], windows[windows.length - 1], answer.reply().cut())) {
      return;
    }
    synchronized (this) {
      for (int w = 0; w < sure.length; w++) {
        int window = w;
        rows.scan(
            question,
            w,
            answer.reply().cut(),
            plain,
            sure[w],
            fate -> doubts.computeIfAbsent(fate, _ -> tallies())[window]);
      }
    }
  }

  /** The figures must be those of the sure rows and of some whole batches that are in doubt. */
  Verdict judge(long[] got) {
    List<Tally[]> open =
        doubts.entrySet().stream()
            .sorted((a, b) -> Integer.compare(a.getKey().batch.id(), b.getKey().batch.id()))
            .map(Map.Entry::getValue)
            .toList();
    int size = open.size();
    if (size <= ALL_CHOICES) {
      for (int choice = 0; choice < 1 << size; choice++) {
        List<Tally[]> chosen = new ArrayList<>();
        for (int i = 0; i < size; i++) {
          if ((choice >> i & 1) == 1) {
            chosen.add(open.get(i));
          }
        }
        if (gives(chosen, got)) {
          return Verdict.EXACT;
        }
      }
      return Verdict.WRONG;
    }
    for (int i = 0; i <= size; i++) {
      if (gives(open.subList(0, i), got) || gives(open.subList(i, size), got)) {
        return Verdict.EXACT;
      }
    }
    for (int w = 0; w < sure.length; w++) {
      long count = got[w * got.length / sure.length];
      if (count < sure[w].count || count > count(open, w)) {
        return Verdict.WRONG;
      }
    }
    return Verdict.BOUNDED;
  }

  @Override
  public String toString() {
    return "want %s and %d batches in doubt, got %s"
        .formatted(
            Arrays.toString(figures(List.of())), doubts.size(), Arrays.toString(answer.figures()));
  }

  private boolean gives(List<Tally[]> chosen, long[] got) {
    return count(chosen, 0) == got[0] && Arrays.equals(figures(chosen), got);
  }

  private long count(List<Tally[]> chosen, int window) {
    long count = sure[window].count;
    for (Tally[] batch : chosen) {
      count += batch[window].count;
    }
    return count;
  }

  private long[] figures(List<Tally[]> chosen) {
    Tally[] all = tallies();
    for (int w = 0; w < all.length; w++) {
      all[w].add(sure[w]);
      for (Tally[] batch : chosen) {
        all[w].add(batch[w]);
      }
    }
    return Arrays.stream(all)
        .flatMapToLong(tally -> Arrays.stream(tally.figures(answer.question().kind())))
        .toArray();
  }

  private Tally[] tallies() {
    Tally[] tallies = new Tally[answer.question().windows().length / 2];
    Arrays.setAll(tallies, _ -> new Tally());
    return tallies;
  }
}
