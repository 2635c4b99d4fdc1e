package io.gridfold.peer;

import io.gridfold.env.Message;

/** Asking whether a node is there. */
public sealed interface PeerMessage extends Message {
  /** Asks for any message in return. */
  record Ping() implements PeerMessage {}

  /** Answers a ping, and says whether the sender has yet to be ready for the first time. */
  record Pong(boolean starting) implements PeerMessage {}
}
