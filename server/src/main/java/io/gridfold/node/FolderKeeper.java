package io.gridfold.node;

import io.gridfold.consensus.Consensus;
import io.gridfold.env.DamageReports;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.intake.Ballast;
import io.gridfold.ledger.Change;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.History;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the folder against the ledger before anything in it is deleted, overwritten or served. From
 * then on it keeps the folder's {@link Identity} current, and has that and the ledger's log checked
 * and written again if they are harmed. Owned by the main loop.
 */
final class FolderKeeper {
  private static final long RETRY_NANOS = 200 * Tuning.MILLIS;

  private final Context context;
  private final Consensus consensus;
  private final Disk disk;
  private final DamageReports reports;
  private final Pacer writer;
  private final HistoryKeeper histories;
  private boolean busy;
  private @Nullable Identity written;
  private long writtenCatalogCut = -1;

  FolderKeeper(Context context, Consensus consensus, HistoryKeeper histories) {
    this.context = context;
    this.consensus = consensus;
    disk = context.env().disk();
    reports = new DamageReports(context.env().meters());
    writer = new Pacer(context.loop(), () -> RETRY_NANOS, this::write);
    this.histories = histories;
  }

  /** Takes the highest stream in the buffer, and whether no other node can have the ledger. */
  void read(int stream, boolean alone, Consumer<Inventory> then) {
    context
        .loop()
        .offload(
            context.env().io(),
            () -> {
              // A member cannot register on a disk with no room at all.
              new Ballast(disk, context.tuning()).dropIfNeeded();
              return Inventory.read(disk, stream, alone, reports);
            },
            then);
  }

  /**
   * Starts, if the ledger that has registered this start accounts for what was found. If not, it
   * returns false and the node soon stops.
   */
  boolean start(Inventory found) {
    Optional<String> unknown = found.beyond(context.view());
    if (unknown.isPresent()) {
      condemn("this folder has " + unknown.orElseThrow());
      return false;
    }
    if (!accountsForParts(histories.ofView())) {
      return false;
    }
    context.loop().every(Tuning.SECONDS, this::scrub);
    wake();
    return true;
  }

  /** Whether the founder's history continues each part of the folder. If not, the node stops. */
  boolean accountsForParts(History founders) {
    Optional<String> foreign = histories.foreignFile(founders);
    foreign.ifPresent(path ->
        stop(
            ("this folder has parts of two histories of its cluster: the ledger does not continue"
                    + " '%s'. Put back one whole folder")
                .formatted(path)));
    return foreign.isEmpty();
  }

  /** Stops the node for good, given who has what that its ledger lacks. It answers no more. */
  void condemn(String unknown) {
    stop(
        "the ledger has lost its newest entries: %s, of which it knows nothing".formatted(unknown));
  }

  /** The same, for a folder that has more than the founder's ledger, but of another history. */
  void disown() {
    stop(
        "this folder is from a second history of its cluster, as after a trial or while the founder"
            + " had an older folder; set it aside, and start the node on an empty one");
  }

  private void stop(String verdict) {
    context.view().distrust();
    context
        .env()
        .io()
        .execute(() -> {
          throw Inventory.condemn(disk, verdict);
        });
  }

  /** Once it has started, call it whenever the view advances. */
  void wake() {
    if (writtenCatalogCut != context.map().header().catalogCut()) {
      writer.soon();
    }
    histories.wake();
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
            written = identity;
            writtenCatalogCut = header.catalogCut();
          }
        });
  }

  private void scrub() {
    consensus.scrub();
    if (written instanceof Identity expected) {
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

  private boolean isThere(Identity expected) {
    try {
      expected.check(disk);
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
