package io.gridfold.node;

import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.History;
import io.gridfold.ledger.NodeInfo;

/**
 * Knows the {@link History} of this node's folder and of its view, and keeps the former at most
 * about a second old. A lone founder has its ledger for the cut, so it writes the file once after
 * each start. Owned by the main loop.
 */
final class HistoryKeeper {
  private final Context context;
  private final Pacer writer;
  private History written;

  /** The founder's, which may go on past the view. */
  private History founders;

  private boolean started;
  private boolean writing;

  HistoryKeeper(Context context, History found) {
    this.context = context;
    written = found;
    founders = found;
    writer = new Pacer(context.loop(), () -> Tuning.SECONDS, this::write);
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
          ofView().continuedBy(context.view().bootNonce(), context.env().wallClock().millis());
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
      context
          .loop()
          .offload(
              context.env().io(),
              () -> now.write(context.env().disk()),
              hadRoom -> {
                writing = false;
                written = hadRoom ? now : written;
                wake();
              });
    }
  }
}
