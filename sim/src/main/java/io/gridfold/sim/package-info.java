/**
 * Whole clusters of production nodes in one thread, under seeded faults, with every answer checked.
 * {@link io.gridfold.sim.Simulation} is one seed.
 */
package io.gridfold.sim;
