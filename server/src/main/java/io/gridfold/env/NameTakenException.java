package io.gridfold.env;

/** Another process has this node's name in the ledger. It stops the node. */
public final class NameTakenException extends RuntimeException {
  public NameTakenException(NodeId name, String address) {
    super("the process at " + address + " took the name " + name + " while this one was not heard");
  }
}
