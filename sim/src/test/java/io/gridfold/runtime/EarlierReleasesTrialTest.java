package io.gridfold.runtime;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.control.health.ControlMessage.Heartbeats;
import io.gridfold.env.AtomicFile;
import io.gridfold.env.Env;
import io.gridfold.env.NodeId;
import io.gridfold.env.Voucher;
import io.gridfold.identity.Contacts;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.FeatureLevel;
import io.gridfold.node.Assurances;
import io.gridfold.node.Node;
import io.gridfold.node.NodeConfig;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A simulated lone node with a real copy of its voucher, on a folder that 0.5.0 wrote. A start that
 * raises no feature level stands for one of that release.
 */
class EarlierReleasesTrialTest {
  private static final Path FOLDER = Path.of("../cli/src/test/folders/0.5.0-slabs/node-0");
  private static final NodeId NAME = new NodeId("node-0");

  @TempDir Path caches;

  private final World world = new World(1);
  private final List<String> stops = new ArrayList<>();
  private VoucherCopy voucher;
  private Service service;
  private ClusterMap map;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUpgradedNodeServesNoOlderCopyThoughThatWasTriedElsewhere(boolean reboots)
      throws IOException {
    Host host = world.addHost(NAME.name());
    host.disk().allowStops(stops::add);
    SimDisk.Image untouched = load(host);
    SimDisk.Image tried = tryElsewhere(untouched);

    long before = countAfterAStart(host).orElseThrow();
    assertTrue(map.header().featureLevel() == FeatureLevel.NEWEST, "it is not upgraded");
    for (int i = 0; i < 200; i++) {
      var rows = new RowsBuilder(0);
      rows.add("car", world.nowMillis(), 1, 1, i);
      var write = service.write("speed", rows.build());
      assertTrue(world.runUntil(write::isDone, 5 * SECONDS));
      write.join();
    }
    host.run(voucher::save);
    host.stop(reboots);
    SimDisk.Image newest = host.disk().snapshot();

    for (SimDisk.Image older : reboots ? List.of(tried) : List.of(untouched, tried)) {
      stops.clear();
      host.disk().rollBack(older);
      assertEquals(OptionalLong.empty(), countAfterAStart(host), (before + 200) + " are stored");
      assertTrue(stops.getLast().contains("older than the one that this node last wrote"));
    }
    host.disk().rollBack(newest);
    assertEquals(OptionalLong.of(before + 200), countAfterAStart(host));
  }

  /** A leader that hears no heartbeat registers the start, but learns of no newer level. */
  private SimDisk.Image tryElsewhere(SimDisk.Image folder) {
    Host other = world.addHost("elsewhere", NAME);
    other.disk().rollBack(folder);
    world
        .network()
        .setWrapper((to, message) ->
            to.equals(other) && message instanceof Heartbeats
                ? new Heartbeats(List.of(), false)
                : message);
    start(other);
    world.runFor(10 * SECONDS);
    other.crash();
    assertFalse(map.header().featureLevel() == FeatureLevel.NEWEST, "it is upgraded");
    assertTrue(voucher.read(Voucher.Part.REGISTRATION).length > 0, "it is not registered");
    return other.disk().snapshot();
  }

  private OptionalLong countAfterAStart(Host host) {
    start(host);
    world.runFor(10 * SECONDS);
    if (!host.isUp()) {
      return OptionalLong.empty();
    }
    var answer = service.aggregate("speed", List.of(Buckets.of(Box.ALL)));
    assertTrue(world.runUntil(answer::isDone, 5 * SECONDS));
    return OptionalLong.of(answer.join().totals().getFirst().count(0));
  }

  private void start(Host host) {
    var contacts = new Contacts(Map.of(NAME, host.address()), List.of());
    var config =
        new NodeConfig(
            NAME,
            host.address(),
            "",
            "fixture",
            null,
            "",
            2,
            null,
            contacts,
            new Assurances(List.of(), true, false));
    Settings settings = Settings.standard(32 << 20);
    host.start(env -> {
      voucher =
          new VoucherCopy(env.voucher(), caches.resolve(host.toString()), FOLDER, "a", "here");
      voucher.load(0);
      var node = new Node(with(env, voucher), config, settings.tuning(), settings.store());
      node.start(view -> map = view.map());
      service = node.service();
    });
  }

  private static Env with(Env env, Voucher voucher) {
    return new Env(
        env.loop(),
        env.consensusLoop(),
        env.foreground(),
        env.folding(),
        env.heavy(),
        env.catchUp(),
        env.background(),
        env.io(),
        env.network(),
        env.disk(),
        voucher,
        env.random(),
        env.wallClock(),
        env.meters(),
        env.queryLoops());
  }

  private static SimDisk.Image load(Host host) throws IOException {
    var files = new TreeMap<String, byte[]>();
    try (var paths = Files.walk(FOLDER)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        files.put(FOLDER.relativize(file).toString(), Files.readAllBytes(file));
      }
    }
    host.start(env -> files.forEach((path, bytes) -> AtomicFile.write(env.disk(), path, bytes)));
    host.crash();
    return host.disk().snapshot();
  }
}
