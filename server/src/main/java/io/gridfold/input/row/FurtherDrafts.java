package io.gridfold.input.row;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The row being read, for the datasets after the first of a list. Each has a draft of its own,
 * which takes only the {@link Field#OWN value and the tags}. The first dataset's draft has the
 * rest, and ends the row for all. One thread uses it.
 */
public final class FurtherDrafts {
  /** Gives the cell at hand to a draft, as one of its fields. */
  public interface Cell {
    void read(RowDraft draft, Field field);
  }

  static final FurtherDrafts NONE =
      new FurtherDrafts(
          List.of(),
          _ -> {
            throw new IllegalStateException();
          });

  final RowDraft[] drafts;

  FurtherDrafts(List<InputOptions> options, Function<InputOptions, RowDraft> draft) {
    drafts = options.stream().map(draft).toArray(RowDraft[]::new);
  }

  public boolean isEmpty() {
    return drafts.length == 0;
  }

  /** Takes a column's cell for one of them. */
  public void read(int at, int fields, Cell cell) {
    drafts[at].read(fields & Field.OWN, cell);
  }

  /** Says that the row lacks a key which one of them needs, if so. */
  public @Nullable String lackedKey(String noun) {
    for (RowDraft draft : drafts) {
      InputOptions options = draft.options;
      int lacked = options.missingKeysBeside(draft.held()) & Field.OWN;
      if (lacked != 0) {
        return options.names.missing(Field.first(lacked), noun);
      }
    }
    return null;
  }

  /** See {@link RowDraft#complete}. */
  void complete() {
    for (RowDraft draft : drafts) {
      draft.complete(draft.held() | ~Field.OWN);
    }
  }

  /** What is wrong with the first bad value or tag, if any. */
  @Nullable String fault() {
    for (RowDraft draft : drafts) {
      if (draft.isFaulty()) {
        return draft.fieldFault();
      }
    }
    return null;
  }

  boolean lackValues() {
    for (RowDraft draft : drafts) {
      if (!draft.lacksValues()) {
        return false;
      }
    }
    return true;
  }

  void discard() {
    for (RowDraft draft : drafts) {
      draft.discard();
    }
  }
}
