package io.gridfold.ledger;

import io.gridfold.env.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One command of the ledger. Its place in the sequence is its cut. Chunks apply before the change.
 */
public record Entry(NodeId leader, List<ChunkRef> chunks, @Nullable Change change) {}
