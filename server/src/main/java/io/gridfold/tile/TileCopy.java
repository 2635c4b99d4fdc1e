package io.gridfold.tile;

import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.peer.BulkCalls;
import io.gridfold.peer.Peers;
import io.gridfold.store.StoredTile;
import io.gridfold.tile.TileMessage.AskBytes;
import io.gridfold.tile.TileMessage.AskCopy;
import io.gridfold.tile.TileMessage.CopyOffer;
import io.gridfold.tile.TileMessage.FileBytes;
import io.gridfold.tile.TileMessage.FileSize;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Copies a peer's checkpoint of a tile, file by file. What the folder held goes only once the copy
 * beside it is verified, unless the disk has no room for both.
 *
 * <p>A copy is <em>outrun</em> once the buffer has lost rows that came after its checkpoint. The
 * leader then closes the tile. The copy goes on, and ends with the files that the peer has written
 * since, while late rows wait. Owned by the main loop.
 */
final class TileCopy {
  private static final int TRIES = 4;

  /**
   * Syncing as it goes keeps a copy from piling up writes that the buffer's syncs would wait for.
   */
  private static final int STEPS_PER_SYNC = 4;

  private final Context context;
  private final Acquirer.Attempt attempt;
  private final CopyPace pace;
  private final CopyRoom room;
  private final BulkCalls steps;
  private final Disk disk;
  private final String folder;
  private final StoredTile old;

  /** At the standard tuning, a {@link Disk#HUGE_PAGE_BYTES huge page}. */
  private final int stepBytes;

  /** Used by one task at a time. */
  private Disk.@Nullable Output output;

  /** While a step is awaited, a request for no bytes that keeps the offer alive. */
  private @Nullable Runnable renewal;

  private final Pacer renewer;

  /** The files that are whole in the folder. Installing them checks them against the manifest. */
  private final Set<FileSize> fetched = new LinkedHashSet<>();

  private long firstCut;
  private boolean toppingUp;

  private record Source(NodeId node, CopyOffer offer) {}

  private record DiskUse(long oldBytes, long freeBytes) {}

  TileCopy(
      Context context, Acquirer.Attempt attempt, CopyPace pace, CopyRoom room, BulkCalls steps) {
    this.context = context;
    this.attempt = attempt;
    this.pace = pace;
    this.room = room;
    this.steps = steps;
    disk = context.env().disk();
    folder = TileFolders.incoming(attempt.replica.tile.shape());
    old = new StoredTile(disk, attempt.replica.folder());
    stepBytes = 2 * context.tuning().pageBytes();
    renewer = new Pacer(context.loop(), () -> CopyServer.OFFER_NANOS / 3, this::renew);
  }

  void start() {
    ask(attempt.chooseSource(), 1);
  }

  boolean isOutrun() {
    return isPassed(firstCut);
  }

  /** Whether it has one whole checkpoint, and is fetching what has come since. */
  boolean isToppingUp() {
    return toppingUp;
  }

  private boolean isPassed(long cut) {
    return cut < context.cuts().trimmedTouch(attempt.replica.id());
  }

  private void ask(NodeId node, int tries) {
    context
        .peers()
        .call(
            node,
            call -> new AskCopy(call, attempt.replica.id()),
            CopyOffer.class,
            CopyServer.MOST_WAIT_NANOS + Tuning.SECONDS,
            Peers.GiveUp.WHEN_SILENT,
            offer -> {
              if (offer != null && offer.cut() > 0 && offer.mapCut() <= context.view().cut()) {
                take(new Source(node, offer));
              } else if (toppingUp && tries < TRIES) {
                context.loop().schedule(Acquirer.RETRY_NANOS, () -> ask(node, tries + 1));
              } else {
                giveUp(node + " has offered no copy");
              }
            });
  }

  private void take(Source source) {
    firstCut = toppingUp ? firstCut : source.offer.cut();
    fetched.retainAll(source.offer.files());
    List<String> kept = fetched.stream().map(FileSize::name).toList();
    attempt.onDisk(
        () -> {
          disk.list(folder).stream()
              .filter(name -> !kept.contains(name))
              .forEach(name -> disk.delete(folder + "/" + name));
          return new DiskUse(old.bytes(), disk.freeBytes());
        },
        use -> begin(source, use));
  }

  private void begin(Source source, DiskUse use) {
    long bytes =
        source.offer.files().stream()
            .filter(file -> !fetched.contains(file))
            .mapToLong(FileSize::bytes)
            .sum();
    switch (room.claim(attempt.replica, bytes, use.oldBytes, use.freeBytes)) {
      case BESIDE_THE_OLD -> copy(source, 0, 0, 1);
      // The old files are outdated or damaged, and a peer has just offered the tile. Their room
      // may come back only after some seconds.
      case IN_PLACE_OF_THE_OLD ->
          attempt.onDisk(
              () -> {
                old.delete();
                return true;
              },
              _ -> attempt.fail("its old files were deleted, to make room for a copy"));
      case NOT -> giveUp("the disk has no room for its " + bytes + " bytes");
    }
  }

  private void finish(Source source) {
    if (isPassed(source.offer.cut())) {
      toppingUp = true;
      ask(source.node, 1);
    } else {
      attempt.install(source.offer.manifest(), source.offer.cut());
    }
  }

  private void giveUp(String why) {
    attempt.onDisk(this::discard, _ -> attempt.fail(why));
  }

  private void copy(Source source, int first, long offset, int tries) {
    int file = nextToFetch(source.offer, first);
    if (file == source.offer.files().size()) {
      finish(source);
      return;
    }
    long size = source.offer.files().get(file).bytes();
    int length = (int) Math.min(stepBytes, size - offset);
    keepOffer(source);
    pace.take(
        length,
        () ->
            steps.call(
                source.node,
                call -> new AskBytes(call, source.offer.call(), file, offset, length),
                FileBytes.class,
                reply -> {
                  renewal = null;
                  if (reply == null && tries < TRIES) {
                    copy(source, file, offset, tries + 1);
                  } else if (reply == null
                      || reply.bytes().length != length
                      || attempt.replica.retired) {
                    giveUp("the copy from " + source.node + " broke off");
                  } else {
                    boolean last = offset + length == size;
                    attempt.onDisk(
                        () ->
                            write(
                                source.offer.files().get(file).name(), offset, reply.bytes(), last),
                        _ -> {
                          room.onWritten(attempt.replica, length);
                          attempt.replica.copy = this;
                          if (last) {
                            fetched.add(source.offer.files().get(file));
                          }
                          copy(source, last ? file + 1 : file, last ? 0 : offset + length, 1);
                        });
                  }
                }));
  }

  private int nextToFetch(CopyOffer offer, int first) {
    int file = first;
    while (file < offer.files().size() && fetched.contains(offer.files().get(file))) {
      file++;
    }
    return file;
  }

  private void keepOffer(Source source) {
    renewal = () -> context.send(source.node, new AskBytes(0, source.offer.call(), 0, 0, 0));
    renewer.later();
  }

  private void renew() {
    if (renewal != null) {
      renewal.run();
      renewer.later();
    }
  }

  private boolean write(String name, long offset, byte[] bytes, boolean last) {
    Disk.Output file = output != null ? output : disk.create(folder + "/" + name);
    output = file;
    try {
      file.append(ByteBuffer.wrap(bytes));
      if (last || (offset / stepBytes + 1) % STEPS_PER_SYNC == 0) {
        file.sync();
      }
    } catch (DiskFullException full) {
      discard();
      throw full;
    }
    return last && closeFile();
  }

  private boolean discard() {
    closeFile();
    disk.delete(folder);
    return true;
  }

  private boolean closeFile() {
    if (output != null) {
      output.close();
      output = null;
    }
    return true;
  }
}
