package io.gridfold.sim.world;

import io.gridfold.env.Loop;
import io.gridfold.env.QueryLoops;
import java.util.concurrent.Executor;

/** What runs a process's tasks, by the names that {@link io.gridfold.env.Env} has for them. */
record Executors(
    Loop loop,
    Loop consensusLoop,
    Executor foreground,
    Executor folding,
    Executor heavy,
    Executor catchUp,
    Executor background,
    Executor io,
    QueryLoops queryLoops) {}
