package io.gridfold.sim.audit;

import io.gridfold.consensus.Remembered;
import io.gridfold.env.Env;
import io.gridfold.env.Message;
import io.gridfold.env.NodeId;
import io.gridfold.intake.IntakeMessage;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Scan;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import io.gridfold.store.TileStore;
import io.gridfold.store.TileVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks at every step that the cluster could lose all its power and any one machine. It counts
 * copies whenever the ledger asks more of the disks, and whenever a disk gives up a file. It draws
 * no random number and takes no fake time. The world owns it.
 */
public final class Audit implements Member.Watcher {
  private record Checked(Tile tile, long cut) {}

  private final Cluster cluster;
  private final Health health;
  private final boolean spansMachines;
  private final Map<Host, Holder> byHost = new LinkedHashMap<>();
  private final Map<NodeId, List<Holder>> byName = new HashMap<>();
  private final Map<Integer, Checked> checked = new HashMap<>();
  private final LedgerAudit ledgerAudit;

  /** For the newest state of the ledger that any node has seen. */
  private @Nullable CopyCount count;

  private long seenCut;
  private long clusterId;

  public Audit(Cluster cluster, Health health) {
    this.cluster = cluster;
    this.health = health;
    spansMachines = cluster.machines().size() >= 3;
    ledgerAudit = new LedgerAudit(byHost.values(), this::copies);
  }

  /** Call it before any node has started. */
  public void start() {
    cluster.watch(this);
    cluster.world().network().setSpy(this::onSent);
  }

  @Override
  public void onStart(Member member, Env env) {
    if (!byHost.containsKey(member.host())) {
      var holder = new Holder(member, env, cluster.settings().store());
      byHost.put(member.host(), holder);
      byName.computeIfAbsent(new NodeId(member.name()), _ -> new ArrayList<>()).add(holder);
      member.host().disk().onRemoval(path -> onRemoval(holder, path));
    }
    Objects.requireNonNull(byHost.get(member.host())).onStart(cluster.world().nowNanos());
  }

  @Override
  public void onLedger(LedgerView view) {
    clusterId = clusterId == 0 ? view.map().header().clusterId() : clusterId;
    if (view.cut() <= seenCut || view.map().header().clusterId() != clusterId) {
      return;
    }
    var now = new CopyCount(view, this::named, this::faultDomain);
    count = now;
    boolean mended = byHost.values().stream().filter(holder -> holder.mend(health)).count() > 0;
    now.chunksAfter(mended ? 0 : seenCut).forEach(key -> check(now, key));
    if (mended || view.map().changedAt() > seenCut) {
      CoverAudit.firstFlaw(view.map()).ifPresent(why -> fail(Invariant.P3_EXACT, why));
      for (Tile tile : view.map().tiles()) {
        var asked = new Checked(tile, now.neededCut(tile));
        Checked before = checked.put(tile.id(), asked);
        if (!asked.equals(before) || mended) {
          check(now, tile);
        }
        if (before != null && !tile.replicas().containsAll(before.tile.replicas())) {
          now.shortageOfNodes(tile, before.cut, cluster.replicas())
              .ifPresent(why -> fail(Invariant.DROPS_LEAVE_THREE_COPIES, why));
        }
      }
    }
    seenCut = view.cut();
  }

  private void onRemoval(Holder holder, String path) {
    if (count instanceof CopyCount now) {
      holder.forgetChunks(path).forEach(key -> check(now, key));
      for (int id : holder.forgetTiles(path)) {
        if (now.ledger().map().tile(id) instanceof Tile tile) {
          check(now, tile);
        }
      }
    }
  }

  private void onSent(Host from, Host to, Message message) {
    if (message instanceof IntakeMessage.ChunkStored stored
        && count instanceof CopyCount now
        && now.mayYetCommit(stored.key())
        && byHost.get(from) instanceof Holder holder
        && !holder.isHarmed()
        && !holder.hasChunk(stored.key())) {
      fail(Invariant.P1_CHUNKS_KEPT_TWICE, from + " sent " + stored + " before it had synced it");
    }
    if (byHost.get(from) instanceof Holder holder
        && !ledgerAudit.isBacked(holder, to.id(), message)) {
      fail(
          Invariant.LEDGER_SYNCED_FIRST,
          from + " sent " + message + " with only " + Remembered.on(holder.disk));
    }
  }

  /** Checks a cluster that has healed and is idle: every copy is there, and they are equal. */
  public void checkHealed() {
    CopyCount now = Objects.requireNonNull(count, "the audit has seen no ledger");
    byHost.values().forEach(holder -> holder.mend(health));
    byHost.values().forEach(Holder::forget);
    if (now.firstShortage(cluster.replicas()).orElse(null) instanceof String shortage) {
      throw Invariant.HEALED_MEANS_THREE_COPIES.broken(shortage);
    }
    now.ledger().map().tiles().forEach(tile -> checkEqual(now.ledger(), tile));
  }

  private void checkEqual(LedgerView ledger, Tile tile) {
    Box kept = CoverAudit.counted(ledger.map().datasetOf(tile), tile);
    long cut = Math.max(tile.bornAt(), ledger.cuts().lastTouch(tile.id()));
    var readings = new HashMap<List<String>, Holder>();
    for (NodeId node : tile.replicas()) {
      for (Holder holder : named(node)) {
        if (!holder.isHarmed()
            && holder.hasTile(tile.id(), cut)
            && holder.open(tile.id()) instanceof TileStore store) {
          readings.put(list(store.current().scan(kept)), holder);
        }
      }
    }
    if (readings.size() > 1) {
      throw Invariant.REPLICAS_AGREE.broken(readings.values() + " differ in " + tile);
    }
  }

  public long cut() {
    return Objects.requireNonNull(count).ledger().cut();
  }

  /** What the files of each tile's replica with this number give as stored since a cut. */
  public List<String> storedSince(long cut, int replica) {
    LedgerView ledger = Objects.requireNonNull(count).ledger();
    var readings = new ArrayList<String>();
    ledger
        .map()
        .tiles()
        .forEach(tile -> {
          if (!tile.isPlanned()
              && named(tile.replicas().get(replica)).getLast().open(tile.id())
                  instanceof TileStore store) {
            Box kept = CoverAudit.counted(ledger.map().datasetOf(tile), tile);
            readings.addAll(list(store.current().scan(kept, Scan.ALL.since(cut))));
          }
        });
    return readings;
  }

  private static List<String> list(TileVersion.Cursor cursor) {
    var readings = new ArrayList<String>();
    for (Rows rows; (rows = cursor.next(1_024)) != null; ) {
      for (int i = 0; i < rows.size(); i++) {
        readings.add(
            new Reading(
                    rows.sensor(i),
                    rows.timeMillis()[i],
                    rows.latE7()[i],
                    rows.lonE7()[i],
                    rows.valueE6()[i])
                .toString());
      }
    }
    Collections.sort(readings);
    return readings;
  }

  private void check(CopyCount now, ChunkKey key) {
    now.shortage(key, copies()).ifPresent(why -> fail(Invariant.P1_CHUNKS_KEPT_TWICE, why));
  }

  private void check(CopyCount now, Tile tile) {
    now.shortage(tile, copies()).ifPresent(why -> fail(Invariant.P1_TILES_KEPT_TWICE, why));
  }

  private int copies() {
    return cluster.replicas() / 2 + 1;
  }

  private void fail(Invariant invariant, String detail) {
    cluster.world().fail(invariant.broken(detail));
  }

  private List<Holder> named(NodeId node) {
    return byName.getOrDefault(node, List.of());
  }

  private String faultDomain(Holder holder) {
    return spansMachines ? holder.member.machine() : holder.member.name();
  }
}
