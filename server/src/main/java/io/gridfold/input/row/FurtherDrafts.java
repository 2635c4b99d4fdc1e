package io.gridfold.input.row;

import java.util.Arrays;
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
  private final KeyChoice[] choices;

  /** For each, the mask of the fields that the row has had a column or key for. */
  private final int[] held;

  FurtherDrafts(List<InputOptions> options, Function<InputOptions, RowDraft> draft) {
    drafts = options.stream().map(draft).toArray(RowDraft[]::new);
    choices = options.stream().map(_ -> new KeyChoice()).toArray(KeyChoice[]::new);
    held = new int[drafts.length];
  }

  public boolean isEmpty() {
    return drafts.length == 0;
  }

  /** Takes a key's value, and says whether any of them has read it. */
  public boolean offer(InputKey key, Cell cell) {
    boolean taken = false;
    for (int at = 0; at < key.further().size(); at++) {
      taken |= read(at, choices[at].offer(key.further().get(at)), cell);
    }
    return taken;
  }

  /** Takes a column's cell for one of them, and says whether it has read it. */
  public boolean read(int at, int fields, Cell cell) {
    held[at] |= fields & Field.OWN;
    for (int mask = fields & Field.OWN; mask != 0; mask &= mask - 1) {
      cell.read(drafts[at], Field.first(mask));
    }
    return (fields & Field.OWN) != 0;
  }

  /** Says that the row lacks a key which one of them needs, if so. */
  public @Nullable String lackedKey(String noun) {
    for (int at = 0; at < drafts.length; at++) {
      InputOptions options = drafts[at].options;
      int lacked = options.missingKeysBeside(held[at]) & Field.OWN;
      if (lacked != 0) {
        return options.names.missing(Field.first(lacked), noun);
      }
    }
    return null;
  }

  /** See {@link RowDraft#complete}. */
  void complete() {
    for (int at = 0; at < drafts.length; at++) {
      drafts[at].failTied(choices[at].tied() & Field.OWN);
      drafts[at].complete(held[at] | ~Field.OWN);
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
    for (int at = 0; at < drafts.length; at++) {
      drafts[at].discard();
      choices[at].beginRow();
    }
    Arrays.fill(held, 0);
  }
}
