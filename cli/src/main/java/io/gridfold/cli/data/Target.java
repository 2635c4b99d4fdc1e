package io.gridfold.cli.data;

import java.util.function.Supplier;

/**
 * The one dataset that a command loads, whose tags may grow meanwhile. A later dataset of the same
 * name is another, which lacks what was loaded so far. One thread uses it.
 */
public final class Target {
  private final String name;
  private final Supplier<Declaration> cluster;
  private Declaration known;

  public Target(String name, Supplier<Declaration> cluster) {
    this.name = name;
    this.cluster = cluster;
    known = cluster.get();
  }

  public Declaration declaration() {
    return known;
  }

  /** Asks again, and says whether the tags have grown. Fails if the dataset was deleted. */
  public boolean refresh() {
    Declaration before = known;
    Declaration now = cluster.get();

    if ((before.exists() && !now.exists())
        || (before.id() != null && !before.id().equals(now.id()))
        || !now.tags().includes(before.tags())) {
      throw deleted();
    }
    known = now;
    return !now.tags().equals(before.tags());
  }

  /** As {@link #refresh}, after a write that has made the dataset. */
  public void refreshOnceMade() {
    refresh();
    if (!known.exists()) {
      throw deleted();
    }
  }

  /** The same, given that write's cut. A dataset that was made after it lacks its rows. */
  void refreshOnceMadeBy(long cut) {
    refreshOnceMade();
    if (known.sinceCut() > cut) {
      throw deleted();
    }
  }

  private IllegalStateException deleted() {
    return new IllegalStateException(
        "stopped, since the dataset "
            + name
            + " was deleted, with its tags and all that was loaded so far");
  }
}
