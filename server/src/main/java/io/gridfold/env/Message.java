package io.gridfold.env;

/**
 * An immutable record sent between nodes. Each package lists its own in one sealed interface, and
 * their simple names are their tags on the wire.
 */
public interface Message {
  /**
   * About how many bytes of rows or files this carries. A message with any travels on a connection
   * of its own, so that small ones never queue behind it.
   */
  default int bulkBytes() {
    return 0;
  }
}
