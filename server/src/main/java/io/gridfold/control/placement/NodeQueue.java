package io.gridfold.control.placement;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.NodeInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The nodes in order of their flaws, and then of one load. It keeps the machines sorted by their
 * best nodes, so a choice mostly looks at a few of them. It lives for one plan.
 */
final class NodeQueue {
  // Each flaw is worse than all the lesser ones together.
  static final int LEAVING = 32;
  private static final int SAME_MACHINE = 16;
  static final int DOWN = 8;
  static final int FULL = 4;
  private static final int SAME_ZONE = 2;
  static final int SPARE = 1;

  private record Choice(NodeInfo node, int flaws, double load, int number) {
    static final Comparator<Choice> ORDER =
        Comparator.comparingInt(Choice::flaws)
            .thenComparingDouble(Choice::load)
            .thenComparingInt(Choice::number);

    Choice with(int more) {
      return new Choice(node, flaws | more, load, number);
    }
  }

  private static final class Machine {
    /** The best first, unless it has changed. */
    final List<Choice> choices = new ArrayList<>();
  }

  private final ToDoubleFunction<NodeId> load;
  private final ToDoubleFunction<NodeId> rows;
  private final Set<String> zones = new HashSet<>();
  private final Map<NodeId, Machine> machines = new HashMap<>();
  private final Set<Machine> changed = new HashSet<>();
  private final TreeSet<Machine> sorted =
      new TreeSet<>(Comparator.comparing(machine -> machine.choices.getFirst(), Choice.ORDER));

  NodeQueue(
      Collection<NodeInfo> nodes,
      ToIntFunction<NodeInfo> flaws,
      ToDoubleFunction<NodeId> load,
      ToDoubleFunction<NodeId> rows) {
    this.load = load;
    this.rows = rows;
    var byName = new HashMap<String, Machine>();
    for (NodeInfo node : nodes) {
      Machine machine = byName.computeIfAbsent(node.machine(), _ -> new Machine());
      machine.choices.add(new Choice(node, flaws.applyAsInt(node), 0, machines.size()));
      machines.put(node.id(), machine);
      zones.add(node.zone());
    }
    changed.addAll(byName.values());
  }

  void onChanged(NodeId node) {
    if (machines.get(node) instanceof Machine machine && changed.add(machine)) {
      sorted.remove(machine);
    }
  }

  /** The best node to stand beside these, or null. */
  @Nullable NodeId best(List<NodeInfo> beside, Predicate<NodeInfo> allowed) {
    changed.forEach(this::sort);
    changed.clear();
    // A flaw that all have decides nothing, and would only make the search go on.
    int sameZone =
        beside.stream().map(NodeInfo::zone).distinct().count() < zones.size() ? SAME_ZONE : 0;
    Choice best = null;
    for (Machine machine : sorted) {
      if (!isBetter(machine.choices.getFirst(), best)) {
        break;
      }
      for (Choice choice : machine.choices) {
        NodeInfo node = choice.node;
        int flaws = 0;
        for (NodeInfo other : beside) {
          flaws |= other.machine().equals(node.machine()) ? SAME_MACHINE : 0;
          flaws |= other.zone().equals(node.zone()) ? sameZone : 0;
        }
        if (isBetter(choice.with(flaws), best) && !beside.contains(node) && allowed.test(node)) {
          best = choice.with(flaws);
        }
      }
    }
    return best == null ? null : best.node.id();
  }

  private static boolean isBetter(Choice choice, @Nullable Choice best) {
    return best == null || Choice.ORDER.compare(choice, best) < 0;
  }

  /**
   * Among idle nodes, one on the idlest machine comes first, and then the emptiest: that is what
   * spreads history over all the disks.
   */
  private void sort(Machine machine) {
    double all =
        machine.choices.stream().mapToDouble(one -> load.applyAsDouble(one.node.id())).sum();
    machine.choices.replaceAll(one -> {
      double own = load.applyAsDouble(one.node.id());
      double weighed = own + (all - own) * 1e-3 + rows.applyAsDouble(one.node.id()) * 1e-15;
      return new Choice(one.node, one.flaws, weighed, one.number);
    });
    machine.choices.sort(Choice.ORDER);
    sorted.add(machine);
  }
}
