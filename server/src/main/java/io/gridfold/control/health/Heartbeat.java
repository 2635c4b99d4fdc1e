package io.gridfold.control.health;

import io.gridfold.env.NodeId;
import io.gridfold.intake.gateway.TrafficSampler;
import io.gridfold.ledger.map.ChunkRun;
import io.gridfold.tile.replica.Holdings;
import io.gridfold.tile.replica.Loads;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's news for the leader.
 *
 * @param cut the cut whose map the holdings refer to
 * @param whole whether it now holds all its share of the ledger and of the buffer, but for chunks
 *     that no running node has
 * @param lackedChunks those of its share of the buffer that it does not have
 * @param loads sent about once a second, and null between
 * @param featureLevel the highest that its release understands
 * @param warnings what only the node itself can know
 * @param tokensDigest equal on nodes that accept the same tokens; 0 if it has none
 * @param erased the stages of passes of erasures that it has finished, by their cuts
 */
public record Heartbeat(
    NodeId node,
    long incarnation,
    long sequence,
    long cut,
    boolean ready,
    boolean whole,
    List<ChunkRun> lackedChunks,
    Holdings holdings,
    long freeBytes,
    long wallMillis,
    @Nullable Loads loads,
    List<TrafficSampler.Sample> samples,
    int featureLevel,
    List<String> warnings,
    long tokensDigest,
    List<Long> erased) {}
