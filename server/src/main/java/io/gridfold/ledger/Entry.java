package io.gridfold.ledger;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.NodeId;
import io.gridfold.env.Stored;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One command of the ledger. Its place in the sequence is its cut. Chunks apply before the change.
 */
public record Entry(
    @JsonProperty("leader") NodeId leader,
    @JsonProperty("chunks") List<ChunkRef> chunks,
    @JsonProperty("change") @Nullable Change change) {
  /** The bytes that the ledger stores and passes on. */
  public byte[] encode() {
    return Stored.encode(this, change == null ? Stored.FIRST_VERSION : change.formatVersion());
  }
}
