package io.gridfold.sim.cluster;

import io.gridfold.api.Service;
import io.gridfold.env.Env;
import io.gridfold.identity.Contacts;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.map.NodeInfo.MachineShare;
import io.gridfold.node.Node;
import io.gridfold.node.NodeConfig;
import io.gridfold.sim.world.Host;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node of the cluster, across its restarts. The world owns it. */
public final class Member {
  /** Looks into a node, and changes nothing. */
  public interface Watcher {
    Watcher NONE = new Watcher() {};

    default void onStart(Member member, Env env) {}

    default void onLedger(LedgerView view) {}
  }

  private final Host host;
  private NodeConfig config;
  private Settings settings;
  private @Nullable Service service;
  private Consumer<Node> preparation = _ -> {};

  Member(Host host, NodeConfig config, Settings settings) {
    this.host = host;
    this.config = config;
    this.settings = settings;
  }

  public Host host() {
    return host;
  }

  public String name() {
    return config.self().name();
  }

  public String machine() {
    return config.machine();
  }

  Contacts contacts() {
    return config.contacts();
  }

  /** The running process's service. */
  public Optional<Service> service() {
    return host.isUp() ? Optional.ofNullable(service) : Optional.empty();
  }

  public boolean serves() {
    return service().filter(Service::serves).isPresent();
  }

  public boolean isReady() {
    return !host.isPaused() && service().map(Service::isReady).orElse(false);
  }

  /** From its next start on, this is done to its node before that starts. */
  public void prepareWith(Consumer<Node> step) {
    preparation = step;
  }

  /** From its next start on, it has these settings. */
  public void resize(Settings next) {
    settings = next;
  }

  /** From its next start on, its options name these seeds. */
  public void setSeeds(List<Member> seeds) {
    List<String> addresses = seeds.stream().map(seed -> seed.host.address()).toList();
    configure(machine(), config.share(), new Contacts(contacts().founders(), addresses));
  }

  /** From its next start on, it reports this share of its machine. */
  public void setShare(MachineShare share) {
    configure(machine(), share, contacts());
  }

  /** From its next start on, its machine has this name. */
  public void setMachine(String machine) {
    configure(machine, config.share(), contacts());
  }

  private void configure(String machine, @Nullable MachineShare share, Contacts contacts) {
    config =
        new NodeConfig(
            config.self(),
            config.address(),
            config.url(),
            machine,
            config.kernel(),
            config.zone(),
            config.cores(),
            share,
            contacts,
            config.absent());
  }

  void start(Watcher watcher) {
    service = null;
    host.start(env -> {
      var node = new Node(env, config, settings.tuning(), settings.store());
      watcher.onStart(this, env);
      preparation.accept(node);
      node.start(watcher::onLedger);
      service = node.service();
    });
  }

  @Override
  public String toString() {
    return name();
  }
}
