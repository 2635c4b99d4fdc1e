package io.gridfold.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.Env;
import io.gridfold.env.Loop;
import io.gridfold.env.Meters;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.env.Voucher;
import io.gridfold.runtime.FileDisk;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node outside the ledger keeps the members that it knows in a log of its own. */
class OutsidersLogTest implements Loop {
  private static final List<NodeId> FOUNDERS =
      List.of(new NodeId("a"), new NodeId("b"), new NodeId("c"));

  @TempDir Path folder;
  private boolean badSector;
  private final Voucher voucher = Voucher.onHeap();

  @Test
  void aRunningNodeWritesItAgainAfterABadSector() {
    var members =
        new Group(7, List.of(new NodeId("a"), new NodeId("b"), new NodeId("d")), List.of());
    Consensus outsider = start();
    outsider.remember(members);

    badSector = true;
    outsider.scrub();
    badSector = false;

    assertEquals(members, outsider.known());
    assertEquals(members, start().known());
  }

  private Consensus start() {
    var real = new FileDisk(folder);
    InvocationHandler calls =
        (_, method, arguments) -> {
          if (badSector && method.getName().equals("read")) {
            throw new DamagedFileException(
                (String) arguments[0], new IOException("Input/output error"));
          }
          return method.invoke(real, arguments);
        };
    var disk =
        (Disk)
            Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, calls);
    var random = new Random(1);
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
            voucher,
            random,
            null,
            Meters.NONE,
            null);
    var options =
        new Consensus.Options(
            new NodeId("e"), FOUNDERS, Tuning.SECONDS, 20, List.of(), false, Long.MAX_VALUE, false);
    return Consensus.start(env, options, null, (_, _) -> {});
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    throw new AssertionError("a node outside the ledger sets no timer");
  }

  @Override
  public long nanoTime() {
    return 0;
  }
}
