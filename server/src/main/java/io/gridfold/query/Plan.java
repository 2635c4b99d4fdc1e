package io.gridfold.query;

import io.gridfold.tile.TileMessage.Share;
import java.util.ArrayList;
import java.util.List;

/** The shares that a question still lacks at a fresh cut. Each share's number is its place here. */
record Plan(long cut, List<Share> shares) {
  /** What is left of the plan when only these shares have no answer. */
  Plan only(List<Share> unanswered) {
    var left = new ArrayList<Share>(unanswered.size());
    for (Share share : unanswered) {
      left.add(new Share(left.size(), share.tile(), share.clip(), share.part()));
    }
    return new Plan(cut, left);
  }
}
