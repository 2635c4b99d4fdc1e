package io.gridfold.http;

import io.netty.channel.Channel;

/** Why a connection must close for another client's sake. Its {@link Connection} acts on it. */
enum Eviction {
  CONNECTIONS,
  WATCHES,
  BUFFERS;

  /** Any thread may call. On the channel's own loop, its memory is free when this returns. */
  void of(Channel channel) {
    channel.pipeline().fireUserEventTriggered(this);
  }

  HttpError refusal(HttpLimits limits) {
    return HttpError.overloaded(
        switch (this) {
          case CONNECTIONS -> limits.describeFull();
          case WATCHES -> "this node has no room for more watches, and this client has most";
          case BUFFERS -> "this node's memory for waiting requests is full";
        });
  }
}
