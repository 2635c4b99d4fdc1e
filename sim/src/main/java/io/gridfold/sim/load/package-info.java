/**
 * Overload on limited cores: a scaled-down copy of the load benchmark, and the scenarios in which
 * real nodes collapse.
 */
package io.gridfold.sim.load;
