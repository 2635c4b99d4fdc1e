package io.gridfold.merge;

import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Groups;
import io.gridfold.merge.MergeMessage.Parcel;
import io.gridfold.merge.MergeMessage.Parcels;
import io.gridfold.merge.MergeMessage.Slices;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Takes a chunk's slices to their nodes. Where those are many and each would get little, it takes
 * two steps: to one relay in each of the {@link Groups}, which gathers what several streams have
 * for each member. Anything may be lost on the way, since a replica pulls what it is not pushed.
 * Owned by the main loop.
 */
public final class Shuffle {
  /** A relay copies the rows again. That costs less than their message only below this size. */
  private static final int SMALL_BYTES = 6 << 10;

  private final Context context;
  private final Pacer flusher;
  private final LongConsumer relayedCounter;
  private final Map<NodeId, List<Slice>> gathered = new LinkedHashMap<>();
  private long gatheredMapCut;

  public Shuffle(Context context) {
    this.context = context;
    // The streams keep one beat, so their slices come at about the same time.
    flusher = new Pacer(context.loop(), () -> context.view().cutGapNanos() / 8, this::flush);
    relayedCounter =
        context.counter(
            "gridfold_slices_relayed_total", "Slices that this node has passed on to its group.");
  }

  void send(int stream, long mapCut, List<Parcel> parcels) {
    var byNode = new LinkedHashMap<NodeId, List<Slice>>();
    long bytes = 0;
    for (Parcel parcel : parcels) {
      addTo(byNode, parcel);
      bytes += (long) parcel.slice().bytes() * parcel.to().size();
    }
    if (byNode.size() <= context.tuning().fanOut()
        || bytes > (long) SMALL_BYTES * byNode.size()
        || !context.map().groups().areFarFewerThan(byNode.size())) {
      byNode.forEach((node, slices) -> context.send(node, new Slices(mapCut, slices)));
    } else {
      sendByRelays(stream, mapCut, parcels);
    }
  }

  private void sendByRelays(int stream, long mapCut, List<Parcel> parcels) {
    Groups groups = context.map().groups();
    var byRelay = new LinkedHashMap<NodeId, List<Parcel>>();
    for (Parcel parcel : parcels) {
      var parts = new LinkedHashMap<NodeId, List<NodeId>>();
      for (NodeId node : parcel.to()) {
        NodeId relay = groups.relay(stream, node, context.peers()::isSilent);
        parts.computeIfAbsent(relay, _ -> new ArrayList<>()).add(node);
      }
      parts.forEach((relay, to) ->
          byRelay
              .computeIfAbsent(relay, _ -> new ArrayList<>())
              .add(new Parcel(parcel.slice(), to)));
    }
    byRelay.forEach((relay, its) -> context.send(relay, new Parcels(mapCut, its)));
  }

  public void onParcels(Parcels message) {
    // Slices cover the boxes of later maps too, so the newest of their maps speaks for all.
    gatheredMapCut = Math.max(gatheredMapCut, message.mapCut());
    message.parcels().forEach(parcel -> addTo(gathered, parcel));
    relayedCounter.accept(message.parcels().size());
    flusher.later();
  }

  private void flush() {
    gathered.forEach((node, slices) -> context.send(node, new Slices(gatheredMapCut, slices)));
    gathered.clear();
    gatheredMapCut = 0;
  }

  private static void addTo(Map<NodeId, List<Slice>> byNode, Parcel parcel) {
    for (NodeId node : parcel.to()) {
      byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(parcel.slice());
    }
  }
}
