package io.gridfold.sim.cluster;

import static io.gridfold.env.Tuning.MILLIS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import io.gridfold.env.Env;
import io.gridfold.env.NodeId;
import io.gridfold.identity.Contacts;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.node.Assurances;
import io.gridfold.node.NodeConfig;
import io.gridfold.sim.check.Copies;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The nodes of one run, and the supervisor that restarts each soon after it stops, unless it is
 * held down. Node {@code i} is on machine {@code i} modulo their number. The world owns it.
 */
public final class Cluster {
  private static final int REPLICAS = 3;

  private final World world;
  private final Settings settings;
  private final List<NodeId> founders;
  private final List<Member> members = new ArrayList<>();
  private final Set<Member> supervised = new HashSet<>();
  private final Set<Member> heldDown = new HashSet<>();
  private final Set<Member> unwatched = new HashSet<>();
  private final Copies copies = new Copies();
  private final UnaryOperator<String> zoneOfMachine;
  private final LoneFounder loneFounder;
  private boolean grown;
  private Member.Watcher watcher = Member.Watcher.NONE;

  /** Starts the nodes within a moment of each other. The first three are the founders. */
  public Cluster(
      World world,
      Settings settings,
      int nodes,
      int machines,
      UnaryOperator<String> zoneOfMachine) {
    this.world = world;
    this.zoneOfMachine = zoneOfMachine;
    this.settings = settings;
    founders =
        IntStream.range(0, Math.min(REPLICAS, nodes)).mapToObj(i -> new NodeId("n" + i)).toList();
    loneFounder = new LoneFounder(world);
    for (int i = 0; i < nodes; i++) {
      join("m" + i % machines, founders);
    }
    Bootstrap.start(this, List.copyOf(members.subList(0, founders.size())));
  }

  /** Starts a new node, which knows only its seeds. */
  public Member join(String machine, List<NodeId> seeds) {
    Host host = world.addHost("n" + world.hosts().size());
    var contacts =
        founders.contains(host.id())
            ? new Contacts(founders.stream().collect(toMap(id -> id, Host::addressOf)), List.of())
            : new Contacts(Map.of(), seeds.stream().map(Host::addressOf).toList());
    Member member = start(host, machine, contacts);
    members.add(member);
    return member;
  }

  /**
   * Starts a node on a host of the caller's, which may have a member's name and a copy of its disk.
   * It is restarted like the members, but is not one of them.
   */
  public Member start(Host host, String machine, Contacts contacts) {
    host.configurePeers(contacts.founders().values());
    var config =
        new NodeConfig(
            host.id(),
            host.address(),
            "http://" + host + ":8400",
            machine,
            null,
            zoneOfMachine.apply(machine),
            settings.cores(),
            null,
            contacts,
            Assurances.NONE);
    var member = new Member(host, config, settings);
    supervised.add(member);
    host.disk().onSync(bytes -> copies.seeSynced(machine, bytes));
    host.onStop(() -> startSoon(member));
    startSoon(member);
    return member;
  }

  /** Starts a node as {@link #start} does, with a member's options and a copy of its disk. */
  public Member startClone(Member original) {
    Host host = world.addHost(original.name() + "-" + world.hosts().size(), original.host().id());
    host.disk().rollBack(original.host().disk().snapshot());
    return start(host, original.machine(), original.contacts());
  }

  private void startSoon(Member member) {
    world.after(
        world.random().nextLong(world.chance(0.5) ? 20 * MILLIS : 600 * MILLIS),
        () -> {
          if (!member.host().isUp() && !heldDown.contains(member) && supervised.contains(member)) {
            member.start(unwatched.contains(member) ? Member.Watcher.NONE : watcher);
            if (founders.equals(List.of(member.host().id()))) {
              loneFounder.onStart(member);
            }
          }
        });
  }

  /** Adds a watcher of every start from now on. */
  public void watch(Member.Watcher another) {
    Member.Watcher earlier = watcher;
    watcher =
        new Member.Watcher() {
          @Override
          public void onStart(Member member, Env env) {
            earlier.onStart(member, env);
            another.onStart(member, env);
          }

          @Override
          public void onLedger(LedgerView view) {
            earlier.onLedger(view);
            another.onLedger(view);
          }
        };
  }

  /** Hides a node's starts from the watchers, from now on. */
  public void unwatch(Member member) {
    unwatched.add(member);
  }

  /** Keeps a node from starting until it is released. */
  public void holdDown(Member member) {
    heldDown.add(member);
  }

  public void release(Member member) {
    if (heldDown.remove(member)) {
      startSoon(member);
    }
  }

  /** Stops a node for good. */
  public void remove(Member member) {
    world.trace(() -> "REMOVE " + member.host());
    members.remove(member);
    supervised.remove(member);
    member.host().crash();
  }

  public World world() {
    return world;
  }

  public Settings settings() {
    return settings;
  }

  public LoneFounder loneFounder() {
    return loneFounder;
  }

  public Copies copies() {
    return copies;
  }

  /** The nodes that have not been removed. */
  public List<Member> members() {
    return Collections.unmodifiableList(members);
  }

  public List<Member> on(String machine) {
    return on(List.of(machine));
  }

  public List<Member> on(List<String> machines) {
    return members.stream().filter(member -> machines.contains(member.machine())).toList();
  }

  public List<String> machines() {
    return members.stream().map(Member::machine).distinct().toList();
  }

  /** How many copies the cluster keeps: three, or one until a lone founder's has grown. */
  public int replicas() {
    return grown ? REPLICAS : founders.size();
  }

  /** How many voters are due: five on five machines, unless one of three zones would have three. */
  public int voters() {
    List<List<String>> zones = zones();
    int places =
        zones.stream().mapToInt(zone -> Math.min(zones.size() < 3 ? 5 : 2, zone.size())).sum();
    return replicas() == REPLICAS && places >= 5 ? 5 : replicas();
  }

  /** The machines of each zone. */
  public List<List<String>> zones() {
    return List.copyOf(
        machines().stream().collect(groupingBy(zoneOfMachine, TreeMap::new, toList())).values());
  }

  void onGrown() {
    grown = true;
  }
}
