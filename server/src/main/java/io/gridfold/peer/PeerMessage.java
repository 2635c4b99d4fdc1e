package io.gridfold.peer;

import io.gridfold.env.Message;

/** Asking whether a node is there. */
public sealed interface PeerMessage extends Message {
  /** Asks for any message in return. */
  record Ping() implements PeerMessage {}

  /** Answers a ping. */
  record Pong() implements PeerMessage {}
}
