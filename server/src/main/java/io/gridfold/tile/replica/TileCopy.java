package io.gridfold.tile.replica;

import io.gridfold.env.Disk;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.peer.Peers;
import io.gridfold.store.StoredTile;
import io.gridfold.tile.TileFolders;
import io.gridfold.tile.TileMessage.AskCopy;
import io.gridfold.tile.TileMessage.CopyOffer;
import io.gridfold.tile.TileMessage.FileSize;
import io.gridfold.tile.replica.CopyPass.Source;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Copies a peer's checkpoint of a tile, file by file. What the folder held goes only once the copy
 * beside it is verified, or the peer's, if the disk has no room for both.
 *
 * <p>A copy is <em>outrun</em> once the buffer has lost rows that came after its checkpoint. The
 * leader then closes the tile. The copy goes on, and ends with the files that the peer has written
 * since, while late rows wait. Owned by the main loop.
 */
final class TileCopy {
  private static final int TRIES = 4;

  /** Late writes wait during the last of these, so a further one brings only what live ones add. */
  private static final int UNHURRIED_PASSES = 2;

  private final Context context;
  private final Acquirer.Attempt attempt;
  private final CopyPace pace;
  private final CopyRoom room;
  private final CopyCheck check;
  private final Disk disk;
  private final String folder;
  private final StoredTile old;

  /** The files that are whole in the folder. */
  private final Set<FileSize> fetched = new LinkedHashSet<>();

  /** Those of them that have been checked, with the checksums that they had. */
  private final Map<String, Integer> verified = new HashMap<>();

  private long firstCut;
  private int wholePasses;

  /** A pass may take as long as so many bytes do at the pace. */
  private long mostPacedBytes;

  private record DiskUse(long oldBytes, long freeBytes) {}

  TileCopy(
      Context context, Acquirer.Attempt attempt, CopyPace pace, CopyRoom room, CopyCheck check) {
    this.context = context;
    this.attempt = attempt;
    this.pace = pace;
    this.room = room;
    this.check = check;
    disk = context.env().disk();
    folder = TileFolders.incoming(attempt.replica.tile.shape());
    old = new StoredTile(disk, attempt.replica.folder());
  }

  void start() {
    ask(attempt.chooseSource(), 1);
  }

  boolean isOutrun() {
    return isPassed(firstCut);
  }

  /** Whether it has one whole checkpoint, and is fetching what has come since. */
  boolean isToppingUp() {
    return wholePasses > 0;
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
                attempt.ifNothingIsLost(
                    offer.cut(),
                    () -> take(new Source(node, offer)),
                    () -> giveUp("its damaged files may hold readings that no other copy has"));
              } else if (isToppingUp() && tries < TRIES) {
                context.loop().schedule(Acquirer.RETRY_NANOS, () -> ask(node, tries + 1));
              } else {
                giveUp(node + " has offered no copy");
              }
            });
  }

  private void take(Source source) {
    firstCut = isToppingUp() ? firstCut : source.offer().cut();
    fetched.retainAll(source.offer().files());
    List<String> kept = fetched.stream().map(FileSize::name).toList();
    verified.keySet().retainAll(kept);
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
        source.offer().files().stream()
            .filter(file -> !fetched.contains(file))
            .mapToLong(FileSize::bytes)
            .sum();
    switch (room.claim(attempt.replica, bytes, use.oldBytes, use.freeBytes)) {
      case BESIDE_THE_OLD -> fetch(source, pacedShare(bytes));
      case IN_PLACE_OF_THE_OLD -> check.verify(source.node(), attempt.replica.id(), this::makeRoom);
      case NOT -> giveUp("the disk has no room for its " + bytes + " bytes");
    }
  }

  /** The old files may have the only sound copy of what is damaged at the source. */
  private void makeRoom(boolean sourceIsSound) {
    if (!sourceIsSound) {
      giveUp("its old files stay until a peer has verified its copy");
      return;
    }
    // Their room may come back only after some seconds.
    attempt.onDisk(
        () -> {
          old.delete();
          return true;
        },
        _ -> attempt.fail("its old files were deleted, to make room for a copy"));
  }

  /**
   * Live writes cannot be held back, and a copy that they outrun would never end. So each further
   * pass has half the time of the one before, and exceeds the pace only as far as it must for that.
   */
  private double pacedShare(long bytes) {
    mostPacedBytes =
        wholePasses < UNHURRIED_PASSES ? Math.max(mostPacedBytes, bytes) : mostPacedBytes / 2;
    return bytes <= mostPacedBytes ? 1 : (double) mostPacedBytes / (double) bytes;
  }

  /**
   * The buffer may pass the copy while it is verified too, and an installed one is not topped up.
   */
  private void finish(Source source) {
    CopyOffer offer = source.offer();
    attempt.verify(
        offer.manifest(),
        Map.copyOf(verified),
        checksums -> {
          verified.putAll(checksums);
          topUpOr(source, () -> attempt.installVerified(offer.manifest(), offer.cut()));
        });
  }

  private void topUpOr(Source source, Runnable otherwise) {
    if (isPassed(source.offer().cut())) {
      wholePasses++;
      ask(source.node(), 1);
    } else {
      otherwise.run();
    }
  }

  private void fetch(Source source, double pacedShare) {
    var listener =
        new CopyPass.Listener() {
          @Override
          public boolean isWanted() {
            return !attempt.replica.retired;
          }

          @Override
          public void onWritten(int bytes) {
            room.onWritten(attempt.replica, bytes);
            attempt.replica.copy = TileCopy.this;
          }

          @Override
          public void onWhole() {
            fetched.addAll(source.offer().files());
            topUpOr(source, () -> finish(source));
          }

          @Override
          public void onBroken(String why) {
            giveUp(why);
          }
        };
    new CopyPass(context, pace, source, folder, pacedShare, listener).start(fetched);
  }

  private void giveUp(String why) {
    attempt.onDisk(
        () -> {
          disk.delete(folder);
          return true;
        },
        _ -> attempt.fail(why));
  }
}
