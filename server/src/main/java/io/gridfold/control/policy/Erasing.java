package io.gridfold.control.policy;

import io.gridfold.control.health.Heartbeat;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Policy;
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
public record Erasing(Context context, LastHeartbeats heartbeats) implements Policy {
  private static final Logger LOG = LoggerFactory.getLogger(Erasing.class);

  private static final long REMEMBERED_MILLIS = Duration.ofDays(30).toMillis();
  private static final long OVERDUE_MILLIS = Duration.ofDays(1).toMillis();

  /** Runs a command that has no obstacle. Each entry takes one, and the others are sent again. */
  void command(Draft draft, Dataset dataset, AdminCommand command) {
    Demand known = draft.map.erasures(dataset.id()).demand(command.tags());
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
    draft.erasures.add(new Edit(dataset.id(), demand));
    // No batch that the old rules have filtered may count after this entry.
    HorizonMoves.renewStreams(draft);
  }

  @Override
  public void plan(Draft draft) {
    for (var own : draft.map.erasures().entrySet()) {
      Dataset dataset = Objects.requireNonNull(draft.map.dataset(own.getKey()));
      Erasures erasures = own.getValue();
      if (erasures.openPass() instanceof Pass pass) {
        advance(draft, dataset, pass);
      } else if (erasures.demands().stream().anyMatch(one -> erasures.passOf(one) == null)) {
        draft.erasures.add(new Edit(dataset.id(), new Pass(draft.cut, 0, 0, 0)));
      } else {
        forget(draft, dataset, erasures);
      }
      if (!draft.erasures.isEmpty()) {
        return;
      }
    }
  }

  private void advance(Draft draft, Dataset dataset, Pass pass) {
    if (!isSettledThrough(pass.cut(), dataset) || !awaited(pass).isEmpty()) {
      return;
    }
    Pass next =
        pass.dropCut() == 0
            ? new Pass(pass.cut(), draft.cut, 0, 0)
            : new Pass(pass.cut(), pass.dropCut(), draft.cut, nowMillis());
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

  private List<String> awaited(Pass pass) {
    return context.map().nodes().stream()
        .filter(NodeInfo::isUp)
        .filter(node ->
            !(heartbeats.last(node.id()) instanceof Heartbeat beat
                && beat.erased().contains(pass.stageCut())))
        .map(node -> node.id().name())
        .toList();
  }

  private void forget(Draft draft, Dataset dataset, Erasures erasures) {
    var names = new ArrayList<String>();
    long dropCut = 0;
    for (Demand demand : erasures.demands()) {
      if (erasures.passOf(demand) instanceof Pass pass
          && nowMillis() - pass.doneAtMillis() > REMEMBERED_MILLIS
          && (demand.liftedCut() > 0
              || demand.rule().bounds().untilMillis() <= dataset.horizonMillis())) {
        names.add(demand.name());
        dropCut = Math.max(dropCut, pass.dropCut());
      }
    }
    if (!names.isEmpty() && isSettledThrough(dropCut, dataset)) {
      draft.erasures.add(new Edit(dataset.id(), List.of(), List.of(), names, dropCut));
      draft.trim = Math.max(draft.trim, dropCut);
    }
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
                                    + ", where a disk may be full or an export open")));
      }
    }
    return warnings;
  }

  private long nowMillis() {
    return context.env().wallClock().millis();
  }
}
