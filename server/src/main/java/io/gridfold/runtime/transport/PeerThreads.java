package io.gridfold.runtime.transport;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;

/**
 * The threads that the transport runs on.
 *
 * @param main the node's main loop, which carries small messages and delivers all
 * @param resolver looks up host names, which may block
 */
public record PeerThreads(SocketLoop main, SocketLoop bulk, Executor resolver) {
  /** A thread that runs tasks and serves epoll sockets. */
  public interface SocketLoop extends Executor {
    EventLoop events();
  }
}
