/**
 * A seeded, single-threaded stand-in for everything in {@link io.gridfold.env.Env}, with its
 * faults. It knows nothing of what the hosts run. Start at {@link io.gridfold.sim.world.World}.
 */
package io.gridfold.sim.world;
