package io.gridfold.sim.audit;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.cut.ChunkRef;
import io.gridfold.ledger.cut.CutLog;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.ChunkRun;
import io.gridfold.ledger.map.Gaps;
import io.gridfold.ledger.map.StreamInfo;
import io.gridfold.ledger.map.Tile;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Counts the durable copies of the chunks and tiles that one state of the ledger counts on. A
 * harmed disk counts as a copy, since the promises allow for its loss. The world owns it.
 *
 * @param holders the disks that have borne a node's name
 * @param faultDomain what fails together with a disk
 */
record CopyCount(
    LedgerView ledger,
    Function<NodeId, List<Holder>> holders,
    Function<Holder, String> faultDomain) {
  /** The cut that a replica's files must have reached, or 0 if the tile needs no files. */
  long neededCut(Tile tile) {
    long trimmed = ledger.cuts().trimmedTouch(tile.id());
    return switch (tile.stage()) {
      case PLANNED -> 0;
      case FIRST -> trimmed;
      case SUCCESSOR -> Math.max(trimmed, tile.bornAt());
    };
  }

  /** What is wrong if the tile has too few copies. */
  Optional<String> shortage(Tile tile, int copies) {
    return shortage(tile, neededCut(tile), copies);
  }

  /** What is wrong if too few of the tile's nodes have a cut, on whichever machines. */
  Optional<String> shortageOfNodes(Tile tile, long cut, int copies) {
    return new CopyCount(ledger, holders, Holder::toString).shortage(tile, cut, copies);
  }

  private Optional<String> shortage(Tile tile, long cut, int copies) {
    return cut == 0
        ? Optional.empty()
        : shortage(tile.replicas(), holder -> holder.hasTile(tile.id(), cut), copies)
            .map(where -> "cut " + cut + " of " + tile + where);
  }

  /** What is wrong if the chunk is in the buffer, has too few copies, and is not given up. */
  Optional<String> shortage(ChunkKey key, int copies) {
    CutLog.Progress progress = ledger.cuts().progress(key.stream());
    StreamInfo stream = ledger.map().stream(key.stream());
    return stream == null || key.index() < progress.trimmed() || key.index() >= progress.length()
        ? Optional.empty()
        : shortage(stream.replicas(), holder -> holder.hasChunk(key), copies)
            .filter(_ -> !isGivenUp(key))
            .map(where -> key + " of " + stream + where);
  }

  /** Whether an operator has accepted its loss, for each tile that it has rows of. */
  private boolean isGivenUp(ChunkKey key) {
    Gaps gaps = ledger.map().gaps();
    for (CutLog.Cut cut : ledger.cuts().after(0)) {
      for (ChunkRef chunk : cut.chunks()) {
        if (chunk.key().equals(key)) {
          return gaps.accepted().stream().anyMatch(one -> ChunkRun.anyHas(one.chunks(), key))
              && ledger.map().tiles().stream()
                  .filter(tile -> chunk.tiles().contains(tile.id()))
                  .allMatch(tile -> gaps.forgoes(tile.id(), cut.number(), key));
        }
      }
    }
    return false;
  }

  /** What is wrong with the first tile or chunk that has too few copies. */
  Optional<String> firstShortage(int copies) {
    return Stream.concat(
            ledger.map().tiles().stream().map(tile -> shortage(tile, copies)),
            chunksAfter(0).stream().map(key -> shortage(key, copies)))
        .flatMap(Optional::stream)
        .findFirst();
  }

  boolean mayYetCommit(ChunkKey key) {
    return ledger.map().isOpen(key.stream())
        && key.index() >= ledger.cuts().progress(key.stream()).length();
  }

  List<ChunkKey> chunksAfter(long cut) {
    return ledger.cuts().after(cut).stream()
        .flatMap(each -> each.chunks().stream())
        .map(ChunkRef::key)
        .toList();
  }

  private Optional<String> shortage(List<NodeId> nodes, Predicate<Holder> has, int copies) {
    var found = new TreeSet<String>();
    for (NodeId node : nodes) {
      for (Holder holder : holders.apply(node)) {
        if (found.size() < copies && (holder.isHarmed() || has.test(holder))) {
          found.add(faultDomain.apply(holder));
        }
      }
    }
    return found.size() == copies
        ? Optional.empty()
        : Optional.of(" is synced only on " + found + ", at cut " + ledger.cut());
  }
}
