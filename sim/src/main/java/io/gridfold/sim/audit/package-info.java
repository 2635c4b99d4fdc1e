/**
 * Invariants on what the disks hold, checked as the run goes. They read only what would survive a
 * power loss, with the code that a starting node uses. Start at {@link
 * io.gridfold.sim.audit.Audit}.
 */
package io.gridfold.sim.audit;
