package io.gridfold.cli.node;

import io.gridfold.api.Service;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.Env;
import io.gridfold.env.NodeId;
import io.gridfold.http.HttpServer;
import io.gridfold.http.HttpSettings;
import io.gridfold.http.Tokens;
import io.gridfold.identity.Contacts;
import io.gridfold.node.Node;
import io.gridfold.node.NodeConfig;
import io.gridfold.runtime.ScratchEnv;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a process's code compiled before its node meets the cluster. A stand-in, which is a cluster
 * of one within the process, takes made-up writes and queries over HTTP and is then thrown away. So
 * whatever code serves a client is warmed, and none of it knows about warming.
 *
 * @param real the node's own environment, whose pools the stand-in borrows
 * @param http the node's own settings, whose threads it borrows
 */
record WarmUp(Env real, Path dir, int cores, HttpSettings http) {
  /** The stand-in's name in the log, and its folder's. */
  static final String NAME = "stand-in";

  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final long MOST_MEMORY_BYTES = 256 << 20;

  /** With less room, the stand-in could use up what the node needs in order to start. */
  private static final long LEAST_DISK_BYTES = 1L << 30;

  /**
   * A node that has restarted searches its files until its hot index is rebuilt. So the stand-in
   * has no index for this share of the work, and then restarts with one.
   */
  private static final double BEFORE_THE_RESTART = 0.5;

  private static final Duration PAUSE = Duration.ofMillis(10);
  private static final int WRITERS = 2;
  private static final int READERS = 12;

  /** So small that a few seconds split, seal, compact and trim. */
  private static final Map<String, String> THRESHOLDS =
      Map.of(
          "election", "100ms",
          "checkpoint", "1s",
          "retile", "1s",
          "snapshot-every", "200",
          "slab-rows", "32768",
          "log-file-bytes", "1m");

  /** Takes about {@code longest} at most. If it cannot be done, real work warms the node. */
  void run(Duration longest, long memoryBytes, long hotBytes) throws InterruptedException {
    if (real.disk().freeBytes() < LEAST_DISK_BYTES) {
      LOG.info("This node does not warm up, since its disk has under 1 GiB free.");
      return;
    }
    LOG.info("This node warms up on a stand-in, which keeps nothing.");
    var progress = new WarmUpProgress(longest);
    long heapBytes = Math.min(memoryBytes, MOST_MEMORY_BYTES);
    long indexBytes = Math.min(hotBytes, MOST_MEMORY_BYTES);
    try {
      serve(Thresholds.of(heapBytes, 0, THRESHOLDS), progress, BEFORE_THE_RESTART);
      serve(Thresholds.of(heapBytes, indexBytes, THRESHOLDS), progress, 1);
      LOG.info("The stand-in served {} writes and {} queries.", progress.writes, progress.queries);
    } catch (IOException | DiskFullException e) {
      LOG.warn("This node could not warm up: {}", e.getMessage());
    } catch (RuntimeException e) {
      LOG.warn("This node could not warm up, since its stand-in failed.", e);
    } finally {
      real.disk().deleteIfRoom(NAME);
    }
  }

  /** One life of the stand-in, which lasts until this share of the warm-up is done. */
  private void serve(Thresholds thresholds, WarmUpProgress progress, double untilShare)
      throws IOException, InterruptedException {
    String token = UUID.randomUUID().toString();
    Tokens tokens = Tokens.parse(List.of("admin " + token));
    try (var scratch = new ScratchEnv(real, dir.resolve(NAME))) {
      BooleanSupplier goesOn = () -> progress.share() < untilShare && scratch.failure() == null;
      Service standIn = start(scratch.env(), thresholds);
      HttpSettings settings = http.beside(LoopbackClient.HOST, tokens, scratch.env().meters());
      try (var server = HttpServer.start(settings, standIn)) {
        while (!standIn.isReady() && goesOn.getAsBoolean()) {
          Thread.sleep(PAUSE);
        }
        load(() -> new LoopbackClient(server.port(), token), progress, goesOn);
      }
      if (scratch.failure() instanceof RuntimeException failure) {
        throw failure;
      }
    }
  }

  private Service start(Env env, Thresholds thresholds) {
    var self = new NodeId(NAME);
    var contacts = new Contacts(Map.of(self, ""), List.of());
    var config = new NodeConfig(self, "", "", "", null, "", cores, contacts, List.of());
    var node = new Node(env, config, thresholds.tuning(), thresholds.store());
    node.start();
    var _ = node.service().bootstrap();
    return node.service();
  }

  private static void load(
      Supplier<LoopbackClient> clients, WarmUpProgress progress, BooleanSupplier goesOn) {
    try (var threads = Executors.newCachedThreadPool()) {
      for (int i = 0; i < WRITERS + READERS; i++) {
        var requests = new MadeUpRequests(i, progress);
        Supplier<LoopbackClient.Request> next = i < WRITERS ? requests::write : requests::read;
        AtomicInteger served = i < WRITERS ? progress.writes : progress.queries;
        threads.execute(() -> repeat(clients.get(), next, served, goesOn));
      }
    }
  }

  private static void repeat(
      LoopbackClient client,
      Supplier<LoopbackClient.Request> next,
      AtomicInteger served,
      BooleanSupplier goesOn) {
    try (client) {
      while (goesOn.getAsBoolean()) {
        if (client.send(next.get())) {
          served.incrementAndGet();
        } else {
          LockSupport.parkNanos(PAUSE.toNanos());
        }
      }
    }
  }
}
