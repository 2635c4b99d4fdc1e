package io.gridfold.env;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import org.jspecify.annotations.Nullable;

/** A node's name. It outlives restarts, emptied disks and changes of address. */
public record NodeId(@JsonValue String name) implements Comparable<NodeId> {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public NodeId {
    if (name.isEmpty()) {
      throw new IllegalArgumentException("a node's name must not be empty");
    }
  }

  /** A record's own goes through method handles, which the quick compiler leaves slow. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof NodeId node && name.equals(node.name);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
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
