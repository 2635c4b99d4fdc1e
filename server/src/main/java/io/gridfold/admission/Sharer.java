package io.gridfold.admission;

import java.util.List;

/** Whom something counts against, where a node shares it out fairly. */
public interface Sharer {
  /** Keys of the groups that it is in, from the widest. All sharers of one thing have as many. */
  List<?> groups();
}
