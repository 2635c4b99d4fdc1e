package io.gridfold.node.folder;

import static io.gridfold.node.folder.FolderPart.INTAKE;
import static io.gridfold.node.folder.FolderPart.LEDGER;
import static io.gridfold.node.folder.FolderPart.TILES;

import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.Tuning;
import io.gridfold.intake.log.IntakeLog;
import io.gridfold.intake.log.Provenance;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.Chain;
import io.gridfold.ledger.cut.ChainBase;
import io.gridfold.ledger.cut.Losses;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.node.folder.FolderPart.Note;
import io.gridfold.store.Origin;
import io.gridfold.store.StoredTile;
import io.gridfold.tile.TileFolders;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a folder against the ledger that has registered its start, before anything in it is
 * deleted, overwritten or served. A part with the registration's stamp is the one that this ledger
 * last knew. Of any other part, only what its note proves to be of this fork stays, and the rest is
 * {@link SetAside set aside}. Owned by the main loop.
 */
public final class FolderCheck {
  private static final Logger LOG = LoggerFactory.getLogger(FolderCheck.class);
  private static final String WHY = "These files lacked the stamp of the node's last start.";

  private final Context context;
  private final Inventory found;
  private final FolderKeeper keeper;
  private final StampKeeper stampKeeper;
  private final IntakeLog log;
  private @Nullable Long registeredStamp;

  public FolderCheck(
      Context context,
      Inventory found,
      FolderKeeper keeper,
      StampKeeper stampKeeper,
      IntakeLog log) {
    this.context = context;
    this.found = found;
    this.keeper = keeper;
    this.stampKeeper = stampKeeper;
    this.log = log;
  }

  /**
   * The stamp to register with, after the registration that the view now shows. The new one vouches
   * for every part, so it is used only if all have the previous one. Otherwise the previous one
   * stays: a crash then changes no verdict, and a part that was merely not mounted still fits. It
   * also stays over further starts, for as long as that part may have lost readings.
   */
  public long stampToRegister() {
    long own = context.view().bootNonce();
    if (registeredStamp != null) {
      return registeredStamp;
    }
    if (!(context.map().node(context.self()) instanceof NodeInfo last) || last.incarnation() == 0) {
      // The ledger vouches for no part, so take one that no part has.
      return ~own;
    }
    boolean whole =
        Stream.of(FolderPart.values()).allMatch(part -> found.stamps().fits(part, last.stamp()));
    return whole && found.stamped() && !new Losses(context.view()).mayHaveHeld(context.self())
        ? own
        : last.stamp();
  }

  /**
   * Call it whenever the view advances. Once the start has registered, the node either stops or is
   * given the tiles that stay.
   */
  public void wake(Consumer<List<TileFolders.Found>> then) {
    if (registeredStamp != null
        || context.view().registeredAt() == 0
        || !(context.map().node(context.self()) instanceof NodeInfo self)) {
      return;
    }
    long stamp = self.stamp();
    registeredStamp = stamp;
    boolean alone = context.map().header().voters().current().equals(List.of(context.self()));
    Optional<String> unknown =
        found.beyond(context.view()).or(() -> otherCut(stamp)).or(() -> beyondUpgrade(stamp));
    List<TileFolders.Found> doubtfulTiles =
        found.tiles().stream().filter(tile -> !stays(tile, stamp)).toList();
    boolean doubtfulIntake = !fits(INTAKE, stamp) && !isIntakeProven();
    List<String> doubtfulFiles =
        found.bufferFiles().entrySet().stream()
            .filter(file -> doubtfulIntake || isForeign(file.getKey(), file.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    Optional<String> firstDoubt =
        doubtfulTiles.stream()
            .map(TileFolders.Found::folder)
            .findFirst()
            .or(() ->
                doubtfulIntake
                    ? Optional.of(INTAKE.folder)
                    : doubtfulFiles.stream().filter(log::hasCommitted).findFirst());
    if (!alone && !fits(LEDGER, stamp) && isOfOtherFork(LEDGER)) {
      keeper.disown();
    } else if (unknown.isPresent()) {
      keeper.condemn("this folder has " + unknown.orElseThrow());
    } else if (alone && firstDoubt.isPresent()) {
      keeper.stop(
          ("this folder is damaged, or has parts of two copies: '%s' lacks the stamp of the last start that the"
                  + " ledger knows, and no other node has its readings. Put back one whole folder")
              .formatted(firstDoubt.orElseThrow()));
    } else {
      List<TileFolders.Found> kept =
          found.tiles().stream().filter(tile -> stays(tile, stamp)).toList();
      setAside(
          doubtfulTiles,
          doubtfulFiles,
          () ->
              stampKeeper.start(
                  stamp,
                  found.unnamedFilesBut(doubtfulFiles),
                  () -> found.stamps().listedFiles() != null || log.hasItsShare(),
                  () -> then.accept(kept)));
    }
  }

  /** A tile of another fork may have been copied into a part that has the stamp. */
  private boolean stays(TileFolders.Found tile, long stamp) {
    boolean foreign =
        found.ages().get(tile) instanceof StoredTile.Age age && isForeign(age.origin());
    return !foreign && (fits(TILES, stamp) || isProven(tile));
  }

  private boolean isForeign(@Nullable Origin origin) {
    return origin != null && context.view().chain().lacksEntry(origin.cut(), origin.writer());
  }

  private boolean isForeign(String path, Provenance file) {
    return switch (file) {
      case Provenance.Named(long cut, long writer) -> isForeign(new Origin(cut, writer));
      case Provenance.Unnamed(int crc) -> found.stamps().isUnlisted(path, crc);
      case Provenance.Empty _ -> false;
    };
  }

  private boolean fits(FolderPart part, long stamp) {
    return stamp == context.view().bootNonce() || found.stamps().fits(part, stamp);
  }

  private boolean isOfOtherFork(FolderPart part) {
    return found.stamps().chainOf(part).partsFrom(context.view().chain());
  }

  /** A start that this ledger registered was in no trial, so the ledger has lost what it saw. */
  private Optional<String> otherCut(long stamp) {
    return Stream.of(FolderPart.values())
        .filter(part -> fits(part, stamp) && isOfOtherFork(part))
        .map(part -> "another cut " + found.stamps().chainOf(part).cut())
        .findFirst();
  }

  /** What an earlier release wrote here, under a number that the ledger only used afterwards. */
  private Optional<String> beyondUpgrade(long stamp) {
    if (!(context.view().upgrade() instanceof ChainBase upgrade) || hasPassedBefore(stamp)) {
      return Optional.empty();
    }
    long cut = found.tileCut();
    if (isOfEarlierRelease(TILES, stamp) && cut > upgrade.cut()) {
      return Optional.of("another cut " + cut);
    }
    return isOfEarlierRelease(INTAKE, stamp) && found.stream() >= upgrade.nextStream()
        ? Optional.of("readings of another stream " + found.stream())
        : Optional.empty();
  }

  /** Only a folder that has passed gets files that name an entry, so its notes may be lost. */
  private boolean hasPassedBefore(long stamp) {
    Chain chain = context.view().chain();
    boolean byTile =
        found.ages().values().stream()
            .anyMatch(age ->
                age.origin() instanceof Origin(long cut, long writer)
                    && chain.hasEntry(cut, writer));
    boolean byBuffer =
        found.bufferFiles().values().stream()
            .anyMatch(file ->
                file instanceof Provenance.Named(long cut, long writer)
                    && chain.hasEntry(cut, writer));
    return (byTile && fits(TILES, stamp)) || (byBuffer && fits(INTAKE, stamp));
  }

  /** A start leaves its stamp before this check, but a note only once the folder has passed. */
  private boolean isOfEarlierRelease(FolderPart part, long stamp) {
    return fits(part, stamp) && found.stamps().chainOf(part).cut() == 0;
  }

  /**
   * The note proves what is no later than itself, even if the chain has forgotten who wrote that. A
   * tile at cut 0 has no manifest, which may be the first of its files to have been moved.
   */
  private boolean isProven(TileFolders.Found tile) {
    Chain chain = context.view().chain();
    if (!(found.stamps().noteHeldBy(chain, TILES) instanceof Note note)
        || !(found.ages().get(tile) instanceof StoredTile.Age age)
        || age.cut() == 0) {
      return false;
    }
    return age.origin() instanceof Origin(long cut, long writer)
        ? cut <= note.chain().cut() || chain.hasEntry(cut, writer)
        : age.cut() <= note.chain().cut();
  }

  /** One process writes all of a stream, so its chunks are the same in every fork that has it. */
  private boolean isIntakeProven() {
    return found.stream() == 0
        || (found.stamps().noteHeldBy(context.view().chain(), INTAKE) instanceof Note note
            && found.stream() < note.nextStream());
  }

  private void setAside(List<TileFolders.Found> tiles, List<String> intake, Runnable then) {
    context
        .loop()
        .offload(
            context.env().io(),
            () -> move(tiles, intake),
            hadRoom -> {
              if (!hadRoom) {
                LOG.warn("Not ready: the disk has no room to set files aside.");
                context.loop().schedule(Tuning.SECONDS, () -> setAside(tiles, intake, then));
                return;
              }
              if (!intake.isEmpty() || !tiles.isEmpty()) {
                LOG.warn(
                    "{} has set aside {} tiles{}. {}",
                    context.self(),
                    tiles.size(),
                    intake.isEmpty() ? "" : " and " + intake.size() + " files of its intake buffer",
                    WHY);
              }
              log.forgetFound(intake);
              then.run();
            });
  }

  private boolean move(List<TileFolders.Found> tiles, List<String> intake) {
    Disk disk = context.env().disk();
    try {
      SetAside.move(disk, TILES, tiles.stream().map(TileFolders.Found::folder).toList(), WHY);
      SetAside.move(disk, INTAKE, intake, WHY);
      return true;
    } catch (DiskFullException _) {
      return false;
    }
  }
}
