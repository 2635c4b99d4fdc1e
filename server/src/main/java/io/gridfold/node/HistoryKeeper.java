package io.gridfold.node;

import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.History;
import io.gridfold.ledger.HistoryFiles;
import io.gridfold.ledger.NodeInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Knows the {@link History} of this node's folder and of its view, and keeps the former at most
 * about a second old. A lone founder has its ledger for the cut, so it writes the files once after
 * each start. Owned by the main loop.
 */
final class HistoryKeeper {
  private final Context context;
  private final Pacer writer;
  private final HistoryFiles found;

  /** The lone founder's starts that the view has shown before this node's start. */
  private final Set<Long> loggedStarts = new HashSet<>();

  private History written;

  /** What this process has last written to every part of the folder. */
  private List<History.Span> spansInParts = List.of();

  /** The founder's, which may go on past the view. */
  private History founders;

  private boolean started;
  private boolean writing;

  HistoryKeeper(Context context, HistoryFiles found) {
    this.context = context;
    this.found = found;
    written = found.newest();
    founders = written;
    context.view().onAdvance(this::noteStart);
    writer = new Pacer(context.loop(), () -> Tuning.SECONDS, this::write);
  }

  private void noteStart() {
    if (!started && History.founderIn(context.map()) instanceof NodeInfo founder) {
      loggedStarts.add(founder.bootNonce());
    }
  }

  /** A file of this folder that is not of the founder's history. */
  Optional<String> foreignFile(History ofFounder) {
    return found.foreignTo(ofFounder);
  }

  /** Whether every later start from this folder will know of the founder's present one. */
  boolean isStored() {
    return !spansInParts.isEmpty();
  }

  /** Whether the ledger has accounted for the folder. */
  boolean hasStarted() {
    return started;
  }

  /** That of what the folder holds, which is the view's once the node has started. */
  History ofFolder() {
    return started ? ofView() : written;
  }

  History ofView() {
    return founders.of(context.map(), context.view().cut());
  }

  /** This node's as the running lone founder, or {@link History#NONE} if it is not that yet. */
  History ofFounder() {
    if (!context.self().equals(founders.founder()) || !hasThisStart()) {
      return History.NONE;
    }
    return context.view().isRegistered() ? ofView() : founders;
  }

  private boolean hasThisStart() {
    return founders.spans().getLast().bootNonce() == context.view().bootNonce();
  }

  /** A lone founder calls it when its view is all of its log, before it writes a cut. */
  void begin() {
    if (ofFounder().founder() == null && ofView().founder() != null) {
      founders =
          found
              .ofLedger(loggedStarts)
              .of(context.map(), context.view().cut())
              .continuedBy(context.view().bootNonce(), context.env().wallClock().millis());
    }
  }

  /** A lone founder notes the others' clocks until it has written, and so before it tells them. */
  void onClock(long millis) {
    History own = ofFounder();
    if (own.founder() != null && !own.hasGoneOn()) {
      founders = own.withClock(millis);
    }
  }

  /** Takes the history of a founder that has all of the view's. */
  void adopt(History told) {
    founders = told;
  }

  /** Once the ledger has accounted for the folder, call it whenever the view advances. */
  void wake() {
    if (!started) {
      started = true;
      founders = context.self().equals(ofView().founder()) ? ofView() : founders;
    }
    if (isDue()) {
      writer.soon();
    }
  }

  private boolean isDue() {
    return History.founderIn(context.map()) instanceof NodeInfo founder
        && written.cut()
            < (founder.id().equals(context.self()) ? founder.incarnation() : context.view().cut());
  }

  private void write() {
    if (!writing && isDue()) {
      writing = true;
      History now = ofView();
      boolean all = !now.spans().equals(spansInParts);
      context
          .loop()
          .offload(
              context.env().io(),
              () -> HistoryFiles.write(context.env().disk(), now, all),
              hadRoom -> {
                writing = false;
                if (hadRoom) {
                  written = now;
                  spansInParts = now.spans();
                }
                wake();
              });
    }
  }
}
