/** What goes wrong during a run, always within what the promises cover. */
package io.gridfold.sim.fault;
