package io.gridfold.input.row;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Finds a key that the options name for a tag, and that no row has. One row may lack it, so in a
 * form with no header only many rows show a wrong name. Thread-safe.
 */
public final class NamedTags {
  private final ColumnNames names;
  private final AtomicInteger unfound;

  public NamedTags(InputOptions options) {
    names = options.names;
    unfound = new AtomicInteger(names.givenFields() & Field.TAGS);
  }

  public void see(Parsed batch) {
    if (batch.rows().size() > 0) {
      unfound.updateAndGet(fields -> fields & ~batch.foundTags());
    }
  }

  /** The mask of the tags whose keys no row has had. */
  public int unfound() {
    return unfound.get();
  }

  public boolean areFound() {
    return unfound.get() == 0;
  }

  /** Null once each has been found. */
  public @Nullable String fault() {
    int fields = unfound.get();
    return fields == 0
        ? null
        : names.missing(Field.first(fields), "key")
            + ", which may be a path such as a.b, or leave that option out";
  }
}
