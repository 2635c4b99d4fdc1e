package io.gridfold.node;

import io.gridfold.consensus.Consensus;
import io.gridfold.control.Sequencer;
import io.gridfold.control.StatusDesk;
import io.gridfold.env.Env;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.EntryFeed;
import io.gridfold.ledger.Freshness;
import io.gridfold.ledger.LedgerMachine;
import io.gridfold.ledger.LedgerView;
import io.gridfold.ledger.Relays;
import io.gridfold.peer.Peers;
import io.gridfold.store.StoreSettings;
import io.gridfold.tile.Warmth;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A started node. At first it only follows the ledger, and takes part in Raft if it is a member.
 * Its other roles begin once it has read its disk, has registered, and finds that the ledger
 * accounts for all that it read. Owned by the main loop.
 */
final class RunningNode {
  private static final Logger LOG = LoggerFactory.getLogger(RunningNode.class);

  final Roles roles;
  final StatusDesk statusDesk;

  /** The folder's cluster, or else the one that this node has joined. Any thread may read it. */
  volatile @Nullable String clusterId;

  private final Context context;
  private final Sequencer sequencer;

  private final NodeConfig config;
  private final Consensus consensus;
  private final Witness witness;
  private final FolderKeeper keeper;
  private final LongConsumer cutGauge;
  private final LongConsumer bufferGauge;
  private @Nullable Registrar registrar;
  private @Nullable Inventory found;
  private boolean serving;

  RunningNode(Env env, NodeConfig config, Tuning tuning, StoreSettings settings, Warmth warmth) {
    this.config = config;
    var peers = new Peers(config.self(), env);
    var view = new LedgerView(config.self(), env.random().nextLong() | 1, tuning);
    var relays =
        new Relays(
            peers,
            view,
            tuning.fanOut(),
            Stream.concat(config.founders().stream(), config.seeds().stream()).toList());
    var feed = new EntryFeed(env, peers, view, relays);
    context =
        new Context(
            env,
            tuning,
            peers,
            view,
            feed,
            new Freshness(env, peers, view, feed, relays, config.absent()));
    view.onAdvance(this::advance);
    var machine = new LedgerMachine(env, view, this::onGroup);
    consensus =
        Consensus.start(
            env,
            new Consensus.Options(
                config.self(),
                config.founders(),
                tuning.electionNanos(),
                tuning.snapshotEvery(),
                config.absent()),
            machine);
    sequencer = new Sequencer(context, consensus);
    statusDesk = new StatusDesk(context, sequencer);
    keeper = new FolderKeeper(context, consensus);
    witness = new Witness(context, consensus, machine);
    roles = new Roles(context, settings, warmth, relays, witness::hasCaughtUp);
    cutGauge = context.gauge("gridfold_cut", "The newest cut that this node knows.");
    bufferGauge =
        context.gauge("gridfold_buffer_bytes", "The size of one copy of the intake buffer.");
  }

  void start() {
    context.env().network().listen(new Router(context, consensus, sequencer, statusDesk, roles));
    context.freshness().start();
    context.feed().start();
    roles.log.load(() -> keeper.read(roles.log.highestStream(), this::register));
  }

  private void register(Inventory inventory) {
    found = inventory;
    Identity identity = inventory.identity();
    if (identity != null) {
      clusterId = HexFormat.of().toHexDigits(identity.clusterId());
    }
    registrar = new Registrar(context, config, identity);
    registrar.wake();
  }

  void watchLedger(Consumer<LedgerView> watcher) {
    context.view().onAdvance(() -> watcher.accept(context.view()));
  }

  boolean isReady() {
    return serving && roles.heart.hasCaughtUp() && context.freshness().canCommit();
  }

  boolean isEmpty() {
    return context.map().tiles().isEmpty();
  }

  boolean isLoneFounder() {
    return config.founders().size() == 1;
  }

  boolean isPacked() {
    return context.map().isLarge()
        && context.map().nodes().stream()
                .filter(node -> node.machine().equals(config.machine()))
                .count()
            > 1;
  }

  private void onGroup(@Nullable NodeId leader, List<NodeId> voters) {
    context.freshness().leaderWatch().onGroup(leader != null);
    sequencer.onGroup(leader, voters);
  }

  private void advance() {
    cutGauge.accept(context.view().cut());
    bufferGauge.accept(context.cuts().bufferBytes());
    if (serving) {
      roles.advance();
      keeper.wake();
    } else if (found != null && context.view().isRegistered() && keeper.start(found)) {
      LOG.info("{} joined its cluster at cut {}", config.self(), context.view().incarnation());
      clusterId = HexFormat.of().toHexDigits(context.map().header().clusterId());
      serving = true;
      roles.start(found.tiles());
      context.freshness().fresh(_ -> {});
    }
    witness.wake();
    if (registrar != null) {
      registrar.wake();
    }
  }
}
