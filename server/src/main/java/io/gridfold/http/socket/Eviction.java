package io.gridfold.http.socket;

import io.gridfold.http.text.HttpError;
import io.netty.channel.Channel;

/** Why a connection must close for another client's sake. Its {@code Connection} acts on it. */
public enum Eviction {
  CONNECTIONS,
  WATCHES,
  BUFFERS;

  /** Any thread may call. On the channel's own loop, its memory is free when this returns. */
  public void of(Channel channel) {
    channel.pipeline().fireUserEventTriggered(this);
  }

  public HttpError refusal(HttpLimits limits) {
    return HttpError.overloaded(
        switch (this) {
          case CONNECTIONS -> limits.describeFull();
          case WATCHES -> "this node has no room for more watches, and this client has most";
          case BUFFERS -> "this node's memory for waiting requests is full";
        });
  }
}
