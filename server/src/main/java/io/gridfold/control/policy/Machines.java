package io.gridfold.control.policy;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.NodeInfo.Kernel;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Names the machines of the nodes that were given no name for theirs. Those that share a kernel get
 * the first of their host names. A boot id itself would not do: it changes at each reboot.
 */
final class Machines {
  private Machines() {}

  /** Names the changed nodes' machines, and adds to them the other nodes that this renames. */
  static void name(Collection<NodeInfo> present, List<NodeInfo> changed) {
    var all = new LinkedHashMap<NodeId, NodeInfo>();
    present.forEach(node -> all.put(node.id(), node));
    changed.forEach(node -> all.put(node.id(), node));
    var names = new HashMap<String, String>();
    for (NodeInfo node : all.values()) {
      if (node.kernel() instanceof Kernel kernel) {
        names.merge(kernel.bootId(), kernel.hostName(), (a, b) -> a.compareTo(b) <= 0 ? a : b);
      }
    }
    for (NodeInfo node : all.values()) {
      if (node.kernel() instanceof Kernel kernel
          && names.get(kernel.bootId()) instanceof String name
          && !name.equals(node.machine())) {
        changed.remove(node);
        changed.add(node.on(name));
      }
    }
  }
}
