package io.gridfold.control.policy;

import io.gridfold.api.Erasure;
import io.gridfold.control.health.Clocks;
import io.gridfold.control.health.Heartbeat;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Policy;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.ClusterClock;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.LeaderMessage.AdminCommand;
import io.gridfold.ledger.cut.CutLog;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.ledger.map.Erasures;
import io.gridfold.ledger.map.Erasures.Demand;
import io.gridfold.ledger.map.Erasures.Edit;
import io.gridfold.ledger.map.Erasures.Pass;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each dataset's erasures through their pass, and at last forgets them. No answer rests on
 * what the nodes report: one that has not sorted by the drop is merely behind until it has.
 */
public final class Erasing implements Policy {
  private static final Logger LOG = LoggerFactory.getLogger(Erasing.class);

  private static final long REMEMBERED_MILLIS = Duration.ofDays(30).toMillis();
  private static final long OVERDUE_MILLIS = Duration.ofDays(1).toMillis();
  private static final long STEADY_NANOS = Duration.ofDays(1).toNanos();
  private static final long JUMP_MILLIS = Duration.ofHours(1).toMillis();

  private final Context context;
  private final LastHeartbeats heartbeats;

  /** This node's wall clock less its running time, and since when that has not jumped. */
  private long offsetMillis;

  private long steadySinceNanos;

  public Erasing(Context context, LastHeartbeats heartbeats) {
    this.context = context;
    this.heartbeats = heartbeats;
    steadySinceNanos = context.nowNanos();
  }

  /** Runs a command that has no obstacle. Each entry takes one, and the others are sent again. */
  void command(Draft draft, Dataset dataset, AdminCommand command) {
    Erasures erasures = draft.map.erasures(dataset.id());
    Demand known = erasures.demand(command.tags());
    boolean lifts = command.kind() == AdminCommand.Kind.LIFT;
    if (!draft.erasures.isEmpty() || (known != null && (!lifts || known.liftedCut() > 0))) {
      return;
    }
    int nextStream = draft.map.header().nextIds().stream();
    Demand demand =
        known != null
            ? known.liftedAt(draft.cut)
            : new Demand(
                command.tags(),
                Objects.requireNonNull(command.rule()),
                draft.cut,
                nowMillis(),
                nextStream,
                0);
    // A lifting starts the month again, so that every node and backup gets to see it.
    List<Pass> dated =
        erasures.passOf(demand) instanceof Pass pass
            ? List.of(pass.datedAtLeast(nowMillis()))
            : List.of();
    draft.erasures.add(new Edit(dataset.id(), List.of(demand), dated, List.of(), 0));
    // No batch that the old rules have filtered may count after this entry.
    HorizonMoves.renewStreams(draft);
  }

  @Override
  public void plan(Draft draft) {
    if (draft.map.erasures().isEmpty()
        || !(Clocks.read(draft.map, heartbeats) instanceof Clocks clocks)) {
      return;
    }
    boolean mayForget = isTimeConfirmed(draft.map) || isShortOfRoom(draft.map);
    for (var own : draft.map.erasures().entrySet()) {
      Dataset dataset = Objects.requireNonNull(draft.map.dataset(own.getKey()));
      Erasures erasures = own.getValue();
      if (mayForget && forget(draft, dataset, erasures, clocks)) {
        return;
      }
      if (erasures.openPass() instanceof Pass pass) {
        advance(draft, dataset, pass, clocks);
      } else if (erasures.demands().stream().anyMatch(one -> erasures.passOf(one) == null)) {
        draft.erasures.add(new Edit(dataset.id(), new Pass(draft.cut, 0, 0, 0)));
      }
      if (!draft.erasures.isEmpty()) {
        return;
      }
    }
  }

  /** A sole member has no second clock to ask, so its own must have gone steadily for a day. */
  private boolean isTimeConfirmed(ClusterMap map) {
    long offset = context.env().wallClock().millis() - context.nowNanos() / Tuning.MILLIS;
    if (Math.abs(offset - offsetMillis) > JUMP_MILLIS) {
      steadySinceNanos = context.nowNanos();
    }
    offsetMillis = offset;
    return map.header().voters().current().size() > 1
        || context.nowNanos() - steadySinceNanos > STEADY_NANOS;
  }

  /** To refuse new erasures would be worse than to forget an old one early. */
  private static boolean isShortOfRoom(ClusterMap map) {
    var sensors =
        map.erasures().values().stream()
            .flatMap(own -> own.demands().stream())
            .mapToInt(demand -> demand.rule().sensorCount())
            .summaryStatistics();
    return 2 * sensors.getCount() > Erasure.MOST_IN_A_CLUSTER
        || 2 * sensors.getSum() > Erasure.MOST_SENSORS_IN_A_CLUSTER;
  }

  private void advance(Draft draft, Dataset dataset, Pass pass, Clocks clocks) {
    if (!isSettledThrough(pass.cut(), dataset) || !awaited(pass).isEmpty()) {
      return;
    }
    Pass next =
        pass.dropCut() == 0
            ? new Pass(pass.cut(), draft.cut, 0, 0)
            : new Pass(pass.cut(), pass.dropCut(), draft.cut, clocks.middleMillis());
    draft.erasures.add(new Edit(dataset.id(), next));
    LOG.info(
        "the erasures of {} before cut {} {}",
        dataset.name(),
        pass.cut(),
        pass.dropCut() == 0 ? "leave the answers" : "are done");
  }

  /**
   * Whether the dataset's tiles have their copies, and the buffer has no chunk up to a cut. An
   * accepted loss could otherwise make such a chunk count after the drop.
   */
  private boolean isSettledThrough(long cut, Dataset dataset) {
    ClusterMap map = context.map();
    List<CutLog.Cut> kept = context.cuts().after(0);
    return (kept.isEmpty() || kept.getFirst().number() > cut)
        && map.gaps().holds().stream()
            .noneMatch(hold ->
                map.tile(hold.tile()) instanceof Tile tile
                    && tile.shape().dataset() == dataset.id());
  }

  /** A node that is down answers nothing, so only {@code done} waits for its files. */
  private List<String> awaited(Pass pass) {
    return context.map().nodes().stream()
        .filter(
            node -> pass.dropCut() == 0 ? node.isUp() : node.health() != NodeInfo.Health.GIVEN_UP)
        .filter(node ->
            !(heartbeats.last(node.id()) instanceof Heartbeat beat
                && beat.erased().contains(pass.stageCut())))
        .map(node -> node.id().name())
        .toList();
  }

  /** Says whether it has made an edit. A pass that ended under unset clocks counts from now. */
  private boolean forget(Draft draft, Dataset dataset, Erasures erasures, Clocks clocks) {
    var names = new ArrayList<String>();
    long dropCut = 0;
    for (Demand demand : erasures.demands()) {
      if (erasures.passOf(demand) instanceof Pass pass
          && pass.doneCut() > 0
          && clocks.agreedMillis() - pass.doneAtMillis() > REMEMBERED_MILLIS
          && !ClusterClock.isUnset(clocks.agreedMillis())
          && (demand.liftedCut() > 0
              || demand.rule().bounds().untilMillis() <= dataset.horizonMillis())) {
        if (ClusterClock.isUnset(pass.doneAtMillis())) {
          return draft.erasures.add(
              new Edit(dataset.id(), pass.datedAtLeast(clocks.middleMillis())));
        }
        names.add(demand.name());
        dropCut = Math.max(dropCut, pass.dropCut());
      }
    }
    if (names.isEmpty() || !isSettledThrough(dropCut, dataset)) {
      return false;
    }
    draft.trim = Math.max(draft.trim, dropCut);
    return draft.erasures.add(new Edit(dataset.id(), List.of(), List.of(), names, dropCut));
  }

  public List<String> warnings() {
    var warnings = new ArrayList<String>();
    for (Dataset dataset : context.map().datasets()) {
      Erasures erasures = context.map().erasures(dataset.id());
      if (erasures.openPass() instanceof Pass pass) {
        List<String> nodes = awaited(pass);
        erasures.demands().stream()
            .filter(one -> !erasures.isDone(one) && nowMillis() - one.atMillis() > OVERDUE_MILLIS)
            .limit(1)
            .forEach(one ->
                warnings.add(
                    "The erasure %s of %s has been pending for over a day. It waits for %s."
                        .formatted(
                            one.name(),
                            dataset.name(),
                            nodes.isEmpty()
                                ? "tiles that cannot be saved"
                                : String.join(", ", nodes)
                                    + ", which may be down, or have a full disk or an open export")));
      }
    }
    return warnings;
  }

  private long nowMillis() {
    return Clocks.read(context.map(), heartbeats) instanceof Clocks clocks
        ? clocks.middleMillis()
        : context.env().wallClock().millis();
  }
}
