package io.gridfold.node;

import io.gridfold.env.NodeId;
import io.gridfold.identity.Contacts;
import io.gridfold.ledger.map.NodeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who a node is, and how it finds the others.
 *
 * @param address the {@code host:port} at which peers reach it
 * @param url where clients reach it
 * @param zone empty if none
 * @param kernel null if the machine's name was given
 * @param share null if it is not known
 */
public record NodeConfig(
    NodeId self,
    String address,
    String url,
    String machine,
    NodeInfo.@Nullable Kernel kernel,
    String zone,
    int cores,
    NodeInfo.@Nullable MachineShare share,
    Contacts contacts,
    Assurances assurances) {
  /** Whether its options name no other node. */
  public boolean isLone() {
    return contacts.all().equals(List.of(self));
  }
}
