package io.gridfold.cell;

/**
 * The large arrays that building a run takes. Using them again spares the collector the search for
 * so much room in one piece. A run that was built here is valid until the next one is. One thread
 * uses it at a time.
 */
public final class Workspace {
  public final boolean lasting;
  final Draft draft;
  final Splitter splitter;
  final Image.Writer out;

  /** A {@code lasting} run is for a file, and so worth listing each sensor only once. */
  public Workspace(boolean lasting) {
    this.lasting = lasting;
    draft = new Draft(new Sensors(lasting));
    splitter = new Splitter(draft);
    out = new Image.Writer(!lasting);
  }
}
