package io.gridfold.tile.replica;

import io.gridfold.cell.Run;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.NodeId;
import io.gridfold.env.OutdatedException;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.store.Checkpoint;
import io.gridfold.store.Stores;
import io.gridfold.tile.Leases;
import io.gridfold.tile.TileMessage.AskBytes;
import io.gridfold.tile.TileMessage.AskCopy;
import io.gridfold.tile.TileMessage.AskHour;
import io.gridfold.tile.TileMessage.CopyOffer;
import io.gridfold.tile.TileMessage.FileBytes;
import io.gridfold.tile.TileMessage.FileSize;
import io.gridfold.tile.TileMessage.HourOffer;
import io.gridfold.tile.follow.Follower;
import java.lang.foreign.ValueLayout;
import java.util.List;

/**
 * Offers this node's checkpoints to peers, and keeps each readable while it is copied. Owned by the
 * main loop.
 */
public final class CopyServer {
  static final long MOST_WAIT_NANOS = 2 * Tuning.SECONDS;
  static final long OFFER_NANOS = 10 * Tuning.SECONDS;
  private static final long POLL_NANOS = 20 * Tuning.MILLIS;

  private final Context context;
  private final Tiles tiles;
  private final Stores stores;
  private final Leases<HeldCheckpoint> offers;

  public CopyServer(Context context, Tiles tiles, Stores stores) {
    this.stores = stores;
    this.context = context;
    this.tiles = tiles;
    offers = new Leases<>(context.loop(), OFFER_NANOS, offer -> offer.hold().close());
  }

  /**
   * The newcomer must read all that follows the checkpoint from the buffer, where it lies among the
   * rows of every other tile. So the offer waits a little for a new checkpoint.
   */
  public void onAskCopy(NodeId from, AskCopy ask) {
    offerWhenRecent(from, ask, context.nowNanos() + MOST_WAIT_NANOS);
  }

  private void offerWhenRecent(NodeId from, AskCopy ask, long deadlineNanos) {
    if (context.nowNanos() - deadlineNanos < 0 && tiles.hurryCheckpoint(ask.tile())) {
      context.loop().schedule(POLL_NANOS, () -> offerWhenRecent(from, ask, deadlineNanos));
    } else {
      offer(from, ask);
    }
  }

  private void offer(NodeId from, AskCopy ask) {
    // A repeated request must be offered the files that the first one was.
    HeldCheckpoint held = offers.renew(from, ask.call());
    if (held == null
        && tiles.follower(ask.tile()) instanceof Follower follower
        && HeldCheckpoint.of(follower.store) instanceof HeldCheckpoint newest) {
      held = offers.put(from, ask.call(), newest);
    }
    if (held == null || held.checkpoint().cut() < context.cuts().trimmedTouch(ask.tile())) {
      context.send(from, new CopyOffer(ask.call(), 0, 0, new byte[0], List.of()));
      return;
    }
    Checkpoint checkpoint = held.checkpoint();
    context.send(
        from,
        new CopyOffer(
            ask.call(),
            checkpoint.cut(),
            context.map().changedAt(),
            checkpoint.manifest(),
            sizes(checkpoint)));
  }

  public void onAskHour(NodeId from, AskHour ask) {
    // A repeated request is left to time out, since its files must be those of the first.
    if (offers.renew(from, ask.call()) != null) {
      return;
    }
    boolean busy = stores.isRegrouping();
    if (tiles.follower(ask.tile()) instanceof Follower follower
        && HeldCheckpoint.of(follower.store) instanceof HeldCheckpoint all) {
      Checkpoint hour = all.checkpoint().regroupedIn(ask.times());
      if (!hour.files().isEmpty()) {
        offers.put(from, ask.call(), new HeldCheckpoint(hour, all.hold()));
        long mapCut = context.map().changedAt();
        long cut = savedThrough(follower);
        context.send(
            from,
            new HourOffer(ask.call(), busy, cut, hour.cut(), mapCut, hour.manifest(), sizes(hour)));
        return;
      }
      all.hold().close();
    }
    context.send(from, new HourOffer(ask.call(), busy, 0, 0, 0, new byte[0], List.of()));
  }

  /**
   * The follower's files have all that the cuts up to this one have added, and none have dropped.
   */
  static long savedThrough(Follower follower) {
    return Math.min(follower.appliedThrough(), follower.durableThrough());
  }

  private static List<FileSize> sizes(Checkpoint checkpoint) {
    return checkpoint.files().stream()
        .map(file -> new FileSize(file.name(), file.bytes()))
        .toList();
  }

  public void onAskBytes(NodeId from, AskBytes ask) {
    HeldCheckpoint held = offers.renew(from, ask.offer());
    context
        .env()
        .catchUp()
        .execute(() ->
            context.send(
                from,
                new FileBytes(
                    ask.call(), held == null ? new byte[0] : read(held.checkpoint(), ask))));
  }

  /**
   * No bytes if the file is damaged, which the scrubber will find too, or if the range is not in
   * the offer: after a restart, a late copy of the request is offered other files.
   */
  private static byte[] read(Checkpoint checkpoint, AskBytes ask) {
    if (ask.file() >= checkpoint.files().size()
        || ask.offset() + ask.length() > checkpoint.files().get(ask.file()).bytes()) {
      return new byte[0];
    }
    Checkpoint.File file = checkpoint.files().get(ask.file());
    try (var _ = checkpoint.hold()) {
      byte[] bytes =
          DamagedFileException.whileMapped(
              () -> file.contents(ask.offset(), ask.length()).toArray(ValueLayout.JAVA_BYTE));
      if (ask.offset() + ask.length() == file.bytes()
          && file.body() instanceof Run run
          && run.hasPeriod()) {
        // An old hour must not take the page cache from the live windows.
        run.evict();
      }
      return bytes;
    } catch (DamagedFileException | OutdatedException _) {
      return new byte[0];
    }
  }
}
