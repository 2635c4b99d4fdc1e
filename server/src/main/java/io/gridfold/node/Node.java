package io.gridfold.node;

import io.gridfold.api.Service;
import io.gridfold.consensus.ConsensusMessage;
import io.gridfold.consensus.StoredLog;
import io.gridfold.control.health.ControlMessage;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Env;
import io.gridfold.env.Message;
import io.gridfold.env.Tuning;
import io.gridfold.identity.Absent;
import io.gridfold.identity.IdentityMessage;
import io.gridfold.identity.PeerGate;
import io.gridfold.identity.Start;
import io.gridfold.intake.IntakeMessage;
import io.gridfold.ledger.LeaderMessage;
import io.gridfold.ledger.LedgerMessage;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.cut.StoredLedger;
import io.gridfold.merge.MergeMessage;
import io.gridfold.node.folder.FolderPart;
import io.gridfold.node.folder.Identity;
import io.gridfold.node.folder.SetAside;
import io.gridfold.node.folder.Stamps;
import io.gridfold.node.folder.StayAlone;
import io.gridfold.peer.PeerMessage;
import io.gridfold.store.StoreSettings;
import io.gridfold.tile.TileMessage;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node, with every role. It reaches the world only through its {@link Env}. Any thread may call
 * it.
 */
public final class Node {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /**
   * How long a start waits for a log that it cannot read, before it goes on without. An error that
   * passes may hit every member at once.
   */
  private static final int REREAD_SECONDS = 10;

  /** What a start has read of its folder. */
  record Recalled(
      PeerGate.Remembered remembered, Stamps stamps, boolean staysAlone, Absent absent) {}

  private final Env env;
  private final NodeConfig config;
  private final Tuning tuning;
  private final StoreSettings settings;
  private final NodeService service;

  public Node(Env env, NodeConfig config, Tuning tuning, StoreSettings settings) {
    this.env = env;
    this.config = config;
    this.tuning = tuning;
    this.settings = settings;
    service = new NodeService(env);
  }

  /** Every record that nodes send each other. */
  public static List<Class<? extends Message>> messageTypes() {
    return Stream.of(
            PeerMessage.class,
            IdentityMessage.class,
            ConsensusMessage.class,
            LedgerMessage.class,
            LeaderMessage.class,
            IntakeMessage.class,
            MergeMessage.class,
            TileMessage.class,
            ControlMessage.class)
        .flatMap(Node::records)
        .toList();
  }

  private static Stream<Class<? extends Message>> records(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(Node::records)
        : Stream.of(type.asSubclass(Message.class));
  }

  /**
   * Lets the replies from before the start name the folder's cluster. It blocks on the disk, and
   * says whether there is one.
   */
  public boolean recallCluster() {
    service.foldersClusterId = PeerGate.showClusterId(readClusterId());
    return service.foldersClusterId != null;
  }

  public void start() {
    start(_ -> {});
  }

  /** The watcher is shown the ledger at each advance, on the main loop. */
  public void start(Consumer<LedgerView> watcher) {
    start(watcher, 0);
  }

  private void start(Consumer<LedgerView> watcher, int failedReads) {
    env.loop()
        .<@Nullable Recalled>offload(
            env.io(),
            () -> readLog(failedReads) instanceof StoredLog log ? remember(log) : null,
            recalled -> {
              if (recalled == null) {
                env.loop().schedule(Tuning.SECONDS, () -> start(watcher, failedReads + 1));
                return;
              }
              var running = new RunningNode(env, config, recalled, tuning, settings);
              running.watchLedger(watcher);
              running.start();
              service.open(running);
              if (failedReads >= REREAD_SECONDS) {
                readAgainLater(running, recalled.stamps, 1);
              }
            });
  }

  /** If most members have gone on without their logs, nobody can send them one. */
  private void readAgainLater(RunningNode running, Stamps stamps, int seconds) {
    if (running.isWaiting()) {
      env.loop().schedule(seconds * Tuning.SECONDS, () -> readAgain(running, stamps));
    }
  }

  private void readAgain(RunningNode running, Stamps stamps) {
    env.loop()
        .<PeerGate.@Nullable Remembered>offload(
            env.io(),
            () ->
                StoredLog.readKept(env.disk()) instanceof StoredLog log
                    ? remembered(log, stamps)
                    : null,
            remembered -> {
              if (remembered != null && running.isWaiting()) {
                LOG.info("ledger/log can be read again, so this node takes it back");
                running.admission.takeBackLog(remembered);
              }
              readAgainLater(running, stamps, remembered == null ? 1 : REREAD_SECONDS);
            });
  }

  /** Null while the log cannot be read, and the error may yet pass. */
  private @Nullable StoredLog readLog(int failedReads) {
    SetAside.carryOutOrder(env.disk());
    StoredLog log = StoredLog.read(env.disk());
    if (log.readError() instanceof DamagedFileException error) {
      if (failedReads == 0) {
        LOG.warn("{}; it will be read again for {} s", error.getMessage(), REREAD_SECONDS);
      }
      if (failedReads < REREAD_SECONDS) {
        return null;
      }
      LOG.error(
          "{}. This node goes on without it, and tries it again until a leader has sent the log.",
          error.getMessage());
    }
    log.handToMember(env.disk());
    return log;
  }

  /** A node must know its folder's cluster and fork before it says a word to any peer. */
  private Recalled remember(StoredLog log) {
    var stamps = new Stamps(env.disk());
    PeerGate.Remembered remembered = remembered(log, stamps);
    boolean staysAlone =
        StayAlone.settle(
            env.disk(),
            config.assurances().staysAlone(),
            !config.contacts().seeds().isEmpty(),
            log.group().voters().size() > 1 || remembered.map().nodes().size() > 1);
    return new Recalled(
        remembered, stamps, staysAlone, Absent.read(env, config.assurances().absent()));
  }

  private PeerGate.Remembered remembered(StoredLog log, Stamps stamps) {
    var ledger = new StoredLedger(log);
    return new PeerGate.Remembered(
        readClusterId(),
        Start.read(env.disk()),
        ledger.cut(),
        ledger.map(),
        log.group(),
        stamps.of(FolderPart.LEDGER));
  }

  private long readClusterId() {
    // An earlier process may have ended between renaming the small files and syncing their names.
    env.disk().syncFolder("");
    return Identity.clusterIdOn(env.disk());
  }

  /**
   * Keeps the node unready until {@link #endWarmUp}. Meanwhile it takes requests, but searches only
   * the tiles that have no fitter replica.
   */
  public void beginWarmUp() {
    service.warming = true;
  }

  /**
   * Has the node found no cluster until a second after its start. By then any running nodes of an
   * earlier cluster have dialled it again, so it can ask them. Call it before the start.
   */
  public void listenBeforeFounding() {
    service.listenNanos = Tuning.SECONDS;
  }

  public void endWarmUp() {
    service.warming = false;
  }

  /** Replaces what this node adds to the status's warnings. */
  public void setWarnings(List<String> sentences) {
    service.warnings = sentences;
  }

  /**
   * While this is on, the node is unready and counts as down, so the ledger replaces or drops it.
   * It still answers its peers. A leader must hand over first, and each call tries that once.
   */
  public void standAside(boolean on) {
    service.standAside(on);
  }

  public Service service() {
    return service;
  }
}
