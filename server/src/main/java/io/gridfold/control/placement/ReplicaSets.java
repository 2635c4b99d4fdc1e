package io.gridfold.control.placement;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.NodeInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Gives each position on a circle a replica set, which depends only on the nodes. Those are laid
 * end to end, by zone and machine, along a line that goes round the circle once for each replica. A
 * node's length follows its room, and a position's set is the nodes that pass over it.
 *
 * <p>No node, machine or zone is longer than one lap, so none comes twice in a set. Where there are
 * too few machines or zones for that, each may be as many laps longer as are missing.
 *
 * <p>Each lap is turned by a third of a node against the last, so that four nodes take over the
 * searches of one that is lost, and not two. That can spoil a set where laps meet, so callers
 * {@link Placement#mend} what they get.
 */
public final class ReplicaSets {
  private static final long LAP = 1 << 30;

  /** A zone or a machine with its parts, or a node. */
  private record Stretch(List<Stretch> parts, NodeId first, double room, long most) {}

  private final TreeMap<Long, NodeId> byStart = new TreeMap<>();
  private long length;

  /**
   * @param model some of the nodes. Every set has as many, on as many machines and in as many zones
   * @param room above 0
   */
  ReplicaSets(List<NodeInfo> nodes, List<NodeInfo> model, ToDoubleFunction<NodeId> room) {
    var zones = new ArrayList<Stretch>();
    for (List<NodeInfo> zone : groups(nodes, NodeInfo::zone)) {
      var machines = new ArrayList<Stretch>();
      for (List<NodeInfo> machine : groups(zone, NodeInfo::machine)) {
        var own =
            machine.stream()
                .map(node -> new Stretch(List.of(), node.id(), room.applyAsDouble(node.id()), LAP))
                .toList();
        machines.add(join(own, mostLaps(model, NodeInfo::machine)));
      }
      zones.add(join(machines, mostLaps(model, NodeInfo::zone)));
    }
    lay(zones, model.size() * LAP);
  }

  public Collection<NodeId> nodes() {
    return byStart.values();
  }

  public int nodeCount() {
    return byStart.size();
  }

  /** The set at a position, of which only the fraction counts. */
  public List<NodeId> at(double position) {
    long place = (long) (position * LAP);
    // With few nodes a loss is shared by all anyway, and a shifted lap would meet its own nodes.
    long shift = nodeCount() < Placement.COPIES * Placement.COPIES ? 0 : LAP / nodeCount();
    return LongStream.range(0, length / LAP)
        .mapToObj(lap -> byStart.floorEntry(lap * LAP + (place + lap * shift) % LAP).getValue())
        .distinct()
        .toList();
  }

  private static Collection<List<NodeInfo>> groups(
      List<NodeInfo> nodes, Function<NodeInfo, String> place) {
    return nodes.stream()
        .collect(Collectors.groupingBy(place, TreeMap::new, Collectors.toList()))
        .values();
  }

  private static int mostLaps(List<NodeInfo> model, Function<NodeInfo, String> place) {
    return model.size() - groups(model, place).size() + 1;
  }

  private static Stretch join(List<Stretch> parts, int mostLaps) {
    return new Stretch(
        parts,
        parts.getFirst().first,
        parts.stream().mapToDouble(Stretch::room).sum(),
        Math.min(mostLaps * LAP, parts.stream().mapToLong(Stretch::most).sum()));
  }

  private void lay(List<Stretch> stretches, long total) {
    long[] lengths = divide(stretches, total);
    for (int i = 0; i < lengths.length; i++) {
      Stretch stretch = stretches.get(i);
      if (stretch.parts.isEmpty()) {
        byStart.put(length, stretch.first);
        length += lengths[i];
      } else {
        lay(stretch.parts, lengths[i]);
      }
    }
  }

  /** Divides by room. Those that reach their limit come first, and leave the rest to the others. */
  private static long[] divide(List<Stretch> stretches, long total) {
    long[] lengths = new long[stretches.size()];
    double room = stretches.stream().mapToDouble(Stretch::room).sum();
    long most = stretches.stream().mapToLong(Stretch::most).sum();
    long left = total;
    var tightestFirst =
        Comparator.comparingDouble(
            (Integer i) -> (double) stretches.get(i).most / stretches.get(i).room);
    for (int i : IntStream.range(0, lengths.length).boxed().sorted(tightestFirst).toList()) {
      Stretch stretch = stretches.get(i);
      most -= stretch.most;
      long share = most == 0 ? left : (long) ((double) left * Math.min(1, stretch.room / room));
      lengths[i] = Math.min(stretch.most, Math.max(share, left - most));
      left -= lengths[i];
      room -= stretch.room;
    }
    return lengths;
  }
}
