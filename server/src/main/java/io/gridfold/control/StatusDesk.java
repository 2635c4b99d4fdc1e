package io.gridfold.control;

import io.gridfold.api.ClusterStatus;
import io.gridfold.api.LostReadings;
import io.gridfold.control.health.ControlMessage.Aside;
import io.gridfold.control.health.ControlMessage.AskStatus;
import io.gridfold.control.health.ControlMessage.AskTurn;
import io.gridfold.control.health.ControlMessage.TellReach;
import io.gridfold.control.health.ControlMessage.TellStatus;
import io.gridfold.control.health.ControlMessage.TellTurn;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Refusals;
import io.gridfold.ledger.cut.Losses;
import io.gridfold.peer.Peers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Asks the leader for the cluster's status, and as the leader, answers. Called on the main loop.
 */
public final class StatusDesk {
  private final Context context;
  private final Sequencer sequencer;
  private final List<StopCheck> stopChecks = new ArrayList<>();
  private final StopTurns turns;

  public StatusDesk(Context context, Sequencer sequencer) {
    this.context = context;
    this.sequencer = sequencer;
    turns = new StopTurns(context);
  }

  /** Gives the leader's account of the cluster, or failing that, this node's map and warnings. */
  public void status(List<String> ownWarnings, Consumer<ClusterStatus> then) {
    NodeId leader = context.view().leader();
    context
        .peers()
        .call(
            leader == null ? context.self() : leader,
            AskStatus::new,
            TellStatus.class,
            Tuning.SECONDS,
            Peers.GiveUp.AT_TIMEOUT,
            reply ->
                then.accept(
                    reply != null
                        ? reply.status()
                        : builder(new LastHeartbeats(context)).withoutLeader(ownWarnings)));
  }

  public void checkStop(NodeId node, CompletableFuture<List<String>> obstacles) {
    stopChecks.removeIf(StopCheck::isDone);
    stopChecks.add(new StopCheck(context, node, obstacles));
    stopChecks.getLast().start();
  }

  public void onTellReach(NodeId from, TellReach tell) {
    stopChecks.forEach(check -> check.onTellReach(from, tell));
    sequencer.onTellReach(from, tell);
  }

  /** A fresh cut shows whether the last turn has ended with a restart. */
  public void onAskTurn(NodeId from, AskTurn ask) {
    context
        .freshness()
        .fresh(_ ->
            context.send(from, new TellTurn(ask.call(), turns.ask(ask.node(), ask.incarnation()))));
  }

  public void onAside(NodeId from, Aside aside) {
    if (sequencer.controller() instanceof Controller leading) {
      leading.heartbeats.takeAside(from, aside.warnings());
    }
  }

  public void describeLoss(CompletableFuture<LostReadings> done) {
    context
        .loop()
        .schedule(Tuning.REQUEST_NANOS, () -> done.completeExceptionally(Refusals.noMajority()));
    context.freshness().fresh(_ -> done.complete(new Losses(context.view()).describe()));
  }

  /** A leader that has been replaced may not know it, so the status needs a fresh cut. */
  public void onAsk(NodeId from, AskStatus ask) {
    context.freshness().fresh(_ -> tell(from, ask));
  }

  private void tell(NodeId to, AskStatus ask) {
    if (sequencer.controller() instanceof Controller leading
        && context.self().equals(context.view().leader())) {
      ClusterStatus status = builder(leading.heartbeats).asLeader(to);
      context
          .freshness()
          .confirm(status.cut(), () -> context.send(to, new TellStatus(ask.call(), status)));
    }
  }

  private StatusBuilder builder(LastHeartbeats heartbeats) {
    return new StatusBuilder(context, heartbeats, sequencer.voters());
  }
}
