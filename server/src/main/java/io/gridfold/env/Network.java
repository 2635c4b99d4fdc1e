package io.gridfold.env;

import java.util.function.Consumer;

/**
 * Best-effort messages between nodes: any may be lost, delayed, repeated or overtaken, but none is
 * altered. Any thread may send, and sending never blocks.
 */
public interface Network {
  /** Stands for whichever process has the name. No process has this id. */
  long ANY_PROCESS = 0;

  /** Takes the messages that arrive, on the node's main loop. */
  interface Receiver {
    void receive(NodeId from, long process, Message message);
  }

  /** A random number that tells this process from every other of its name, earlier or running. */
  long process();

  /** Starts delivery. Called once. */
  void listen(Receiver receiver);

  /**
   * Tells the one listener, on the main loop, each time a peer has no connection and a new one has
   * failed. A process that ends is thus known within moments, and a paused one or a lost machine
   * only after seconds, if at all. The peer may still be running, so no promise may rest on this.
   */
  void onDisconnected(Consumer<NodeId> listener);

  /**
   * Sends a message, or drops it if the peer is unknown or its queue is full. A node may send to
   * itself.
   */
  void send(NodeId to, Message message);

  /** As above, but no other process of that name gets it. */
  void send(NodeId to, long process, Message message);

  /** Says which process of a name gets what is sent to that name, while it can be reached. */
  void prefer(NodeId node, long process);

  /**
   * Offers a peer's {@code host:port}, or withdraws the offer if that is empty. An address from the
   * configuration, or one that the peer gave when it connected, wins over this one. An unknown name
   * that is itself a {@code host:port} is dialled as such, which is how a seed is reached.
   */
  void learn(NodeId node, String address);
}
