package io.gridfold.env;

/**
 * Best-effort messages between nodes: any may be lost, delayed, repeated or overtaken, but none is
 * altered. Any thread may send, and sending never blocks.
 */
public interface Network {
  /** Takes the messages that arrive, on the node's main loop. */
  interface Receiver {
    void receive(NodeId from, Message message);
  }

  /** Starts delivery. Called once. */
  void listen(Receiver receiver);

  /**
   * Sends a message, or drops it if the peer is unknown or its queue is full. A node may send to
   * itself.
   */
  void send(NodeId to, Message message);

  /**
   * Offers a peer's {@code host:port}. An address from the configuration, or one that the peer gave
   * when it connected, wins over this one. An unknown name that is itself a {@code host:port} is
   * dialled as such, which is how a seed is reached.
   */
  void learn(NodeId node, String address);
}
