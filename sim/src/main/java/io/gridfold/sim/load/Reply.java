package io.gridfold.sim.load;

/** How one attempt ended: with 200, 429, 503, or no reply. */
enum Reply {
  DONE,
  OVERLOADED,
  UNAVAILABLE,
  SILENT
}
