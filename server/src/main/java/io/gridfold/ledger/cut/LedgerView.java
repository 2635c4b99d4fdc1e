package io.gridfold.ledger.cut;

import io.gridfold.env.HeapShare;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.map.Change;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the ledger: a prefix of the committed entries, from whoever had them first. A
 * node knows a cut when its view has reached it. Owned by the main loop.
 */
public final class LedgerView {
  private final NodeId self;
  private final long bootNonce;
  private final long recentBytesLimit;
  private final List<Runnable> listeners = new ArrayList<>();
  private final ArrayDeque<byte[]> recent = new ArrayDeque<>();
  private long recentBytes;
  private long newsCut;
  private boolean distrusted;
  private @Nullable Change change;
  private LedgerState state = new LedgerState();
  private Chain recalled = Chain.NONE;
  private NavigableMap<Long, Long> writers = Collections.emptyNavigableMap();

  public LedgerView(NodeId self, long bootNonce, Tuning tuning) {
    this.self = self;
    this.bootNonce = bootNonce;
    this.recentBytesLimit = tuning.bytesFor(HeapShare.RECENT_ENTRIES);
  }

  public long cut() {
    return state.cut;
  }

  public Chain chain() {
    return state.chain;
  }

  /** Its chain's, by their first cuts. They may be many, so all catalogs share them. */
  public NavigableMap<Long, Long> writers() {
    List<Chain.Reign> reigns = state.chain.reigns();
    if (writers.isEmpty() || writers.lastKey() != reigns.getLast().firstCut()) {
      var all = new TreeMap<Long, Long>();
      reigns.forEach(reign -> all.put(reign.firstCut(), reign.writer()));
      writers = Collections.unmodifiableNavigableMap(all);
    }
    return writers;
  }

  /** Null unless the chain continues entries of an earlier release. */
  public @Nullable ChainBase upgrade() {
    return state.upgrade;
  }

  /** Takes how far an earlier start from this node's folder had followed the ledger. */
  public void recall(Chain chain) {
    recalled = chain;
  }

  /** The folder's chain until the view has continued it, and then the view's. */
  public Chain furthestChain() {
    return state.cut < recalled.cut() || state.chain.contradicts(recalled.end())
        ? recalled
        : state.chain.recent();
  }

  public ClusterMap map() {
    return state.map;
  }

  /** The change that the newest cut made. Null if it made none, or came in a snapshot. */
  public @Nullable Change change() {
    return change;
  }

  /** No earlier than the last cut that had a new leader, or did more than add and trim chunks. */
  public long newsCut() {
    return newsCut;
  }

  public CutLog cuts() {
    return state.cuts;
  }

  public long trim() {
    return state.map.header().trim();
  }

  /** Who wrote the last entry. A new leader writes one at once. */
  public @Nullable NodeId leader() {
    return state.leader;
  }

  public long bootNonce() {
    return bootNonce;
  }

  /**
   * The cut that registered this start, or 0 if none has. That entry was proposed after the start,
   * so a registered node knows every cut that it knew in an earlier life.
   */
  public long registeredAt() {
    NodeInfo node = state.map.node(self);
    return node != null && node.bootNonce() == bootNonce ? node.incarnation() : 0;
  }

  /** The same, but 0 while the node's folder is not trusted. */
  public long incarnation() {
    return distrusted ? 0 : registeredAt();
  }

  /** Makes this start count as unregistered, so that it answers nothing. */
  public void distrust() {
    distrusted = true;
  }

  /** Undoes that, and runs the listeners as after a snapshot. */
  public void trust() {
    distrusted = false;
    change = null;
    listeners.forEach(Runnable::run);
  }

  public boolean isRegistered() {
    return incarnation() != 0;
  }

  /**
   * About the least time between two cuts. It grows with the cluster, since each cut costs
   * messages, and every node applies it.
   */
  public long cutGapNanos() {
    long nodes = state.map.nodes().size();
    long mostNanos = Math.clamp(nodes * 100_000, 40 * Tuning.MILLIS, 50 * Tuning.MILLIS);
    return Math.clamp(nodes * 2_000_000 - 5_000_000, 3 * Tuning.MILLIS, mostNanos);
  }

  /** The listener runs after each entry, and after a snapshot, which may skip trimmed cuts. */
  public void onAdvance(Runnable listener) {
    listeners.add(listener);
  }

  /** Applies a committed entry if it is the next one, and of this fork. */
  public void learn(long cut, byte[] entry) {
    Change.Header before = state.map.header();
    NodeId leader = state.leader;
    if (cut != state.cut + 1 || !(state.apply(entry) instanceof Entry decoded)) {
      return;
    }
    change = state.map.changedAt() == cut ? decoded.change() : null;
    if (!decoded.leader().equals(leader) || (change != null && !change.onlyTrims(before))) {
      newsCut = cut;
    }
    recent.add(entry);
    recentBytes += entry.length;
    while (recentBytes > recentBytesLimit && recent.size() > 1) {
      recentBytes -= recent.remove().length;
    }
    listeners.forEach(Runnable::run);
  }

  /** Takes a snapshot's state if it is ahead, and of this fork. */
  public void learn(LedgerState snapshot) {
    if (snapshot.cut > state.cut && !snapshot.chain.partsFrom(state.chain)) {
      state = snapshot;
      newsCut = state.cut;
      change = null;
      recent.clear();
      recentBytes = 0;
      listeners.forEach(Runnable::run);
    }
  }

  /** The entries after an earlier cut, or null if some are forgotten. */
  public @Nullable List<byte[]> entriesAfter(long cut) {
    if (state.cut - cut > recent.size()) {
      return null;
    }
    return recent.reversed().stream().limit(state.cut - cut).toList().reversed();
  }

  public LedgerState.Image image() {
    return state.image();
  }
}
