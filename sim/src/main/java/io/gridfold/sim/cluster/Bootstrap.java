package io.gridfold.sim.cluster;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.api.Service;
import java.util.List;

/** An operator who asks a new cluster's founders to found it, until some node has joined it. */
record Bootstrap(Cluster cluster, List<Member> founders) {
  static void start(Cluster cluster, List<Member> founders) {
    new Bootstrap(cluster, founders).ask();
  }

  private void ask() {
    if (cluster.members().stream()
        .anyMatch(member -> member.service().map(Service::clusterId).isPresent())) {
      return;
    }
    boolean allUp = founders.stream().allMatch(founder -> founder.host().isUp());
    if (allUp) {
      Member founder = cluster.world().pick(founders);
      founder
          .host()
          .run(() ->
              founder
                  .service()
                  .ifPresent(service -> {
                    var _ = service.bootstrap(List.of());
                  }));
    }
    cluster.world().after((allUp ? 100 : 10) * MILLIS, this::ask);
  }
}
