package io.gridfold.runtime.transport;

import io.gridfold.env.Message;
import io.gridfold.env.Network;
import io.gridfold.env.NodeId;
import io.gridfold.runtime.transport.OpenConnections.Open;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way to one peer on one lane: what waits for it, and the connection to use or the attempt to
 * get one. A seed's link only finds out who is there, and passes its messages to that node's link,
 * so that each socket has one writer. Any thread may send; the lane's loop owns the rest.
 */
final class Link {
  private static final Logger LOG = LoggerFactory.getLogger(Link.class);
  private static final long FIRST_RETRY_MILLIS = 20;
  private static final long LAST_RETRY_MILLIS = 400;

  /** About two seconds of them. */
  private static final int BULK_FAILURES = 8;

  private final Lane lane;
  private final NodeId peer;
  private final Outbox outbox;
  private final AtomicBoolean awake = new AtomicBoolean();

  private final OpenConnections connections = new OpenConnections();

  private @Nullable Channel channel;

  /** The process at the channel's other end. */
  private volatile long process;

  /** The connection that has yet to take the last step. */
  private @Nullable Channel writingTo;

  /** True while dialling, and while resting after a failure. */
  private boolean dialling;

  private int failures;
  private String address = "";
  private String loggedProblem = "";

  Link(Lane lane, NodeId peer, Outbox outbox) {
    this.lane = lane;
    this.peer = peer;
    this.outbox = outbox;
  }

  NodeId peer() {
    return peer;
  }

  boolean send(long toProcess, Message message) {
    var entry = Outbox.Waiting.of(toProcess, message);
    if (toProcess == process || toProcess == Network.ANY_PROCESS || AddressBook.isSeed(peer)) {
      return queue(entry);
    }
    lane.tasks().execute(() -> sendAside(entry));
    return true;
  }

  private boolean queue(Outbox.Waiting entry) {
    boolean queued = outbox.offer(entry);
    wake();
    return queued;
  }

  /** The outbox serves only the chosen connection. */
  private void sendAside(Outbox.Waiting entry) {
    Open other = connections.to(entry.process());
    if (other == null || other.channel().equals(channel)) {
      queue(entry);
    } else if (other.channel().isWritable()) {
      var _ =
          other
              .channel()
              .writeAndFlush(
                  Unpooled.wrappedBuffer(entry.frame().get().toArray(ByteBuffer[]::new)));
    }
  }

  /** Any thread may call. */
  void prefer(long itsProcess) {
    // Until the loop has chosen, each message for one process takes the way through the loop.
    process = Network.ANY_PROCESS;
    lane.tasks()
        .execute(() -> {
          connections.prefer(itsProcess);
          // A dial to the earlier process may hang for long, if that is paused.
          dialling = false;
          failures = 0;
          noteAddress("");
          choose();
        });
  }

  /** Writes after the loop's waiting tasks, so that all that they send shares one system call. */
  private void wake() {
    if (!awake.getAndSet(true)) {
      lane.tasks().execute(this::write);
    }
  }

  private void write() {
    awake.set(false);
    Channel open = channel;
    if (outbox.isEmpty()) {
      return;
    }
    if (open == null) {
      dial();
    } else if (AddressBook.isSeed(peer) && connections.to(process) instanceof Open found) {
      while (!outbox.isEmpty()) {
        lane.link(found.node()).sendAside(outbox.next().orFor(process));
      }
    } else if (!open.equals(writingTo)) {
      ByteBuf step = outbox.take(open.alloc(), lane.stepBytes(), process);
      int bytes = step.readableBytes();
      lane.network().traffic().wrote(bytes);
      lane.countUnwritten(bytes);
      writingTo = open;
      open.writeAndFlush(step).addListener(done -> written(open, bytes, done.cause()));
    }
  }

  private void written(Channel to, int bytes, @Nullable Throwable failure) {
    lane.countUnwritten(-bytes);
    if (to.equals(writingTo)) {
      writingTo = null;
    }
    if (failure != null && to.isRegistered()) {
      to.pipeline().fireExceptionCaught(failure);
    }
    if (!outbox.isEmpty()) {
      wake();
    }
  }

  private void dial() {
    if (dialling) {
      return;
    }
    List<String> candidates = lane.network().addresses().candidates(peer);
    if (candidates.isEmpty()) {
      lane.network().traffic().dropped.accept(outbox.clear());
      return;
    }
    dialling = true;
    address = candidates.get(failures % candidates.size());
    lane.dial(address, this);
  }

  void dialSucceeded() {
    dialling = false;
  }

  void dialFailed(String problem) {
    if (channel == null) {
      lane.network().traffic().dropped.accept(outbox.clear());
      // The small lane's complaint stands for both. A peer's other addresses would only repeat it.
      boolean news = !problem.equals(loggedProblem) && (failures == 0 || failures % 60 == 0);
      if (news && !lane.isBulk()) {
        loggedProblem = problem;
        LOG.warn("Cannot reach {} at {}: {}. This node keeps trying.", peer, address, problem);
      }
      if (!lane.isBulk()) {
        lane.network().disconnected(peer);
      }
      if (lane.isBulk() && failures % BULK_FAILURES == BULK_FAILURES - 1) {
        lane.network()
            .lane(false)
            .link(peer)
            .hangUp("no second one, for rows, can be opened: " + problem);
      }
    }
    long restMillis = Math.min(LAST_RETRY_MILLIS, FIRST_RETRY_MILLIS << Math.min(failures++, 8));
    Runnable retry =
        () -> {
          dialling = false;
          wake();
        };
    var _ = lane.loop().schedule(retry, restMillis, TimeUnit.MILLISECONDS);
  }

  /** A peer that takes no rows must not seem to be in touch. Any thread may call. */
  private void hangUp(String problem) {
    lane.tasks()
        .execute(() -> {
          if (channel != null) {
            channel.pipeline().fireExceptionCaught(new IOException(problem));
          }
        });
  }

  /**
   * Offers a connection. One that a process dialled replaces its last, which it has given up. When
   * both dial at once, both end on the one from the lower name.
   */
  void connected(Channel fresh, Hello hello, boolean dialled) {
    failures = 0;
    connections.add(
        new Open(fresh, hello.from(), hello.process(), hello.address()),
        dialled,
        !dialled || lane.network().settings().self().compareTo(peer) < 0);
    choose();
    lane.network().addresses().candidates(peer).forEach(lane.network().hostNames()::prepare);
    if (!loggedProblem.isEmpty()) {
      loggedProblem = "";
      LOG.info("Reached {}.", peer);
    }
  }

  void disconnected(Channel gone) {
    connections.remove(gone);
    choose();
  }

  /** Finds out at once whether only a connection has ended, or the peer's process too. */
  void redial() {
    if (channel == null && !lane.isBulk() && !AddressBook.isSeed(peer)) {
      dial();
    }
  }

  private void choose() {
    Open chosen = connections.chosen();
    Channel next = chosen == null ? null : chosen.channel();
    process = chosen == null ? Network.ANY_PROCESS : chosen.process();
    if (chosen != null) {
      noteAddress(chosen.address());
    }
    if (channel != null && !channel.equals(next) && outbox.abandonFrame()) {
      var _ = channel.close();
    }
    channel = next;
    wake();
  }

  /** Only one lane does, or the other could put an earlier process's address back. */
  private void noteAddress(String itsAddress) {
    if (!lane.isBulk()) {
      lane.network().addresses().told(peer, itsAddress);
    }
  }
}
