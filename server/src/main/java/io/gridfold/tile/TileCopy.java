package io.gridfold.tile;

import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Tile;
import io.gridfold.peer.BulkCalls;
import io.gridfold.peer.Peers;
import io.gridfold.tile.TileMessage.AskBytes;
import io.gridfold.tile.TileMessage.AskCopy;
import io.gridfold.tile.TileMessage.CopyOffer;
import io.gridfold.tile.TileMessage.FileBytes;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Copies a peer's checkpoint of a tile, file by file. What the folder held goes only once the copy
 * beside it is verified. Owned by the main loop.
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
  private final BulkCalls steps;
  private final Disk disk;
  private final String folder;

  /** At the standard tuning, a {@link Disk#HUGE_PAGE_BYTES huge page}. */
  private final int stepBytes;

  /** Used by one task at a time. */
  private Disk.@Nullable Output output;

  /** While a step is awaited, a request for no bytes that keeps the offer alive. */
  private @Nullable Runnable renewal;

  private final Pacer renewer;

  private record Source(NodeId node, CopyOffer offer) {}

  TileCopy(Context context, Acquirer.Attempt attempt, CopyPace pace, BulkCalls steps) {
    this.context = context;
    this.attempt = attempt;
    this.pace = pace;
    this.steps = steps;
    disk = context.env().disk();
    folder = TileFolders.incoming(attempt.replica.tile.shape());
    stepBytes = 2 * context.tuning().pageBytes();
    renewer = new Pacer(context.loop(), () -> CopyServer.OFFER_NANOS / 3, this::renew);
  }

  void start() {
    Tile tile = attempt.replica.tile;
    NodeId node = attempt.chooseSource();
    context
        .peers()
        .call(
            node,
            call -> new AskCopy(call, tile.id()),
            CopyOffer.class,
            CopyServer.MOST_WAIT_NANOS + Tuning.SECONDS,
            Peers.GiveUp.WHEN_SILENT,
            offer -> {
              if (offer == null || offer.cut() == 0 || offer.mapCut() > context.view().cut()) {
                attempt.fail(node + " has offered no copy");
                return;
              }
              attempt.replica.copyBytes =
                  offer.files().stream().mapToLong(file -> file.bytes()).sum();
              attempt.onDisk(
                  () -> {
                    disk.delete(folder);
                    return new Source(node, offer);
                  },
                  source -> copy(source, 0, 0, 1));
            });
  }

  private void copy(Source source, int file, long offset, int tries) {
    if (file == source.offer.files().size()) {
      attempt.install(source.offer.manifest(), source.offer.cut());
      return;
    }
    long size = source.offer.files().get(file).bytes();
    int length = (int) Math.min(stepBytes, size - offset);
    renewal =
        () -> context.send(source.node, new AskBytes(0, source.offer.call(), file, offset, 0));
    renewer.later();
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
                    attempt.onDisk(
                        this::discard,
                        _ -> attempt.fail("the copy from " + source.node + " broke off"));
                  } else {
                    boolean last = offset + length == size;
                    attempt.onDisk(
                        () ->
                            write(
                                source.offer.files().get(file).name(), offset, reply.bytes(), last),
                        _ -> copy(source, last ? file + 1 : file, last ? 0 : offset + length, 1));
                  }
                }));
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
