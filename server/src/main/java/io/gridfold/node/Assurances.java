package io.gridfold.node;

import io.gridfold.env.NodeId;
import java.util.List;

/**
 * What an operator vouches for, since no node can tell. Each ends a wait, and can cost readings if
 * it is untrue.
 *
 * @param absent ledger members that are lost for good
 * @param trustsDisk the node's folder never goes back to an older copy
 * @param staysAlone the node is its cluster's only one, for good
 */
public record Assurances(List<NodeId> absent, boolean trustsDisk, boolean staysAlone) {
  public static final Assurances NONE = new Assurances(List.of(), false, false);
}
