package io.gridfold.sim.identity;

import static io.gridfold.env.Tuning.SECONDS;
import static java.util.stream.Collectors.toMap;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.env.NodeId;
import io.gridfold.identity.Contacts;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A cluster with some readings, and an operator who copies, replaces and founds by hand. */
final class Scene {
  final World world;
  final Rig rig;
  final List<Member> nodes;
  final List<Member> founders;

  Scene(long seed, int nodeCount) {
    this(seed, nodeCount, nodeCount);
  }

  Scene(long seed, int nodeCount, int machines) {
    world = new World(seed);
    rig = Rig.start(world, Settings.tiny(), nodeCount, machines);
    nodes = List.copyOf(rig.cluster().members());
    founders = nodes.subList(0, Math.min(3, nodeCount));
    rig.health().await();
    write(nodes.getFirst());
  }

  /** The founders' addresses, on the hosts whose labels end so. */
  Contacts contacts(String suffix, Member... seeds) {
    return new Contacts(
        founders.stream()
            .collect(
                toMap(
                    node -> node.host().id(),
                    node -> Host.addressOf(new NodeId(node.name() + suffix)))),
        Arrays.stream(seeds).map(seed -> seed.host().address()).toList());
  }

  /** Starts a node with the original's name on another host, from an image or else empty. */
  Member twin(Member original, String suffix, SimDisk.Image image, Contacts contacts) {
    Host host = world.addHost(original.name() + suffix, original.host().id());
    if (image != null) {
      host.disk().rollBack(image);
    }
    return rig.cluster().start(host, original.machine(), contacts);
  }

  Member copy(Member original, String suffix, Contacts contacts) {
    return twin(original, suffix, original.host().disk().snapshot(), contacts);
  }

  /** The others take the ledger over from one after the other, and forget them. */
  void loseTheFounders() {
    for (Member founder : founders) {
      rig.cluster().remove(founder);
      rig.health().await(() -> rig.health().of(founder).isEmpty(), founder + " is not forgotten");
      rig.health().await();
    }
  }

  void stop(Member node) {
    rig.cluster().holdDown(node);
    node.host().reboot();
  }

  void write(Member via) {
    var reading = new Reading("tram", world.nowMillis(), 0, 0, 1);
    var batch = rig.history().dataset("d").newBatch(List.of(reading));
    rig.insist("a write via " + via.host(), outcome -> rig.client().write(via, batch, outcome));
  }

  /** Writes and reads through each, and checks all that any client has been told. */
  void assertServe(List<Member> some) {
    for (Member node : some) {
      write(node);
      rig.insist("an export", outcome -> rig.client().exportAll(node, outcome));
    }
    rig.history().check();
  }

  /** Asks each again and again for so long. */
  void assertRefuse(List<Member> some, int seconds) {
    var answered = new ArrayList<Boolean>();
    for (int i = 0; i < seconds; i++) {
      some.forEach(node -> rig.client().exportAll(node, answered::add));
      world.runFor(SECONDS);
      some.forEach(node -> assertFalse(node.isReady(), node.host() + " is ready"));
    }
    world.runFor(5 * SECONDS);
    assertEquals(seconds * some.size(), answered.size());
    assertFalse(answered.contains(true));
  }

  <T> CompletableFuture<T> call(Member node, Function<Service, CompletableFuture<T>> request) {
    var futures = new ArrayList<CompletableFuture<T>>();
    node.host().run(() -> futures.add(request.apply(service(node))));
    assertTrue(world.runUntil(futures.getFirst()::isDone, 5 * SECONDS));
    return futures.getFirst();
  }

  void assertNotFounded(Member via, Refusal.Reason reason, String words) {
    var refusal = (Refusal) call(via, service -> service.bootstrap(List.of())).exceptionNow();
    assertEquals(reason, refusal.reason(), refusal.getMessage());
    assertTrue(refusal.getMessage().contains(words), refusal.getMessage());
  }

  String warnings(Member node) {
    return String.join(" ", call(node, Service::status).resultNow().warnings());
  }

  static Service service(Member node) {
    return node.service().orElseThrow();
  }
}
