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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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

  /** Takes about {@code time}. If it cannot be done, real work warms the node. */
  void run(Duration time, long memoryBytes, long hotBytes) throws InterruptedException {
    if (real.disk().freeBytes() < LEAST_DISK_BYTES) {
      LOG.info("This node does not warm up, since its disk has under 1 GiB free.");
      return;
    }
    LOG.info("This node warms up on a stand-in, which keeps nothing.");
    long endNanos = System.nanoTime() + time.toNanos();
    String token = UUID.randomUUID().toString();
    try (var scratch = new ScratchEnv(real, dir.resolve(NAME))) {
      Service standIn =
          start(
              scratch.env(),
              Thresholds.of(
                  Math.min(memoryBytes, MOST_MEMORY_BYTES),
                  Math.min(hotBytes, MOST_MEMORY_BYTES),
                  THRESHOLDS));
      Tokens tokens = Tokens.parse(List.of("admin " + token));
      HttpSettings settings = http.beside(LoopbackClient.HOST, tokens, scratch.env().meters());
      try (var server = HttpServer.start(settings, standIn)) {
        while (!standIn.isReady() && System.nanoTime() - endNanos < 0) {
          Thread.sleep(10);
        }
        load(() -> new LoopbackClient(server.port(), token), endNanos);
      }
    } catch (IOException | DiskFullException e) {
      LOG.warn("This node could not warm up: {}", e.getMessage());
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

  private static void load(Supplier<LoopbackClient> clients, long endNanos)
      throws InterruptedException {
    var senders = new ArrayList<Callable<Integer>>();
    for (int i = 0; i < WRITERS + READERS; i++) {
      var requests = new MadeUpRequests(i, endNanos);
      Supplier<LoopbackClient.Request> next = i < WRITERS ? requests::write : requests::read;
      senders.add(() -> repeat(clients.get(), next, endNanos));
    }
    try (var threads = Executors.newCachedThreadPool()) {
      int[] served = threads.invokeAll(senders).stream().mapToInt(Future::resultNow).toArray();
      LOG.info(
          "The stand-in served {} writes and {} queries.",
          Arrays.stream(served, 0, WRITERS).sum(),
          Arrays.stream(served, WRITERS, served.length).sum());
    }
  }

  private static int repeat(
      LoopbackClient client, Supplier<LoopbackClient.Request> next, long endNanos)
      throws InterruptedException {
    int served = 0;
    try (client) {
      while (System.nanoTime() - endNanos < 0) {
        if (client.send(next.get())) {
          served++;
        } else {
          Thread.sleep(10);
        }
      }
    }
    return served;
  }
}
