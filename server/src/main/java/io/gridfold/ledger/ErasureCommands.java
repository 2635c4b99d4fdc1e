package io.gridfold.ledger;

import io.gridfold.api.Erasure;
import io.gridfold.api.Refusal;
import io.gridfold.api.Refusal.Reason;
import io.gridfold.ledger.LeaderMessage.AdminCommand;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.ledger.map.Erasures;
import io.gridfold.ledger.map.Erasures.Demand;
import io.gridfold.reading.ErasureRule;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Holds the commands that make and lift erasures against a map. */
final class ErasureCommands {
  private ErasureCommands() {}

  /** Whether the map is as the command wants it. */
  static boolean isShown(AdminCommand command, ClusterMap map) {
    return map.dataset(command.name()) instanceof Dataset dataset
        && map.erasures(dataset.id()).demand(command.tags()) instanceof Demand demand
        && (command.kind() == AdminCommand.Kind.LIFT
            ? demand.liftedCut() > 0
            : demand.rule().equals(command.rule()));
  }

  /** Why it cannot run, or null if it can. */
  static @Nullable Refusal obstacle(AdminCommand command, ClusterMap map) {
    if (!(map.dataset(command.name()) instanceof Dataset dataset)) {
      return Refusals.noDataset(command.name());
    }
    Erasures own = map.erasures(dataset.id());
    String name = command.tags();
    Demand demand = own.demand(name);
    if (command.kind() == AdminCommand.Kind.LIFT) {
      return demand == null
          ? Erasure.unknown(dataset.name(), name)
          : own.isDone(demand)
              ? null
              : new Refusal(
                  Reason.INVALID, "the erasure " + name + " can be lifted only once it is done");
    }
    if (demand != null) {
      return isShown(command, map) ? null : Erasure.taken(name);
    }
    return limit(Objects.requireNonNull(command.rule()), own, map) instanceof String why
        ? new Refusal(Reason.TOO_LARGE, why)
        : null;
  }

  private static @Nullable String limit(ErasureRule rule, Erasures own, ClusterMap map) {
    List<Demand> all =
        map.erasures().values().stream().flatMap(of -> of.demands().stream()).toList();
    int sensors = all.stream().mapToInt(demand -> demand.rule().sensorCount()).sum();
    long ofAllSensors =
        own.demands().stream()
            .filter(demand -> demand.liftedCut() == 0 && demand.rule().sensorCount() == 0)
            .count();
    if (all.size() >= Erasure.MOST_IN_A_CLUSTER) {
      return "the cluster already holds " + all.size() + " erasures, which is its limit";
    }
    if (sensors + rule.sensorCount() > Erasure.MOST_SENSORS_IN_A_CLUSTER) {
      return "the cluster's erasures may name %d sensors, and already name %d"
          .formatted(Erasure.MOST_SENSORS_IN_A_CLUSTER, sensors);
    }
    return rule.sensorCount() == 0 && ofAllSensors >= Erasure.MOST_OF_ALL_SENSORS
        ? "the dataset already has %d erasures without sensors, which is its limit; lift one first"
            .formatted(ofAllSensors)
        : null;
  }
}
