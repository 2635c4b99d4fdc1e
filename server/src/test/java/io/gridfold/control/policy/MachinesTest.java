package io.gridfold.control.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.NodeInfo.Kernel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MachinesTest {
  private final Map<NodeId, NodeInfo> nodes = new TreeMap<>();

  private void register(String name, String host, String bootId) {
    Kernel kernel = bootId == null ? null : new Kernel(host, bootId);
    var node =
        new NodeInfo(
            new NodeId(name),
            "",
            "",
            host,
            "",
            1,
            1,
            1,
            NodeInfo.Health.UP,
            false,
            false,
            kernel,
            0,
            null);
    var changed = new ArrayList<>(List.of(node));
    Machines.name(nodes.values(), changed);
    changed.forEach(one -> nodes.put(one.id(), one));
  }

  private List<String> machines() {
    return nodes.values().stream().map(NodeInfo::machine).toList();
  }

  @Test
  void containersOnOneKernelAreOneMachineInAnyOrderAndAfterAReboot() {
    register("a", "pod-7", "monday");
    register("b", "pod-3", "monday");
    register("c", "pod-9", "monday");
    register("d", "rack", "elsewhere");
    assertEquals(List.of("pod-3", "pod-3", "pod-3", "rack"), machines());

    register("c", "pod-9", "tuesday");
    register("a", "pod-7", "tuesday");
    assertEquals(List.of("pod-7", "pod-3", "pod-7", "rack"), machines());
    register("b", "pod-3", "tuesday");
    assertEquals(List.of("pod-3", "pod-3", "pod-3", "rack"), machines());
  }

  @Test
  void aContainerThatMovesAwayTakesItsHostNameWithIt() {
    register("a", "pod-1", "first");
    register("b", "pod-2", "first");
    register("a", "pod-1", "second");
    assertEquals(List.of("pod-1", "pod-2"), machines());
  }

  @Test
  void aGivenNameAndASharedHostNameStand() {
    register("a", "given", null);
    register("b", "host", "before");
    register("c", "host", "after");
    register("d", "host", null);
    assertEquals(List.of("given", "host", "host", "host"), machines());
  }
}
