/**
 * The drill that stops each party at each step of a join, a drain, a repair and a hand-over of the
 * ledger. {@link io.gridfold.sim.steps.StepDrill} lists the trials, and each is a world of its own.
 */
package io.gridfold.sim.steps;
