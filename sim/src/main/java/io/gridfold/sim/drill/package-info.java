/**
 * Named scenarios with a steady fleet: a hot cell, crashing and stopped merging, and large sizes.
 */
package io.gridfold.sim.drill;
