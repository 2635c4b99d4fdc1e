package io.gridfold.sim.cluster;

import io.gridfold.api.Service;
import io.gridfold.env.AtomicFile;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.Env;
import io.gridfold.identity.Contacts;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.map.NodeInfo.MachineShare;
import io.gridfold.node.Assurances;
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
  private @Nullable Env running;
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

  /** Whether it runs, is not ready, and has these words in its reason. */
  public boolean waitsWith(String words) {
    return service()
        .filter(node -> !node.isReady() && node.whyUnready().contains(words))
        .isPresent();
  }

  /** Creates {@code ledger/trusted} in the running node's folder, if there is room. */
  public void trustFolder() {
    if (running instanceof Env env) {
      host.run(() ->
          env.io()
              .execute(() -> {
                try {
                  AtomicFile.write(env.disk(), "ledger/trusted", new byte[0]);
                } catch (DiskFullException _) {
                  // The node goes on asking.
                }
              }));
    }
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
    configure(
        machine(),
        config.share(),
        new Contacts(contacts().founders(), addresses),
        config.assurances());
  }

  /** From its next start on, it reports this share of its machine. */
  public void setShare(MachineShare share) {
    configure(machine(), share, contacts(), config.assurances());
  }

  /** From its next start on, its machine has this name. */
  public void setMachine(String machine) {
    configure(machine, config.share(), contacts(), config.assurances());
  }

  /** From its next start on, its options give these. */
  public void assure(Assurances assurances) {
    configure(machine(), config.share(), contacts(), assurances);
  }

  private void configure(
      String machine, @Nullable MachineShare share, Contacts contacts, Assurances assurances) {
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
            assurances);
  }

  void start(Watcher watcher) {
    service = null;
    host.start(env -> {
      running = env;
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
