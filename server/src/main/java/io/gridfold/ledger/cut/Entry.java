package io.gridfold.ledger.cut;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.NodeId;
import io.gridfold.env.Stored;
import io.gridfold.ledger.map.Change;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One command of the ledger. Its place in the sequence is its cut. Chunks apply before the change.
 *
 * @param writer the leader's process
 * @param after the newest entry that the leader knew. That is the one before this, unless an
 *     earlier proposal was still on its way. Null in entries of releases before 0.5.0
 * @param atMillis by the leader's clock. It serves only to tell when lost writes came, and how far
 *     a returning replica is behind
 */
public record Entry(
    @JsonProperty("leader") NodeId leader,
    @JsonProperty("writer") long writer,
    @JsonProperty("after") Chain.@Nullable Link after,
    @JsonProperty("at") long atMillis,
    @JsonProperty("chunks") List<ChunkRef> chunks,
    @JsonProperty("change") @Nullable Change change) {

  /** Whether it may come next in a ledger. */
  boolean continues(Chain chain) {
    return after == null
        ? chain.hash() == 0
        : after.cut() <= chain.cut() && !chain.contradicts(after);
  }

  /** The bytes that the ledger stores and passes on. */
  public byte[] encode() {
    return Stored.encode(this, Stored.NEWEST_VERSION);
  }
}
