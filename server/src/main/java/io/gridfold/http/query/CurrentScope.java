package io.gridfold.http.query;

import io.gridfold.http.exchange.KnownTags;
import io.gridfold.input.text.BadInputException;
import org.jspecify.annotations.Nullable;

/**
 * A watch's scope, by the tags that its dataset has now. Reading many features takes long, so that
 * is tried once for each declaration. The watch's event loop owns it.
 */
final class CurrentScope {
  private Scope scope;
  private KnownTags tried;
  private @Nullable BadInputException unreadable;

  CurrentScope(Scope first) {
    scope = first;
    tried = first.tags();
  }

  /** Throws while it names a tag that the dataset lacks. */
  Scope get() {
    if (tried.haveChanged()) {
      tried = tried.renewed();
      try {
        scope = scope.under(tried);
        unreadable = null;
      } catch (BadInputException e) {
        unreadable = e;
      }
    }
    if (unreadable != null) {
      throw unreadable;
    }
    return scope;
  }
}
