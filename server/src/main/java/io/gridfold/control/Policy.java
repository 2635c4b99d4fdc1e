package io.gridfold.control;

/** One of the leader's duties toward the map. Called on the main loop, with no change in flight. */
interface Policy {
  void plan(Draft draft);
}
