package io.gridfold.identity;

import io.gridfold.env.NodeId;
import io.gridfold.env.UnusableFolderException;
import io.gridfold.env.Voucher;
import io.gridfold.env.Voucher.Part;
import io.gridfold.ledger.Context;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The one cluster that this process takes part in: its folder's, or else the first that it hears
 * of. Owned by the main loop.
 */
final class OwnCluster {
  private final Context context;
  private final Notices notices;
  private final long servedId;
  private long id;
  private Predicate<NodeId> mayLeadIn = _ -> true;
  private boolean declinedOne;
  private volatile @Nullable String joined;

  /** The folder's id is 0 if it has none. */
  OwnCluster(Context context, Notices notices, long folderId) {
    this.context = context;
    this.notices = notices;
    id = folderId;
    joined = folderId == 0 ? null : show(folderId);
    Voucher voucher = context.env().voucher();
    long[] served = voucher.read(Part.CLUSTER);
    servedId = served.length == 0 ? 0 : served[0];
    if (served.length == 1) {
      voucher.write(Part.SERVED_LOG, voucher.read(Part.LOG));
    }
    if (!Arrays.stream(served).allMatch(other -> other == folderId) || served.length == 0) {
      voucher.erase(Part.LOG);
      voucher.erase(Part.REGISTRATION);
    }
    if (served.length > 0) {
      voucher.write(Part.CLUSTER, served[0], folderId);
    }
  }

  /**
   * Makes the voucher count. A start that never serves may have run on a folder that nobody wants.
   */
  void onServing() {
    context.env().voucher().write(Part.CLUSTER, id);
  }

  static String show(long clusterId) {
    return HexFormat.of().toHexDigits(clusterId);
  }

  /** The cluster that this machine last served from this folder's path, or 0. */
  long servedId() {
    return servedId;
  }

  /** 0 while it knows of none. */
  long id() {
    return id;
  }

  /** The id as clients see it, once this node or its folder has been a member. For any thread. */
  @Nullable String joined() {
    return joined;
  }

  boolean isOther(long clusterId) {
    return id != 0 && clusterId != 0 && clusterId != id;
  }

  /** Whether a peer that names this cluster, or 0 for none, may be listened to. */
  boolean accepts(NodeId peer, long clusterId) {
    if (ignores(peer, clusterId)) {
      return false;
    }
    if (id == 0 && clusterId != 0 && !mayLeadIn.test(peer)) {
      declinedOne = true;
      return false;
    }
    id = id == 0 ? clusterId : id;
    return true;
  }

  /** From now on it takes a first id only from the peers that pass. */
  void takeOnlyFrom(Predicate<NodeId> peers) {
    mayLeadIn = peers;
  }

  boolean hasHeardOfOne() {
    return id != 0 || declinedOne;
  }

  /** Whether the peer is in another cluster, of which it then warns. */
  boolean ignores(NodeId peer, long clusterId) {
    if (isOther(clusterId)) {
      notices.raise(
          ("Node %s is in cluster %s, and ignores a node %s that is in cluster %s. If one of the two"
                  + " was founded by mistake on empty folders, stop that newer cluster and start its"
                  + " nodes on their earlier folders. Keep every folder until you know which has your"
                  + " data.")
              .formatted(context.self(), show(id), peer, show(clusterId)));
    }
    return isOther(clusterId);
  }

  void onAdvance() {
    long ledgers = context.map().header().clusterId();
    if (isOther(ledgers)) {
      throw new UnusableFolderException(
          "it belongs to cluster " + show(id) + ", but its ledger to cluster " + show(ledgers),
          "Keep this folder, which may hold the only copy of some readings. `gridfold recover`"
              + " saves them");
    }
    id = id == 0 ? ledgers : id;
    if (joined == null && context.view().isRegistered()) {
      joined = show(id);
    }
  }
}
