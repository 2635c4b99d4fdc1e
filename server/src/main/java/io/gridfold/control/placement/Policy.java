package io.gridfold.control.placement;

/** One of the leader's duties toward the map. Called on the main loop, with no change in flight. */
public interface Policy {
  void plan(Draft draft);
}
