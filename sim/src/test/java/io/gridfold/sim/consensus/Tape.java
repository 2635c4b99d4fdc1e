package io.gridfold.sim.consensus;

import io.gridfold.consensus.Consensus;
import io.gridfold.env.NodeId;
import io.gridfold.sim.world.Host;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One process's machine. It counts commands, and checks each step against the history. */
final class Tape implements Consensus.Machine {
  private final Host host;
  private final History history;
  private final int snapshotBytes;
  Consensus consensus;
  NodeId leader;
  List<NodeId> voters = List.of();
  int count;
  int restores;
  int inFlight;

  /** The process has led, or told a leader that its copy counts. */
  boolean counted;

  Tape(Host host, History history, int snapshotBytes) {
    this.host = host;
    this.history = history;
    this.snapshotBytes = snapshotBytes;
  }

  boolean leads() {
    return host.isUp() && host.id().equals(leader);
  }

  CompletableFuture<Boolean> propose(long command, int bytes) {
    inFlight++;
    return consensus
        .propose(ByteBuffer.allocate(bytes).putLong(command).array())
        .whenComplete((applied, _) -> {
          inFlight--;
          if (applied) {
            history.acknowledged(host, command, count);
          }
        });
  }

  @Override
  public void apply(byte[] command) {
    history.applied(host, count++, ByteBuffer.wrap(command).getLong());
  }

  @Override
  public Supplier<byte[]> snapshot() {
    byte[] encoded =
        ByteBuffer.allocate(snapshotBytes).putInt(count).putLong(history.hash(count)).array();
    return () -> encoded;
  }

  @Override
  public void restore(byte[] snapshot) {
    var bytes = ByteBuffer.wrap(snapshot);
    int restored = bytes.getInt();
    history.check(restored >= count, host + " went back from " + count + " to " + restored);
    history.restored(host, restored, bytes.getLong());
    count = restored;
    restores++;
  }

  @Override
  public void onGroup(NodeId newLeader, List<NodeId> newVoters) {
    leader = newLeader;
    voters = newVoters;
    counted |= leads();
  }
}
