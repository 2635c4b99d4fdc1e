package io.gridfold.node;

import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.NodeInfo;
import java.util.function.Consumer;

/**
 * Keeps the folder's {@link Lineage} at most about a second old, and stops a lone founder whose
 * ledger contradicts it. Owned by the main loop.
 */
final class LineageKeeper {
  private static final long TELL_AGAIN_NANOS = 200 * Tuning.MILLIS;
  private static final int TELLS = 10;

  private final Context context;
  private final Consumer<String> condemn;
  private final Pacer writer;
  private boolean writing;
  private long writtenCut;

  /** {@code condemn} stops this node for good, given what the ledger lacks. */
  LineageKeeper(Context context, Consumer<String> condemn) {
    this.context = context;
    this.condemn = condemn;
    writer = new Pacer(context.loop(), () -> Tuning.SECONDS, this::write);
  }

  /** Once the ledger has accounted for the folder, call it whenever the view advances. */
  void wake() {
    if (Lineage.of(context.view(), context.self()) instanceof Lineage now
        && now.cut() > writtenCut) {
      writer.soon();
    }
  }

  /** Answers nothing from now on, tells the founder what the folder held, and then stops. */
  void object(Lineage found) {
    context.view().distrust();
    tell(found, TELLS);
  }

  private void tell(Lineage found, int times) {
    if (times > 0 && Lineage.founder(context.view()) instanceof NodeInfo founder) {
      context.send(founder.id(), found.message());
      context.loop().schedule(TELL_AGAIN_NANOS, () -> tell(found, times - 1));
    } else {
      condemn.accept("this folder has another cut " + found.cut());
    }
  }

  private void write() {
    if (!writing && Lineage.of(context.view(), context.self()) instanceof Lineage now) {
      writing = true;
      context
          .loop()
          .offload(
              context.env().io(),
              () -> now.write(context.env().disk()),
              hadRoom -> {
                writing = false;
                writtenCut = hadRoom ? now.cut() : writtenCut;
                wake();
              });
    }
  }
}
