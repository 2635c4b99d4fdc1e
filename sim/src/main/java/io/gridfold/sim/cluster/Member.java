package io.gridfold.sim.cluster;

import io.gridfold.api.Service;
import io.gridfold.node.Node;
import io.gridfold.node.NodeConfig;
import io.gridfold.sim.world.Host;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One node of the cluster, across its restarts. The world owns it. */
public final class Member {
  private final Host host;
  private final NodeConfig config;
  private final Settings settings;
  private @Nullable Service service;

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

  /** The running process's service. */
  public Optional<Service> service() {
    return host.isUp() ? Optional.ofNullable(service) : Optional.empty();
  }

  public boolean isReady() {
    return !host.isPaused() && service().map(Service::isReady).orElse(false);
  }

  void start() {
    service = null;
    host.start(env -> {
      var node = new Node(env, config, settings.tuning(), settings.store());
      node.start();
      service = node.service();
    });
  }

  @Override
  public String toString() {
    return name();
  }
}
