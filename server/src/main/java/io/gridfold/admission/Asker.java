package io.gridfold.admission;

import java.util.List;

/**
 * Whose a query is, when the searching is shared out. The numbers are hashes of names, so they mean
 * the same on every node. Two names with one hash only share a line.
 */
public record Asker(int token, int dataset) implements Sharer {
  public static final Asker NOBODY = new Asker(0, 0);

  public static Asker of(String token, String dataset) {
    return new Asker(token.hashCode(), dataset.hashCode());
  }

  @Override
  public List<Integer> groups() {
    return List.of(token);
  }
}
