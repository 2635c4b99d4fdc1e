package io.gridfold.sim.cluster;

import io.gridfold.api.Service;
import io.gridfold.env.Env;
import io.gridfold.identity.Contacts;
import io.gridfold.ledger.LedgerView;
import io.gridfold.node.Node;
import io.gridfold.node.NodeConfig;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One node of the cluster, across its restarts. The world owns it. */
public final class Member {
  /** Looks into a node, and changes nothing. */
  public interface Watcher {
    Watcher NONE = new Watcher() {};

    default void onStart(Member member, Env env) {}

    default void onLedger(LedgerView view) {}
  }

  private final World world;
  private final Host host;
  private final NodeConfig config;
  private final Settings settings;
  private @Nullable Service service;
  private long warmUpNanos;
  private long warmingSinceNanos;

  Member(World world, Host host, NodeConfig config, Settings settings) {
    this.world = world;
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

  public boolean isReady() {
    return !host.isPaused() && service().map(Service::isReady).orElse(false);
  }

  /** Each process is cold for so long after it is first asked whether it is warm. */
  public void setWarmUp(long nanos) {
    warmUpNanos = nanos;
  }

  private boolean isWarm() {
    warmingSinceNanos = Math.min(warmingSinceNanos, world.nowNanos());
    return world.nowNanos() - warmingSinceNanos >= warmUpNanos;
  }

  void start(Watcher watcher) {
    service = null;
    warmingSinceNanos = Long.MAX_VALUE;
    host.start(env -> {
      var node = new Node(env, config, settings.tuning(), settings.store(), this::isWarm);
      watcher.onStart(this, env);
      node.start(watcher::onLedger);
      service = node.service();
    });
  }

  @Override
  public String toString() {
    return name();
  }
}
