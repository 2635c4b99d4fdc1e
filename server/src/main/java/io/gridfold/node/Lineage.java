package io.gridfold.node;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.control.ControlMessage.TellLineage;
import io.gridfold.env.CheckedFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.NodeId;
import io.gridfold.env.Stored;
import io.gridfold.ledger.LedgerView;
import io.gridfold.ledger.NodeInfo;
import io.gridfold.ledger.Voters;
import org.jspecify.annotations.Nullable;

/**
 * Which start of a lone founder was registered at a cut. A founder on an older folder numbers its
 * cuts anew, so once it has written enough, the length of its ledger no longer gives it away. But
 * its start is registered at a cut that another start had in the first history.
 */
record Lineage(
    @JsonProperty("clusterId") long clusterId,
    @JsonProperty("cut") long cut,
    @JsonProperty("bootNonce") long bootNonce) {
  private static final String PATH = "lineage";

  /** The ledger's only member, or null if it has several. */
  static @Nullable NodeInfo founder(LedgerView view) {
    Voters voters = view.map().header().voters();
    return voters.current().size() == 1 && voters.next().isEmpty()
        ? view.map().node(voters.current().getFirst())
        : null;
  }

  /** As of the view's cut. Null unless the ledger's only member is another node. */
  static @Nullable Lineage of(LedgerView view, NodeId self) {
    return founder(view) instanceof NodeInfo founder && !founder.id().equals(self)
        ? new Lineage(view.map().header().clusterId(), view.cut(), founder.bootNonce())
        : null;
  }

  static Lineage of(TellLineage told) {
    return new Lineage(told.clusterId(), told.cut(), told.bootNonce());
  }

  TellLineage message() {
    return new TellLineage(clusterId, cut, bootNonce);
  }

  /** Whether the view is of another history. It must be that of a registered start. */
  boolean contradicts(LedgerView view) {
    return clusterId == view.map().header().clusterId()
        && founder(view) instanceof NodeInfo founder
        && founder.incarnation() <= cut
        && founder.bootNonce() != bootNonce;
  }

  /** Null if the file is missing or damaged. Blocks on the disk. */
  static @Nullable Lineage read(Disk disk) {
    try {
      byte[] body = CheckedFile.read(disk, PATH);
      return body == null ? null : Stored.decode(body, Lineage.class);
    } catch (DamagedFileException _) {
      return null;
    }
  }

  /** Says whether there was room. Blocks on the disk. */
  boolean write(Disk disk) {
    return CheckedFile.write(disk, PATH, Stored.encode(this));
  }
}
