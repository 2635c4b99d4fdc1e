package io.gridfold.tile.replica;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import io.gridfold.store.IncomingFiles;
import io.gridfold.tile.TileFolders;
import io.gridfold.tile.follow.Follower;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A tile that the map gives this node, whether or not it holds it yet. Owned by the main loop. */
public final class Replica {
  /** Added to by the threads that answer queries. */
  public final AtomicLong queryNanos = new AtomicLong();

  public Tile tile;

  /** The tile's box, less what retention has dropped. Only this much is sure to be whole. */
  public Box kept;

  /** Null until the rows are there. */
  public @Nullable Follower follower;

  /** Whether a task is using the folder to fill, close or delete it. */
  boolean busy;

  /** Whether it has been woken since the last report of the loads. */
  boolean used;

  /** Whether the map has taken the tile away. */
  boolean retired;

  /** Whether the folder's own files have been tried, or are known to be no good. */
  boolean triedOwnFiles;

  /** The cut at which its own files stalled, while it seeks a copy that is past that. Else 0. */
  long stalledAt;

  /** What was last found wrong with its files. */
  @Nullable DamagedFileException damage;

  /** Files that no store can open may have rows up to this cut. It is 0 if there are none. */
  long damagedThrough;

  /** The damaged store's checkpoint, if no peer has the tile. Mappings outlive deleted files. */
  @Nullable HeldCheckpoint mapped;

  /** Whether its files were lately found whole, for the sake of a move. */
  boolean verified;

  long verifiedAtNanos;

  /** The peers that it has asked for a copy, since it last had asked them all. */
  final List<NodeId> askedSources = new ArrayList<>(0);

  /** The peer that sent its last files. It is asked first, since another's files would differ. */
  @Nullable NodeId lastSource;

  /** What its attempts at a copy have fetched so far. */
  @Nullable IncomingFiles incoming;

  /** The copy that is under way, from its first bytes on. */
  @Nullable TileCopy copy;

  /** The tails of its hand-over, while that is under way. */
  long takenOverBytes;

  int attempts;
  long retryAtNanos;

  Replica(Tile tile, long nowNanos) {
    this.tile = tile;
    this.kept = tile.box();
    this.retryAtNanos = nowNanos;
  }

  /** A folder that the map does not give this node, as a replica that is already retired. */
  static Replica stray(TileFolders.Found found) {
    var shape = new Shape(found.tile(), found.dataset(), 0, Box.ALL);
    var stray = new Replica(new Tile(shape, Tile.Stage.PLANNED, 0, 0, List.of(), List.of()), 0);
    stray.retired = true;
    return stray;
  }

  void releaseMapped() {
    if (mapped != null) {
      mapped.hold().close();
      mapped = null;
    }
  }

  boolean hasNoPeer() {
    return tile.holders().size() == 1;
  }

  public int id() {
    return tile.id();
  }

  String folder() {
    return TileFolders.of(tile.shape());
  }
}
