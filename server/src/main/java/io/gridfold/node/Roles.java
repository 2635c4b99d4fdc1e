package io.gridfold.node;

import io.gridfold.admission.WriteMemory;
import io.gridfold.api.Export;
import io.gridfold.control.FirstCheck;
import io.gridfold.control.Heart;
import io.gridfold.control.health.HeartbeatPoll;
import io.gridfold.intake.gateway.TrafficSampler;
import io.gridfold.intake.gateway.WriteGateway;
import io.gridfold.intake.log.DiskReserve;
import io.gridfold.intake.log.IntakeLog;
import io.gridfold.intake.stream.IntakeReplica;
import io.gridfold.intake.stream.ProgressRelay;
import io.gridfold.intake.stream.StreamWriters;
import io.gridfold.ledger.AdminCommands;
import io.gridfold.ledger.ClusterClock;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Relays;
import io.gridfold.merge.MergeWorker;
import io.gridfold.merge.Shuffle;
import io.gridfold.merge.SliceServer;
import io.gridfold.query.ExportGateway;
import io.gridfold.query.QueryGateway;
import io.gridfold.query.ShortPath;
import io.gridfold.reading.Box;
import io.gridfold.reading.Scan;
import io.gridfold.store.StoreSettings;
import io.gridfold.store.Stores;
import io.gridfold.tile.TileFolders;
import io.gridfold.tile.read.ReadServer;
import io.gridfold.tile.read.Scans;
import io.gridfold.tile.replica.CopyServer;
import io.gridfold.tile.replica.Eraser;
import io.gridfold.tile.replica.ProgressReports;
import io.gridfold.tile.replica.Tiles;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The roles that handle readings. Owned by the main loop. */
final class Roles {
  final IntakeLog log;
  final Stores stores;
  final Tiles tiles;
  final MergeWorker worker;
  final Shuffle shuffle;
  final ProgressRelay progressRelay;
  final AdminCommands commands;
  final ClusterClock clock;
  final WriteGateway writes;
  final QueryGateway queries;
  final ShortPath aggregates;
  final Heart heart;
  final FirstCheck firstCheck;

  final IntakeReplica intake;
  final StreamWriters writers;
  final SliceServer slices;

  final ReadServer reads;
  final Scans scans;
  final ExportGateway exports;
  final ProgressReports progress;
  final CopyServer copies;
  private final Eraser eraser;

  private final DiskReserve reserve;

  /** {@code ledgerCaughtUp} says whether this node's disk holds what it should of the ledger. */
  Roles(
      Context context,
      StoreSettings settings,
      Relays relays,
      BooleanSupplier ledgerCaughtUp,
      BooleanSupplier raftIsBusy,
      BooleanSupplier stamped) {
    var sampler = new TrafficSampler(context);
    var memory = new WriteMemory(context.tuning());
    reserve = new DiskReserve(context, stamped);
    log = new IntakeLog(context, memory, reserve);
    shuffle = new Shuffle(context);
    progressRelay = new ProgressRelay(context);
    worker = new MergeWorker(context, log, memory, shuffle);
    intake = new IntakeReplica(context, log, reserve, worker::onChunk);
    writers = new StreamWriters(context, memory);
    slices = new SliceServer(context, log);
    commands = new AdminCommands(context);
    clock = new ClusterClock(context, relays);

    stores = Stores.of(context.env(), settings);
    tiles =
        new Tiles(
            context, stores, worker, memory, reserve, this::export, new HeartbeatPoll(context));
    reads = new ReadServer(context, tiles);
    progress = new ProgressReports(context, tiles, reads.aggregator().gate());
    writes = new WriteGateway(context, commands, sampler, memory, clock::earliest);
    copies = new CopyServer(context, tiles, stores);
    queries = new QueryGateway(context, tiles, reads.aggregator());
    aggregates = new ShortPath(context, reads, queries);
    scans = new Scans(context, tiles);
    exports = new ExportGateway(context, queries);
    firstCheck = new FirstCheck(context, tiles);
    eraser = new Eraser(context, tiles, log, scans::oldestCut);
    heart =
        new Heart(
            context, relays, tiles, eraser, intake, sampler, reserve, ledgerCaughtUp, raftIsBusy);
  }

  void start(List<TileFolders.Found> folders) {
    reserve.start();
    tiles.start(folders);
    scans.start();
    intake.start();
    eraser.start();
    heart.start();
    firstCheck.start();
  }

  void advance() {
    tiles.advance();
    eraser.advance();
  }

  private CompletableFuture<Export> export(String dataset, List<Box> boxes) {
    var future = new CompletableFuture<Export>();
    exports.export(dataset, boxes, Scan.ALL, future);
    return future;
  }
}
