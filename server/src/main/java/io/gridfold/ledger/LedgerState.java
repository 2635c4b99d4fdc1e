package io.gridfold.ledger;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.NodeId;
import io.gridfold.env.Stored;
import org.jspecify.annotations.Nullable;

/**
 * What the entries so far add up to. Every copy is the same at the same cut. One loop owns each.
 */
final class LedgerState {
  /** A snapshot. */
  record Image(
      @JsonProperty("cut") long cut,
      @JsonProperty("leader") @Nullable NodeId leader,
      @JsonProperty("map") Change map,
      @JsonProperty("cuts") CutLog.Image cuts) {
    byte[] encode() {
      return Stored.encode(this, map.formatVersion());
    }
  }

  final ClusterMap map = new ClusterMap();
  final CutLog cuts;
  long cut;
  @Nullable NodeId leader;

  LedgerState() {
    cuts = new CutLog();
  }

  LedgerState(Image image) {
    cut = image.cut;
    leader = image.leader;
    map.apply(image.map);
    cuts = new CutLog(image.cuts);
  }

  void apply(Entry entry) {
    cut++;
    leader = entry.leader();
    cuts.append(cut, entry.chunks(), map);
    Change change = entry.change();
    if (change != null && change.cut() == cut) {
      map.apply(change);
      cuts.apply(change);
      map.removeStreams(cuts::forgetIfSpent);
    }
  }

  Image image() {
    return new Image(cut, leader, map.image(), cuts.image());
  }
}
