package io.gridfold.peer;

import io.gridfold.env.Message;

/** A message that ends a call made through {@link Peers#call}. */
public interface Reply extends Message {
  long call();
}
