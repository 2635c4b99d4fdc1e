package io.gridfold.control.policy;

import io.gridfold.api.RestoreStep;
import io.gridfold.control.health.Clocks;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.layer.FirstLayers;
import io.gridfold.control.layer.LayerPlacer;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Placement;
import io.gridfold.control.placement.Policy;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.intake.IntakeMessage;
import io.gridfold.ledger.AdminCommands;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.LeaderMessage.AdminCommand;
import io.gridfold.ledger.cut.Losses;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.NodeInfo.Drain;
import io.gridfold.ledger.map.RestoreNote;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Tags;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs admin commands on the leader: creating, retaining, tagging and deleting datasets, erasing,
 * draining nodes, and accepting a loss.
 */
public final class CommandRunner implements Policy {
  /**
   * A batch counts only if it is cut before its stream is replaced. So commands that replace the
   * streams may follow each other for so long, and then leave the writes twice as long.
   */
  private static final long BURST_NANOS = 200 * Tuning.MILLIS;

  private final Context context;
  private final LastHeartbeats heartbeats;

  private final Map<String, AdminCommand> commands = new LinkedHashMap<>();
  private long burstAtNanos;

  public CommandRunner(Context context, LastHeartbeats heartbeats) {
    this.context = context;
    this.heartbeats = heartbeats;
    burstAtNanos = context.nowNanos() - 3 * BURST_NANOS;
  }

  public void onCommand(AdminCommand command) {
    if (command.seenCut() >= context.map().header().commandCut()) {
      commands.put(command.name(), command);
    }
  }

  @Override
  public void plan(Draft draft) {
    // It gets an entry of its own, since other commands may change its tiles.
    var loss = new LossAcceptance(context, heartbeats);
    commands.values().removeIf(command -> command.seenCut() < draft.commandCut);
    for (AdminCommand command : List.copyOf(commands.values())) {
      if (command.kind() == AdminCommand.Kind.VOID
          || AdminCommands.obstacle(command, context.view()) != null
          || yieldsToWrites(command)) {
        // Its entry voids it and all earlier ones, and gives a client who still waits a newer cut.
        commands.remove(command.name());
        draft.commandCut = draft.cut;
      }
    }
    commands
        .values()
        .removeIf(command ->
            command.kind() == AdminCommand.Kind.ACCEPT_LOSS
                && (commands.size() > 1 || !loss.isCertain()));

    Clocks clocks = Clocks.read(context, heartbeats);
    // Its sender repeats it, by when a new leader will have heard the clocks.
    commands
        .values()
        .removeIf(command ->
            clocks == null
                && (command.kind() == AdminCommand.Kind.RETAIN || command.retentionMillis() > 0));
    long bursts = (context.nowNanos() - burstAtNanos) / BURST_NANOS;
    commands
        .values()
        .removeIf(command -> (bursts == 1 || bursts == 2) && mayReplaceStreams(command));
    if (commands.isEmpty()) {
      return;
    }
    var placement = Placement.withTiles(context, heartbeats);
    var placer = new LayerPlacer(context, placement);
    for (AdminCommand command : commands.values()) {
      Dataset dataset = draft.map.dataset(command.name());
      switch (command.kind()) {
        case BEGIN_RESTORE -> {
          if (dataset != null) {
            report(draft, dataset, command.restoreStep());
          } else if (hasRoomForDataset(draft)) {
            create(draft, command, clocks, placer);
          }
        }
        case CREATE -> {
          if (AdminCommands.declaresFirstLines(command, context.view())) {
            declareMeasurements(draft, command, placer);
          } else if (dataset != null) {
            // Unchanged, but a deletion that is still being sent sees that it has been overtaken.
            draft.datasets.add(dataset);
          } else if (hasRoomForDataset(draft)) {
            create(draft, command, clocks, placer);
          }
        }
        case RETAIN ->
            new HorizonMoves(context, heartbeats, draft)
                .command(
                    Objects.requireNonNull(dataset),
                    command.retentionMillis(),
                    command.tags(),
                    Objects.requireNonNull(clocks));
        case DECLARE -> declare(draft, command, clocks, placer);
        case DECLARE_MEASUREMENTS -> declareMeasurements(draft, command, placer);
        case REPORT_RESTORE ->
            report(draft, Objects.requireNonNull(dataset), command.restoreStep());
        case DELETE -> {
          int id = Objects.requireNonNull(dataset).id();
          draft.removedDatasets.add(id);
          draft.map.tiling(id).shapes().forEach(shape -> draft.removedTiles.add(shape.tile()));
        }
        case ACCEPT_LOSS -> loss.accept(draft, placement);
        case ERASE, LIFT ->
            new Erasing(context, heartbeats)
                .command(draft, Objects.requireNonNull(dataset), command);
        case VOID -> {}
        case DRAIN, CANCEL_DRAIN -> {
          // One at a time, since each was checked against the nodes that were staying before it.
          NodeInfo node = placement.info(new NodeId(command.name()));
          if (draft.nodes.isEmpty()) {
            Drain begun = node.drainPaused() ? Drain.PAUSED : Drain.ON;
            draft.nodes.add(
                node.with(command.kind() == AdminCommand.Kind.DRAIN ? begun : Drain.NONE));
          }
        }
      }
    }
    draft.commandCut = draft.cut;
    commands.clear();
    if (bursts > 2 && !draft.streams.isEmpty()) {
      burstAtNanos = context.nowNanos();
    }
  }

  private static boolean mayReplaceStreams(AdminCommand command) {
    return switch (command.kind()) {
      case ERASE, LIFT, DECLARE, DECLARE_MEASUREMENTS -> true;
      default -> false;
    };
  }

  /**
   * Its client may have given up, and must not lose the readings that were acknowledged since. One
   * who still waits needs a cut with no later write, so the gateways are asked for a pause.
   */
  private boolean yieldsToWrites(AdminCommand command) {
    // An erasure is the same rule whenever it runs.
    if (command.kind() == AdminCommand.Kind.ERASE
        || !AdminCommands.dropsReadings(command, context.map())
        || !mayReachLaterWrites(command)) {
      return false;
    }
    var pause =
        new IntakeMessage.PauseWrites(
            tilesOf(command).map(tile -> tile.shape().dataset()).distinct().toList());
    context.map().nodes().forEach(node -> context.send(node.id(), pause));
    return true;
  }

  private boolean mayReachLaterWrites(AdminCommand command) {
    return tilesOf(command)
        .anyMatch(tile -> HorizonMoves.lastWriteOf(context, tile) > command.seenCut());
  }

  private Stream<Tile> tilesOf(AdminCommand command) {
    if (command.kind() == AdminCommand.Kind.ACCEPT_LOSS) {
      return new Losses(context.view()).tiles().stream();
    }
    ClusterMap map = context.map();
    return map.tiling(Objects.requireNonNull(map.dataset(command.name())).id())
        .shapes()
        .map(shape -> Objects.requireNonNull(map.tile(shape.tile())));
  }

  private static boolean hasRoomForDataset(Draft draft) {
    return draft.map.datasets().size() + draft.datasets.size() < Dataset.MAX_COUNT;
  }

  private static void declare(
      Draft draft, AdminCommand command, @Nullable Clocks clocks, LayerPlacer placer) {
    Dataset dataset = draft.map.dataset(command.name());
    Tags tags = command.tagsFor(dataset);
    if (dataset != null) {
      draft.datasets.add(dataset.with(tags));
      if (!tags.text().equals(dataset.tags())) {
        // A gateway that has not heard of a tag leaves it out of the rows.
        HorizonMoves.renewStreams(draft);
      }
    } else if (hasRoomForDataset(draft)) {
      create(draft, command, clocks, placer);
      draft.datasets.add(draft.datasets.removeLast().with(tags));
    }
  }

  private static void declareMeasurements(Draft draft, AdminCommand command, LayerPlacer placer) {
    if (draft.map.dataset(command.name()) instanceof Dataset dataset) {
      draft.datasets.add(dataset.measuring(command.tags()));
      if (!dataset.quantity().equals(command.tags())) {
        // A gateway that has not heard of a measurement leaves its lines out.
        HorizonMoves.renewStreams(draft);
      }
    } else if (hasRoomForDataset(draft)) {
      create(draft, command, null, placer);
    }
  }

  private static void report(Draft draft, Dataset dataset, RestoreStep step) {
    draft.datasets.add(dataset.after(step));
    if (!step.origin().isEmpty()) {
      draft.origins.add(RestoreNote.of(dataset, step));
    }
  }

  private static void create(
      Draft draft, AdminCommand command, @Nullable Clocks clocks, LayerPlacer placer) {
    long horizonMillis = clocks == null ? 0 : clocks.agreedHorizon(command.retentionMillis());
    int dataset = draft.addDataset(command.name(), command.retentionMillis(), horizonMillis);
    FirstLayers.add(draft, dataset, Tile.Stage.FIRST, command.places(), placer);
    if (command.kind() == AdminCommand.Kind.BEGIN_RESTORE) {
      RestoreStep step = command.restoreStep();
      draft.datasets.add(
          draft.datasets.removeLast().with(step.tags()).measuring(step.quantity()).after(step));
    } else if (command.kind() != AdminCommand.Kind.DECLARE) {
      draft.datasets.add(draft.datasets.removeLast().measuring(command.tags()));
    }
  }
}
