package io.gridfold.env;

import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * A node's whole outside world. An exception that escapes a task on any of these executors stops
 * the node. Pools may run tasks in any order and at once.
 *
 * @param loop owns all protocol state, and never blocks
 * @param consensusLoop owns the Raft member, and blocks on its log
 * @param foreground the feed, which never gives way: slicing and applying cuts
 * @param folding putting new rows in the hot index, which must call {@link Turn#giveWay}
 * @param heavy large queries and exports, which must too
 * @param catchUp slicing and applying for a replica that has yet to draw level, which must too
 * @param background work that nobody waits for, which must too: building and scrubbing
 * @param io short blocking calls to the disk
 * @param random for the main loop only; other threads take a seed from it
 * @param wallClock for retention, pacing and display only; no promise depends on it
 * @param queryLoops small queries
 */
public record Env(
    Loop loop,
    Loop consensusLoop,
    Executor foreground,
    Executor folding,
    Executor heavy,
    Executor catchUp,
    Executor background,
    Executor io,
    Network network,
    Disk disk,
    Voucher voucher,
    RandomGenerator random,
    InstantSource wallClock,
    Meters meters,
    QueryLoops queryLoops) {}
