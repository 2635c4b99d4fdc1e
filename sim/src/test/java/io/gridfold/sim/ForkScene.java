package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static java.util.stream.Collectors.toMap;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.env.Disk;
import io.gridfold.env.Env;
import io.gridfold.env.NodeId;
import io.gridfold.identity.Contacts;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.node.Assurances;
import io.gridfold.node.salvage.Salvage;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.runtime.FileDisk;
import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A cluster whose operator copies folders and puts them back. It has no audit and no checker, since
 * those follow one fork. Each fork writes readings of its own value instead, so a sum shows both
 * what is lacking and what is mixed in.
 */
final class ForkScene {
  static final long LIVE = 1;
  static final long OTHER = 1_000;

  final World world;
  final Cluster cluster;
  final Health health;
  final List<Member> nodes;
  final List<Member> voters;

  /** Each stop's host and reason. */
  final List<String> stops = new ArrayList<>();

  /** The nodes whose present start has had its folder checked. */
  final Set<Member> checked = new HashSet<>();

  /** The sum of the live fork. */
  long due;

  private String dataset = "";
  private int written;

  ForkScene(long seed, int nodeCount) {
    this(seed, nodeCount, Scene.oneTile());
  }

  ForkScene(long seed, int nodeCount, Settings settings) {
    this(seed, nodeCount, nodeCount, settings);
  }

  /** On five machines or more, two further nodes vote beside the {@link #voters}. */
  ForkScene(long seed, int nodeCount, int machines, Settings settings) {
    world = new World(seed);
    // A node that is away keeps its name and its replicas.
    cluster =
        new Cluster(
            world,
            settings.with("giveUpNanos", 1_000 * SECONDS).with("dropVoterNanos", 300 * SECONDS),
            nodeCount,
            machines,
            _ -> "");
    watchChecks();
    health = new Health(cluster, 200 * MILLIS);
    nodes = List.copyOf(cluster.members());
    voters = nodes.subList(0, Math.min(3, nodeCount));
    nodes.forEach(node -> node.host().disk().allowStops(why -> stops.add(node + ": " + why)));
    health.await();
    do {
      // Until a tile is on a node that is no voter.
      dataset += "d";
      due = 0;
      write(voters.getFirst(), LIVE);
      world.runFor(2 * SECONDS);
    } while (nodeCount > 3 && paths(nodes.get(3), ".*manifest").isEmpty());
  }

  private void watchChecks() {
    var byProcess = new HashMap<Long, Member>();
    cluster.watch(
        new Member.Watcher() {
          @Override
          public void onStart(Member member, Env env) {
            byProcess.put(env.network().process(), member);
            checked.remove(member);
          }

          @Override
          public void onLedger(LedgerView view) {
            if (view.isRegistered()) {
              checked.add(byProcess.get(view.bootNonce()));
            }
          }
        });
  }

  /** Writes five readings, until they are acknowledged. */
  void write(Member node, long value) {
    write(node, dataset, value);
    due += value == LIVE ? 5 : 0;
  }

  void write(Member node, String dataset, long value) {
    var builder = new RowsBuilder(5);
    for (int i = 0; i < 5; i++) {
      builder.add("car" + written++, world.nowMillis(), i, i, value);
    }
    Rows rows = builder.build();
    insist(node, service -> service.write(dataset, rows));
  }

  void passCuts(Member node, int count) {
    for (int i = 0; i < count; i++) {
      insist(node, service -> service.create("idle"));
    }
  }

  long cut(Member node) {
    return insist(node, this::askAll).cut();
  }

  /** Empty if the node refuses. */
  Optional<Long> sum(Member node) {
    return call(node, this::askAll).map(ForkScene::sumOf);
  }

  /** The first answer of each must be the live fork's. */
  void assertServe(List<Member> some) {
    some.forEach(node -> assertEquals(due, sumOf(insist(node, this::askAll)), node.name()));
  }

  void assertNeverAnswers(Member node) {
    for (long end = world.nowNanos() + 15 * SECONDS; world.nowNanos() < end; ) {
      assertEquals(Optional.empty(), sum(node), "it answers");
      world.runFor(100 * MILLIS);
    }
    assertTrue(stops.stream().anyMatch(stop -> stop.startsWith(node + ":")), "it goes on");
  }

  void assertOnlyStopped(Member node) {
    assertEquals(List.of(), stops.stream().filter(stop -> !stop.startsWith(node + ":")).toList());
  }

  void stop(Member node) {
    cluster.holdDown(node);
    node.host().crash();
  }

  List<SimDisk.Image> copy(List<Member> some) {
    return some.stream().map(node -> node.host().disk().snapshot()).toList();
  }

  /** With a reboot, since a voucher would give an older folder away. */
  void restartVotersOn(List<SimDisk.Image> folders) {
    voters.forEach(voter -> putBack(voter, ".*", folders.get(voters.indexOf(voter)), true));
  }

  /** Runs copies of all folders at other addresses, writes there, and gives their folders. */
  List<SimDisk.Image> runTrial(int cuts) {
    return runTrial(nodes, cuts, 2 * SECONDS);
  }

  /** The same for some of the nodes, which are told that the others are absent. */
  List<SimDisk.Image> runTrial(List<Member> some, int cuts, long nanos) {
    List<NodeId> absent =
        nodes.stream().filter(node -> !some.contains(node)).map(node -> node.host().id()).toList();
    var addresses =
        voters.stream()
            .collect(
                toMap(
                    node -> node.host().id(),
                    node -> Host.addressOf(new NodeId(node.name() + "t"))));
    var twins = new ArrayList<Member>();
    for (Member node : some) {
      Host host = world.addHost(node.name() + "t", node.host().id());
      host.disk().rollBack(node.host().disk().snapshot());
      Contacts contacts =
          voters.contains(node)
              ? new Contacts(addresses, List.of())
              : new Contacts(Map.of(), List.of(twins.getFirst().host().address()));
      twins.add(cluster.start(host, node.machine(), contacts));
      if (!absent.isEmpty()) {
        twins.getLast().assure(new Assurances(absent, false, false));
        host.crash();
      }
    }
    awaitReady(twins);
    write(twins.getFirst(), OTHER);
    passCuts(twins.getFirst(), cuts);
    world.runFor(nanos);
    // This one is still in the buffer.
    write(twins.getFirst(), OTHER);
    world.runFor(10 * MILLIS);
    twins.forEach(cluster::remove);
    return copy(twins);
  }

  void awaitReady(List<Member> some) {
    assertTrue(
        world.runUntil(() -> some.stream().allMatch(Member::isReady), 60 * SECONDS),
        () -> "not all of " + some + " get ready; " + stops);
  }

  /** Replaces the files whose paths match with those of another folder. */
  static void putBack(Member node, String paths, SimDisk.Image folder, boolean reboot) {
    if (reboot) {
      node.host().reboot();
    } else {
      node.host().crash();
    }
    SimDisk disk = node.host().disk();
    SimDisk.Image own = disk.snapshot();
    var all = new TreeSet<>(disk.paths());
    disk.rollBack(folder);
    all.addAll(disk.paths());
    all.stream().filter(path -> !path.matches(paths)).forEach(path -> disk.rollBack(path, own));
  }

  static List<String> paths(Member node, String pattern) {
    return node.host().disk().paths().stream().filter(path -> path.matches(pattern)).toList();
  }

  /** Copies a node's folder to a real disk. */
  static Path save(Member node, Path dir) throws IOException {
    node.host().disk().rollBack(node.host().disk().snapshot());
    Disk disk = node.host().disk().durable();
    for (String path : node.host().disk().paths()) {
      Path file = dir.resolve(node.name()).resolve(path);
      Files.createDirectories(file.getParent());
      Files.write(file, disk.read(path, 0, (int) disk.size(path)));
    }
    return dir.resolve(node.name());
  }

  /** The sum of each dataset that {@code recover} would save, with repeats counted once. */
  static Map<String, Long> salvage(List<Path> folders, List<String> losses) {
    var disks = new TreeMap<String, Disk>();
    folders.forEach(folder -> disks.put(folder.toString(), new FileDisk(folder)));
    var seen = new HashSet<String>();
    var sums = new HashMap<String, Long>();
    new Salvage(disks, Map.of())
        .read(
            page -> {
              for (int row = 0; row < page.rows().size(); row++) {
                if (seen.add(page.dataset() + " " + page.rows().sensor(row))) {
                  sums.merge(page.dataset(), page.rows().valueE6()[row], Long::sum);
                }
              }
            },
            loss -> losses.add(loss.what()));
    return sums;
  }

  private CompletableFuture<Service.Answer> askAll(Service service) {
    return service.aggregate(dataset, List.of(Buckets.of(Box.ALL)));
  }

  private static long sumOf(Service.Answer answer) {
    return answer.totals().getFirst().sumE6(0).longValueExact();
  }

  <T> T insist(Member node, Function<Service, CompletableFuture<T>> request) {
    for (long end = world.nowNanos() + 60 * SECONDS; world.nowNanos() < end; ) {
      Optional<T> reply = call(node, request);
      if (reply.isPresent()) {
        return reply.orElseThrow();
      }
      world.runFor(20 * MILLIS);
    }
    throw new AssertionError(node + " does not answer; " + stops);
  }

  private <T> Optional<T> call(Member node, Function<Service, CompletableFuture<T>> request) {
    return node.service()
        .map(request)
        .filter(reply ->
            world.runUntil(reply::isDone, 6 * SECONDS) && !reply.isCompletedExceptionally())
        .map(CompletableFuture::join);
  }
}
