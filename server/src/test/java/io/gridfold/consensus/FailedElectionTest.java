package io.gridfold.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.ConsensusMessage.BootAnswer;
import io.gridfold.consensus.ConsensusMessage.BootAsk;
import io.gridfold.consensus.ConsensusMessage.RaftPreVote;
import io.gridfold.consensus.ConsensusMessage.RaftPreVoteAsk;
import io.gridfold.consensus.ConsensusMessage.RaftVoteAsk;
import io.gridfold.env.Env;
import io.gridfold.env.Loop;
import io.gridfold.env.Meters;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.env.Voucher;
import io.gridfold.runtime.FileDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member stops after an exception in the tasks that MicroRaft runs from within others. */
class FailedElectionTest implements Loop, Consensus.Machine {
  private static final List<NodeId> NODES =
      List.of(new NodeId("a"), new NodeId("b"), new NodeId("c"));

  private record Timer(long atNanos, Runnable task) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::atNanos));
  private final List<ConsensusMessage> sent = new ArrayList<>();
  private long nowNanos;
  private Consensus consensus;
  private String failingTask = "none";
  private boolean failed;

  @ParameterizedTest
  @ValueSource(strings = {"PreVoteTask", "LeaderElectionTask"})
  void itStopsAtOnce(String task, @TempDir Path folder) {
    failingTask = task;
    start(folder);
    var thrown = assertThrows(IllegalStateException.class, this::runAWhile);
    assertTrue(failed && thrown.getMessage().contains("failed to begin an election"));
    sent.clear();
    runAWhile();
    assertEquals(List.of(), sent);
  }

  @Test
  void electionsThatAreOnlyLostDoNotStopIt(@TempDir Path folder) {
    start(folder);
    runAWhile();
    assertTrue(sent.stream().filter(RaftVoteAsk.class::isInstance).count() > 2);
  }

  private void start(Path folder) {
    var disk = new FileDisk(folder);
    var env =
        new Env(
            null,
            this,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            disk,
            Voucher.onHeap(),
            new Random(1),
            null,
            Meters.NONE,
            null);
    var options =
        new Consensus.Options(
            NODES.getFirst(),
            NODES,
            300 * Tuning.MILLIS,
            20,
            List.of(),
            false,
            Long.MAX_VALUE,
            false);
    consensus = Consensus.start(env, options, this, this::answer);
    consensus.found();
  }

  /** The peers are for an election, and then cast no vote. */
  private void answer(NodeId peer, ConsensusMessage message) {
    sent.add(message);
    if (message instanceof BootAsk ask) {
      var start = new Position(0, 0);
      consensus.receive(
          peer, new BootAnswer(ask.boot(), 0, start, ask.known(), ask.known(), false, false));
    } else if (message instanceof RaftPreVoteAsk ask) {
      consensus.receive(peer, new RaftPreVote(ask.term(), true));
    }
  }

  private void runAWhile() {
    long endNanos = nowNanos + 3 * Tuning.SECONDS;
    while (!timers.isEmpty() && nowNanos < endNanos) {
      Timer next = timers.remove();
      nowNanos = next.atNanos;
      next.task.run();
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    // Only MicroRaft's own run() swallows, and it calls the task's body directly.
    var stack = List.of(new Throwable().getStackTrace());
    for (int i = 0; i + 1 < stack.size() && !failed && delayNanos > 0; i++) {
      if (stack.get(i).getClassName().endsWith("." + failingTask)
          && stack.get(i + 1).getMethodName().equals("run")) {
        failed = true;
        throw new OutOfMemoryError("staged");
      }
    }
    timers.add(new Timer(++nowNanos + delayNanos, task));
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public void apply(byte[] command) {}

  @Override
  public Supplier<byte[]> snapshot() {
    byte[] encoded = new byte[0];
    return () -> encoded;
  }

  @Override
  public void restore(byte[] snapshot) {}

  @Override
  public void onGroup(NodeId leader, List<NodeId> voters) {}
}
