package io.gridfold.node.folder;

import io.gridfold.consensus.Consensus;
import io.gridfold.env.DamageReports;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DataLossException;
import io.gridfold.env.Disk;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.intake.log.Ballast;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Change;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the folder at the start, and stops the node if it does not go with the ledger. Otherwise it
 * keeps the folder's {@link Identity} current, and has that and the ledger's log checked and
 * written again if they are harmed. Owned by the main loop.
 */
public final class FolderKeeper {
  private static final long RETRY_NANOS = 200 * Tuning.MILLIS;

  private final Context context;
  private final Consensus consensus;
  private final Disk disk;
  private final DamageReports reports;
  private final Pacer writer;
  private boolean stopping;
  private boolean busy;
  private byte @Nullable [] written;
  private long writtenCatalogCut = -1;
  private long scrubs;

  public FolderKeeper(Context context, Consensus consensus) {
    this.context = context;
    this.consensus = consensus;
    disk = context.env().disk();
    reports = new DamageReports(context.env().meters());
    writer = new Pacer(context.loop(), () -> RETRY_NANOS, this::write);
  }

  /** Takes the highest stream in the buffer, and whether no other node can have the ledger. */
  public void read(Stamps stamps, int stream, boolean alone, Consumer<Inventory> then) {
    context
        .loop()
        .offload(
            context.env().io(),
            () -> {
              // A member cannot register on a disk with no room at all.
              new Ballast(disk, context.tuning()).dropIfNeeded();
              return Inventory.read(
                  disk, stamps, context.view().bootNonce(), stream, alone, reports);
            },
            then);
  }

  /** Call it once the folder has passed its {@link FolderCheck}. False if the node is stopping. */
  public boolean start() {
    if (!stopping) {
      context.loop().every(Tuning.SECONDS, this::scrub);
    }
    return !stopping;
  }

  /** Stops the node for good, given who has what that its ledger lacks. It answers no more. */
  void condemn(String unknown) {
    String verdict =
        "the ledger has lost its newest entries: %s, of which it knows nothing".formatted(unknown);
    exit(() -> Inventory.condemn(disk, verdict));
  }

  /** Stops a node whose folder is of another fork. Its next start sets all of that aside. */
  void disown() {
    exit(() -> {
      SetAside.orderForAll(disk);
      return new DataLossException(
          "this folder is of another fork of the ledger, as after a trial on copied folders. The next start sets its files aside, and copies the cluster's");
    });
  }

  /** Stops the node, for a reason that each start will find again. */
  void stop(String why) {
    exit(() -> new DataLossException(why));
  }

  private void exit(Supplier<DataLossException> lastWork) {
    context.view().distrust();
    if (!stopping) {
      stopping = true;
      context
          .env()
          .io()
          .execute(() -> {
            throw lastWork.get();
          });
    }
  }

  /** Once it has started, call it whenever the view advances. */
  public void wake() {
    if (writtenCatalogCut != context.map().header().catalogCut()) {
      writer.soon();
    }
  }

  private void write() {
    Change.Header header = context.map().header();
    var identity =
        new Identity(
            header.clusterId(),
            context.view().cut(),
            header.nextIds().dataset(),
            List.copyOf(context.map().datasets()));
    onDisk(
        () -> identity.write(disk),
        hadRoom -> {
          if (hadRoom) {
            written = identity.encode();
            writtenCatalogCut = header.catalogCut();
          }
        });
  }

  private void scrub() {
    if (context.skipsChore(scrubs++)) {
      return;
    }
    consensus.scrub();
    if (written instanceof byte[] expected) {
      onDisk(
          () -> isThere(expected),
          there -> {
            if (!there) {
              written = null;
              writtenCatalogCut = -1;
            }
          });
    }
  }

  private boolean isThere(byte[] expected) {
    try {
      Identity.check(disk, expected);
      return true;
    } catch (DamagedFileException damage) {
      reports.report(damage, "it will be written again");
      return false;
    }
  }

  /** Does nothing while other work is under way, whose end asks again for any write that is due. */
  private void onDisk(Supplier<Boolean> work, Consumer<Boolean> then) {
    if (!busy) {
      busy = true;
      context
          .loop()
          .offload(
              context.env().io(),
              work,
              result -> {
                busy = false;
                then.accept(result);
                wake();
              });
    }
  }
}
