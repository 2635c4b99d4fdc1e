package io.gridfold.node;

import io.gridfold.control.ControlMessage.TellHistory;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.History;
import io.gridfold.ledger.History.Standing;
import io.gridfold.ledger.LedgerMessage.Follow;
import io.gridfold.ledger.NodeInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps two histories of a lone founder apart. A node adds to its view only from the founder, and
 * only from a process of it whose {@link History} it has found to continue its own. Both sides make
 * the same comparison, and if they have parted, the side with the second history stops. Owned by
 * the main loop.
 */
final class HistoryFence {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryFence.class);
  private static final long ASK_NANOS = 100 * Tuning.MILLIS;

  /** A founder that sends entries after so many asks, but no answer, is of an earlier release. */
  private static final int ASKS_IN_VAIN = 30;

  /** For so many asks a node that is about to stop goes on telling the founder. */
  private static final int LAST_ASKS = 20;

  private final Context context;
  private final HistoryKeeper histories;
  private final FolderKeeper keeper;
  private final Pacer asker;

  /** The founder's process whose entries continue the view. */
  private @Nullable Long trusted;

  private @Nullable Long answered;
  private @Nullable Long unanswering;
  private int asksInVain;
  private boolean stopping;

  HistoryFence(Context context, HistoryKeeper histories, FolderKeeper keeper) {
    this.context = context;
    this.histories = histories;
    this.keeper = keeper;
    asker = new Pacer(context.loop(), () -> ASK_NANOS, this::askAndFollow);
  }

  void start() {
    context
        .loop()
        .every(
            5 * ASK_NANOS,
            () -> {
              if (!context.freshness().isInTouch()) {
                ask();
              }
            });
  }

  /** Whether the entries that this process has sent, up to a cut, may be added to the view. */
  boolean admits(NodeId from, long process, long cut) {
    if (context.self().equals(histories.ofFolder().founder())) {
      return false;
    }
    if (!(History.founderIn(context.map()) instanceof NodeInfo founder)) {
      return true;
    }
    if (!founder.id().equals(from)) {
      if (!histories.hasStarted() && context.missesLeader() && cut > context.view().cut()) {
        // The sender's map may have the founder's new address.
        forgetView();
      }
      return false;
    }
    if (!is(trusted, process) && !is(answered, process)) {
      asksInVain = is(unanswering, process) ? asksInVain : 0;
      unanswering = process;
      if (asksInVain < ASKS_IN_VAIN) {
        asker.soon();
      } else {
        trusted = process;
      }
    }
    return is(trusted, process);
  }

  /** A node that has lost its lone founder cannot tell whether its peers are in another history. */
  boolean mayShareReadings() {
    return otherFounder() == null || context.freshness().isInTouch();
  }

  void onHistory(NodeId from, long process, History told) {
    if (from.equals(told.founder())) {
      onFounders(from, process, told);
    } else {
      History own = histories.ofFounder();
      // No node may take over a start that a crash could still strike from the founder's list.
      if (own.hasGoneOn() && (histories.isStored() || own.standingOf(told) != Standing.KEPT)) {
        context.send(from, new TellHistory(own));
      }
      var _ = heeds(from, process, told);
    }
  }

  /**
   * Stops a lone founder that has lost some of a node's history. Says whether what that node has
   * seen bears on this ledger at all.
   */
  boolean heeds(NodeId from, long process, History told) {
    History own = histories.ofFounder();
    Standing standing = own.standingOf(told);
    // A process from before the parting was in no trial: a copy has taken this founder's place.
    boolean deserted =
        context.map().node(from) instanceof NodeInfo node
            && node.bootNonce() == process
            && own.ranBeside(told, node.incarnation());
    if (standing == Standing.SECOND && !deserted) {
      if (!keeper.accountsForParts(own)) {
        // A list that its own folder contradicts must condemn no other node.
        return false;
      }
      LOG.warn("Node {} has a folder from a second history of this cluster, and stops", from);
      context.send(from, new TellHistory(own));
      return false;
    }
    if (standing != Standing.KEPT) {
      // A founder that has gone on lets its answer leave first, so that the node stops too.
      long delayNanos = own.hasGoneOn() ? 2 * ASK_NANOS : 0;
      context.view().distrust();
      context
          .loop()
          .schedule(
              delayNanos, () -> keeper.condemn("node " + from + " has another cut " + told.cut()));
    }
    return true;
  }

  private void onFounders(NodeId founder, long process, History told) {
    if (stopping || founder.equals(context.self())) {
      return;
    }
    switch (told.standingOf(histories.ofFolder())) {
      case KEPT -> {
        if (told.standingOf(histories.ofView()) != Standing.KEPT) {
          forgetView();
        } else if (founder.equals(otherFounder())
            && told.clusterId() == context.map().header().clusterId()
            && !is(trusted, process)) {
          histories.adopt(told);
          trusted = process;
          context.send(founder, new Follow(context.view().cut(), true));
        }
      }
      case SECOND -> stop(LAST_ASKS, keeper::disown);
      case LOST -> {
        // A node that serves just waits, so that the founder's newer folder is all that is needed.
        answered = process;
        if (!histories.hasStarted() && told.hasGoneOn()) {
          object();
        }
      }
    }
  }

  /** Checks the folder of a registered start, in case the founder is of an earlier release. */
  boolean accountsForFolder() {
    if (!stopping
        && otherFounder() != null
        && histories.ofView().standingOf(histories.ofFolder()) != Standing.KEPT) {
      object();
    }
    return !stopping;
  }

  private void object() {
    long cut = histories.ofFolder().cut();
    stop(LAST_ASKS, () -> keeper.condemn("this folder has another cut " + cut));
  }

  /** Answers nothing from now on, tells the founder what the folder holds, and then stops. */
  private void stop(int asks, Runnable then) {
    stopping = true;
    context.view().distrust();
    if (asks == 0) {
      then.run();
    } else {
      ask();
      context.loop().schedule(ASK_NANOS, () -> stop(asks - 1, then));
    }
  }

  /** Only before the node has started, when its first entries may have come from any node. */
  private void forgetView() {
    trusted = null;
    context.view().forget();
  }

  private void askAndFollow() {
    if (otherFounder() instanceof NodeId founder) {
      asksInVain++;
      ask();
      context.send(founder, new Follow(context.view().cut(), false));
    }
  }

  private void ask() {
    History own = histories.ofFolder();
    NodeId founder = otherFounder() instanceof NodeId mapped ? mapped : own.founder();
    if (founder != null && !founder.equals(context.self())) {
      context.send(founder, new TellHistory(own));
    }
  }

  /** The ledger's only member, if it has just one and that is another node. */
  private @Nullable NodeId otherFounder() {
    return History.founderIn(context.map()) instanceof NodeInfo founder
            && !founder.id().equals(context.self())
        ? founder.id()
        : null;
  }

  private static boolean is(@Nullable Long known, long process) {
    return known != null && known == process;
  }
}
