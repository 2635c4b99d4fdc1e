package io.gridfold.control.policy;

import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.health.Traffic;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.NodeLists;
import io.gridfold.control.placement.Placement;
import io.gridfold.control.placement.Policy;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.StreamInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps as many streams open as the write load needs, on the best nodes, and gives the chunks of a
 * closed stream another replica when one is leaving, or when that spreads them further.
 */
public final class Prefixes implements Policy {
  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Traffic traffic;

  public Prefixes(Context context, LastHeartbeats heartbeats, Traffic traffic) {
    this.context = context;
    this.heartbeats = heartbeats;
    this.traffic = traffic;
  }

  @Override
  public void plan(Draft draft) {
    var placement = new Placement(context, heartbeats);
    long writers = draft.map.nodes().stream().filter(NodeInfo::takesWork).count();
    long wanted =
        Math.min(
            writers,
            Math.max(
                Placement.COPIES,
                (long)
                    Math.ceil(traffic.rowsPerSecond() / context.tuning().prefixRowsPerSecond())));
    var kept = new ArrayList<StreamInfo>();
    for (StreamInfo stream : draft.map.streams()) {
      if (!stream.open()) {
        mend(draft, stream, placement);
      } else if (!isSound(stream, placement)
          || (traffic.isSettled() && kept.size() > wanted + wanted / 4)) {
        draft.close(stream);
      } else {
        kept.add(stream);
      }
    }
    var writing =
        kept.stream().map(StreamInfo::writer).collect(Collectors.toCollection(ArrayList::new));
    while (writing.size() < wanted) {
      // Beside the last two writers, so that one machine never has them all.
      NodeId writer =
          placement.next(
              writing.subList(Math.max(0, writing.size() - 2), writing.size()),
              node -> !writing.contains(node),
              Placement.Measure.STREAMS);
      if (writer == null) {
        break;
      }
      List<NodeId> replicas = replicasFor(writer, placement);
      placement.addStream(new StreamInfo(0, replicas, true));
      draft.openStream(replicas);
      writing.add(writer);
    }
  }

  /**
   * Given three zones, a stream has a replica in each, even one that is down for now. Any two
   * copies that acknowledge a write then outlive the loss of a zone. A full zone may stay so, and
   * is left out: see {@link ClusterMap#outlivesAZone}.
   */
  private List<NodeId> replicasFor(NodeId writer, Placement placement) {
    List<NodeId> best = placement.fill(List.of(writer), Placement.Measure.STREAMS);
    if (best.size() < Placement.COPIES || zones(best, placement).size() != 2) {
      return best;
    }
    List<NodeId> two = best.subList(0, 2);
    Set<String> taken = zones(two, placement);

    NodeId third =
        placement.best(
            two,
            node ->
                !node.isLeaving() && !taken.contains(node.zone()) && !heartbeats.isFull(node.id()),
            Placement.Measure.STREAMS);
    return third == null ? best : NodeLists.with(two, third);
  }

  private static Set<String> zones(List<NodeId> replicas, Placement placement) {
    return replicas.stream()
        .map(placement::info)
        .filter(node -> !node.isLeaving())
        .map(NodeInfo::zone)
        .collect(Collectors.toSet());
  }

  private boolean isSound(StreamInfo stream, Placement placement) {
    List<NodeId> fresh = replicasFor(stream.writer(), placement);
    return placement.isFit(placement.info(stream.writer()))
        && placement.quality(stream.replicas()) >= placement.quality(fresh)
        && zones(stream.replicas(), placement).size() >= zones(fresh, placement).size();
  }

  /** Until they are trimmed, these may be the only copies of their readings on any disk. */
  private void mend(Draft draft, StreamInfo stream, Placement placement) {
    var staying =
        stream.replicas().stream().filter(node -> !placement.info(node).isLeaving()).toList();
    NodeId added =
        placement.next(
            staying, node -> !stream.replicas().contains(node), Placement.Measure.STREAMS);
    if (added != null
        && (staying.size() < Placement.COPIES
            || placement.spread(NodeLists.with(staying, added)) > placement.spread(staying))) {
      heartbeats.onGivenChunks(added, draft.cut);
      draft.streams.put(
          stream.id(),
          new StreamInfo(stream.id(), NodeLists.with(stream.replicas(), added), false));
    }
  }
}
