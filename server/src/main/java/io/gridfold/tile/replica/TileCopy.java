package io.gridfold.tile.replica;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.peer.Peers;
import io.gridfold.store.IncomingFiles;
import io.gridfold.tile.TileFolders;
import io.gridfold.tile.TileMessage.AskCopy;
import io.gridfold.tile.TileMessage.CopyOffer;
import io.gridfold.tile.TileMessage.FileSize;
import io.gridfold.tile.replica.CopyPass.Source;
import java.util.Set;

/**
 * Copies those files of a peer's checkpoint that this node lacks. What the folder held goes only
 * once the copy beside it is verified, or the peer's, if the disk is short of room.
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
  private final String folder;
  private final IncomingFiles files;

  private long firstCut;
  private int wholePasses;

  /** A pass may take as long as so many bytes do at the pace. */
  private long mostPacedBytes;

  private record DiskUse(Set<String> present, long outdatedBytes, long freeBytes) {}

  TileCopy(
      Context context, Acquirer.Attempt attempt, CopyPace pace, CopyRoom room, CopyCheck check) {
    this.context = context;
    this.attempt = attempt;
    this.pace = pace;
    this.room = room;
    this.check = check;
    Replica replica = attempt.replica;
    folder = TileFolders.incoming(replica.tile.shape());
    files =
        replica.incoming != null
            ? replica.incoming
            : new IncomingFiles(context.env().disk(), folder, replica.folder());
    replica.incoming = files;
  }

  void start() {
    files.forgetChecks();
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
                attempt.fail(node + " has offered no copy");
              }
            });
  }

  private void take(Source source) {
    firstCut = isToppingUp() ? firstCut : source.offer().cut();
    attempt.onDisk(
        () ->
            new DiskUse(
                files.turnTo(source.offer().manifest()),
                files.outdatedBytes(),
                context.env().disk().freeBytes()),
        use -> begin(source, use));
  }

  private void begin(Source source, DiskUse use) {
    long bytes =
        source.offer().files().stream()
            .filter(file -> !use.present.contains(file.name()))
            .mapToLong(FileSize::bytes)
            .sum();
    switch (room.claim(attempt.replica, bytes, use.outdatedBytes, use.freeBytes)) {
      case BESIDE_THE_OLD -> fetch(source, use.present, pacedShare(bytes));
      case IN_PLACE_OF_THE_OLD ->
          check.verify(source.node(), attempt.replica.id(), sound -> makeRoom(source, sound));
      case NOT -> giveUp("the disk has no room for its " + bytes + " bytes");
    }
  }

  /**
   * The old files may have the only sound copy of what is damaged at the source. The attempt keeps
   * its turn meanwhile, so only a few tiles at a time are without files.
   */
  private void makeRoom(Source source, boolean sourceIsSound) {
    if (!sourceIsSound) {
      attempt.fail("its old files stay until a peer has verified its copy");
      return;
    }
    attempt.onDisk(
        () -> {
          files.deleteOutdated();
          return true;
        },
        _ -> ask(source.node(), 1));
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

  /** The buffer may pass the copy while it is verified too. */
  private void finish(Source source) {
    attempt.onDisk(
        files::verify,
        ownAreSound -> {
          if (ownAreSound) {
            topUpOr(source, () -> attempt.install(files, source.offer().cut()));
          } else {
            ask(source.node(), 1);
          }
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

  private void fetch(Source source, Set<String> present, double pacedShare) {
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
          public void onFetched(FileSize file) {
            files.onFetched(file.name());
            attempt.replica.lastSource = source.node();
          }

          @Override
          public void onWhole() {
            topUpOr(source, () -> finish(source));
          }

          @Override
          public void onBroken(String why) {
            attempt.fail(why);
          }

          @Override
          public void onDiskFull() {
            giveUp("the disk is full");
          }
        };
    new CopyPass(context, pace, source, folder, pacedShare, listener).start(present);
  }

  /** Other failures leave what has been fetched to the next attempt. */
  private void giveUp(String why) {
    attempt.onDisk(
        () -> {
          files.deleteFetched();
          return true;
        },
        _ -> attempt.fail(why));
  }
}
