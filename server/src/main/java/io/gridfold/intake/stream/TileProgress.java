package io.gridfold.intake.stream;

import io.gridfold.admission.Flow.Urgency;
import io.gridfold.admission.WriteBudget;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.intake.IntakeMessage.AskGroup;
import io.gridfold.intake.IntakeMessage.AskProgress;
import io.gridfold.intake.IntakeMessage.MemberAsk;
import io.gridfold.intake.IntakeMessage.Progress;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Tile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How far tiles' replicas have applied the cuts, as they tell a stream's writer when it asks. A
 * majority speaks for a tile, so a slow replica is left behind like a dead one. Writes that are not
 * live, or are overloaded, also wait for the others while those are nearly as quick, or a long
 * backfill would leave one so far behind that it had to be copied afresh. Those that are not live
 * also wait for the end of a copy, which they could otherwise outrun for ever. Owned by the main
 * loop.
 */
final class TileProgress {
  static final long LEAVE_BEHIND_NANOS = Tuning.SECONDS;

  private static final int RELAYED_ASKS = 4;

  private static final class Holder {
    /** For each tile and urgency, the cut through which credit is earned. */
    final Map<Integer, Map<Urgency, Long>> cuts = new HashMap<>();

    /** For the other tiles, why there is no such cut. */
    final Map<Integer, Long> excuses = new HashMap<>();

    /** Since when it has been asked in vain. */
    @Nullable Long silentSinceNanos;

    /** How long its last reply took. */
    long replyNanos;

    WriteBudget budget = WriteBudget.IDLE;
    boolean leftBehind;
    int unanswered;

    /** The newest cut whose credit it has kept back after a majority had applied it. */
    long awaitedCut;

    long awaitedSinceNanos;
  }

  private final Context context;
  private final Map<NodeId, Holder> holders = new HashMap<>();

  private long askedGroupsAtNanos;
  private long usualReplyNanos;

  /** Since when other machines have been asked, if none of them has answered. */
  private @Nullable Long unansweredSinceNanos;

  TileProgress(Context context) {
    this.context = context;
    askedGroupsAtNanos = context.nowNanos() - Tuning.SECONDS;
  }

  /** Relays save messages and cost time, so batches that wait do without them for longer. */
  void ask(int stream, BitSet tiles, boolean waiting) {
    var byNode = new LinkedHashMap<NodeId, List<Integer>>();
    tiles.stream()
        .forEach(id -> {
          if (serving(id) instanceof Tile tile) {
            tile.holders()
                .forEach(node -> byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(id));
          }
        });
    byNode.keySet().removeIf(node -> !context.map().isUp(node));
    long now = context.nowNanos();
    for (NodeId node : byNode.keySet()) {
      if (holders.get(node) instanceof Holder holder && holder.silentSinceNanos == null) {
        holder.silentSinceNanos = now;
      }
    }
    timeReplies(byNode.keySet());
    if (byNode.keySet().stream().noneMatch(this::isRemote)) {
      unansweredSinceNanos = null;
    } else if (unansweredSinceNanos == null) {
      unansweredSinceNanos = now;
    }
    if (byNode.size() <= context.tuning().fanOut() / (waiting ? 1 : 2)
        || !context.map().groups().areFarFewerThan(byNode.size())) {
      byNode.forEach((node, ids) -> context.send(node, new AskProgress(stream, now, ids)));
    } else if (now - askedGroupsAtNanos >= context.view().cutGapNanos()) {
      askedGroupsAtNanos = now;
      askGroups(stream, byNode);
    }
  }

  private void timeReplies(Set<NodeId> asked) {
    long[] nanos =
        asked.stream()
            .mapToLong(node -> holders.get(node) instanceof Holder holder ? holder.replyNanos : 0)
            .sorted()
            .toArray();
    usualReplyNanos = nanos.length == 0 ? usualReplyNanos : nanos[(nanos.length - 1) / 2];
  }

  /** How long most nodes take to say how far they have come, which is no lag of their tiles. */
  long usualReplyNanos() {
    return usualReplyNanos;
  }

  /** A node whose relay has brought nothing for long is asked directly, and the relay is probed. */
  private void askGroups(int stream, Map<NodeId, List<Integer>> byNode) {
    long now = context.nowNanos();
    var byRelay = new LinkedHashMap<NodeId, List<MemberAsk>>();
    byNode.forEach((node, ids) -> {
      var ask = new AskProgress(stream, now, ids);
      NodeId relay = context.map().groups().relay(stream, node, context.peers()::isSilent);
      if (holders.computeIfAbsent(node, _ -> new Holder()).unanswered++ < RELAYED_ASKS) {
        byRelay.computeIfAbsent(relay, _ -> new ArrayList<>()).add(new MemberAsk(node, ask));
      } else {
        context.peers().probe(relay);
        context.send(node, ask);
      }
    });
    byRelay.forEach((relay, members) -> context.send(relay, new AskGroup(members)));
  }

  void onProgress(NodeId from, Progress progress) {
    long now = context.nowNanos();
    Holder holder = holders.computeIfAbsent(from, _ -> new Holder());
    holder.unanswered = 0;
    holder.silentSinceNanos = null;
    unansweredSinceNanos = isRemote(from) ? null : unansweredSinceNanos;
    holder.budget = progress.budget();
    List<Integer> tiles = progress.ask().tiles();
    for (int i = 0; i < tiles.size(); i++) {
      long cut = progress.cuts()[i];
      if (cut < 0) {
        holder.cuts.remove(tiles.get(i));
        holder.excuses.put(tiles.get(i), cut);
      } else {
        holder.excuses.remove(tiles.get(i));
        var known = holder.cuts.computeIfAbsent(tiles.get(i), _ -> new EnumMap<>(Urgency.class));
        for (Urgency urgency : Urgency.values()) {
          if (holder.budget.hasRoomFor(urgency)) {
            known.merge(urgency, cut, Math::max);
          }
        }
      }
    }
    holder.replyNanos = now - progress.ask().atNanos();
    boolean prompt = holder.replyNanos < context.tuning().behindNanos() * 2 / 3;
    holder.leftBehind = !prompt || (holder.leftBehind && !progress.level());
  }

  /** Whether no other machine answers. A tile that is only behind still says so. */
  boolean isCutOff() {
    return unansweredSinceNanos instanceof Long since
        && context.nowNanos() - since > LEAVE_BEHIND_NANOS / 2;
  }

  private boolean isRemote(NodeId node) {
    return context.map().failApart(node, context.self());
  }

  /**
   * Those of some tiles that have not applied a cut, or have no room for more of this urgency. It
   * stops looking once it has so many.
   */
  BitSet lateTiles(BitSet tiles, long cut, Urgency urgency, int enough) {
    var late = new BitSet();
    int count = 0;
    for (int id = tiles.nextSetBit(0); id >= 0 && count < enough; id = tiles.nextSetBit(id + 1)) {
      if (serving(id) instanceof Tile tile
          && (!hasMajority(tile, cut, urgency, _ -> {})
              || (!urgency.isRecent() && awaitsCopy(id)))) {
        late.set(id);
        count++;
      }
    }
    return late;
  }

  /** Whether some replica lacks a cut that most of its tile's have, and is nearly as quick. */
  boolean awaitsOthers(BitSet tiles, long cut, Urgency urgency) {
    var lacking = new ArrayList<Holder>();
    for (int id = tiles.nextSetBit(0); id >= 0; id = tiles.nextSetBit(id + 1)) {
      if (serving(id) instanceof Tile tile) {
        hasMajority(tile, cut, urgency, lacking::add);
      }
    }
    return lacking.stream().anyMatch(one -> isAwaited(one, cut));
  }

  /**
   * Replicas that are down, or have yet to get the tile, have no say. Nor have those that are
   * catching up after a start, unless all are.
   */
  private boolean hasMajority(Tile tile, long cut, Urgency urgency, Consumer<Holder> lacking) {
    var applied = new ArrayList<NodeId>(tile.replicas().size());
    int behind = 0;
    int catchingUp = 0;
    for (NodeId node : tile.replicas()) {
      Holder holder = holders.computeIfAbsent(node, _ -> new Holder());
      long excuse = holder.excuses.getOrDefault(tile.id(), 0L);
      if (!context.map().isUp(node) || excuse == Progress.ABSENT || excuse == Progress.TOPPING_UP) {
        continue;
      }
      if (holder.cuts.getOrDefault(tile.id(), Map.of()).getOrDefault(urgency, 0L) >= cut) {
        applied.add(node);
      } else {
        behind++;
        catchingUp += excuse == Progress.CATCHING_UP ? 1 : 0;
        lacking.accept(holder);
      }
    }
    return behind == (applied.isEmpty() ? 0 : catchingUp)
        || context.map().isMajority(applied, tile.replicas());
  }

  /**
   * The load that these tiles' nodes have for such writes. Recent ones go by most of a tile's
   * replicas, since queries can pass a single slow one over, and leave out the busiest tiles. All
   * others go by the busiest node.
   */
  double load(BitSet tiles, Urgency urgency) {
    double[] loads =
        tiles.stream()
            .mapToDouble(id -> serving(id) instanceof Tile tile ? load(tile, urgency) : -1)
            .filter(load -> load >= 0)
            .sorted()
            .toArray();
    int passedOver = urgency.isRecent() ? loads.length / LateTiles.ONE_IN : 0;
    return loads.length == 0 ? 0 : loads[loads.length - 1 - passedOver];
  }

  private double load(Tile tile, Urgency urgency) {
    double[] loads = new double[tile.replicas().size()];
    Arrays.setAll(loads, i -> budgetOf(tile.replicas().get(i)).load(urgency));
    Arrays.sort(loads);
    int passedOver = urgency.isRecent() ? loads.length / 2 : 0;
    return loads.length == 0 ? 0 : loads[loads.length - 1 - passedOver];
  }

  private WriteBudget budgetOf(NodeId node) {
    return holders.get(node) instanceof Holder holder
            && !isSilent(holder)
            && context.map().isUp(node)
        ? holder.budget
        : WriteBudget.IDLE;
  }

  private boolean isSilent(Holder holder) {
    return holder.silentSinceNanos instanceof Long since
        && context.nowNanos() - since > LEAVE_BEHIND_NANOS;
  }

  /** Whether some holder of the tile is fetching the last files of a copy. */
  boolean awaitsCopy(int id) {
    return serving(id) instanceof Tile tile
        && tile.holders().stream()
            .anyMatch(node ->
                holders.get(node) instanceof Holder holder
                    && holder.excuses.getOrDefault(tile.id(), 0L) == Progress.TOPPING_UP
                    && !isSilent(holder));
  }

  private boolean isAwaited(Holder holder, long cut) {
    long now = context.nowNanos();
    if (cut > holder.awaitedCut) {
      holder.awaitedSinceNanos = now;
      holder.awaitedCut = cut;
    }
    holder.leftBehind |= now - holder.awaitedSinceNanos > LEAVE_BEHIND_NANOS;
    return !holder.leftBehind;
  }

  /** How many of these tiles are waited for at all. */
  int countServing(BitSet tiles) {
    return (int) tiles.stream().filter(id -> serving(id) != null).count();
  }

  /** No query waits for a tile that is only planned, or lacks readings. */
  private @Nullable Tile serving(int id) {
    return context.map().tile(id) instanceof Tile tile
            && !tile.isPlanned()
            && !context.map().gaps().lacksReadings(id)
        ? tile
        : null;
  }
}
