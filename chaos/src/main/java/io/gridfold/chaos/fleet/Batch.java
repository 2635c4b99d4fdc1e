package io.gridfold.chaos.fleet;

import org.jspecify.annotations.Nullable;

/**
 * Names a set of readings that is always sent together, and that no other batch shares.
 *
 * @param id unique within the dataset
 * @param timeMs the time of its beacon, near which most of its readings lie
 * @param awkward whether it favours poles, the antimeridian, round positions, huge values and old
 *     dates over city traffic
 * @param crowd where part of its city traffic is, if anywhere
 * @param tagged whether its readings have tags
 */
public record Batch(
    String dataset,
    int id,
    long timeMs,
    int rows,
    boolean awkward,
    @Nullable Crowd crowd,
    boolean tagged) {}
