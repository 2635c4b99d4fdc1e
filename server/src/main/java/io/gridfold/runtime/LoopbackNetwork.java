package io.gridfold.runtime;

import io.gridfold.env.Loop;
import io.gridfold.env.Message;
import io.gridfold.env.Network;
import io.gridfold.env.NodeId;
import io.gridfold.env.Wire;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * The network of a node that has no peers. It hands the node its own messages, by way of the bytes
 * that a peer would get.
 */
final class LoopbackNetwork implements Network {
  private final long process = new SplittableRandom().nextLong(1, Long.MAX_VALUE);
  private final Loop loop;
  private volatile Receiver receiver = (_, _, _) -> {};

  LoopbackNetwork(Loop loop) {
    this.loop = loop;
  }

  @Override
  public long process() {
    return process;
  }

  @Override
  public void listen(Receiver listener) {
    receiver = listener;
  }

  @Override
  public void send(NodeId to, Message message) {
    byte[] bytes = Wire.encode(message);
    loop.execute(() -> receiver.receive(to, process(), Wire.decode(bytes, message.getClass())));
  }

  @Override
  public void send(NodeId to, long process, Message message) {
    send(to, message);
  }

  @Override
  public void onDisconnected(Consumer<NodeId> listener) {}

  @Override
  public void prefer(NodeId node, long process) {}

  @Override
  public void learn(NodeId node, String address) {}
}
