package io.gridfold.env;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** A node's name. It outlives restarts, emptied disks and changes of address. */
public record NodeId(@JsonValue String name) implements Comparable<NodeId> {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public NodeId {
    if (name.isEmpty()) {
      throw new IllegalArgumentException("a node's name must not be empty");
    }
  }

  @Override
  public int compareTo(NodeId other) {
    return name.compareTo(other.name);
  }

  @Override
  public String toString() {
    return name;
  }
}
