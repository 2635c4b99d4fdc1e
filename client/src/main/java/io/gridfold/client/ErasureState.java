package io.gridfold.client;

import tools.jackson.databind.JsonNode;

/**
 * How far an erasure has come. A cut is 0 until it has been.
 *
 * @param state {@code pending}, {@code done} or {@code lifted}
 * @param cut later writes store none of its readings
 * @param doneCut from it on, they are in no answer and in no running node's files
 * @param liftedCut later writes store them again
 */
public record ErasureState(String id, String state, long cut, long doneCut, long liftedCut) {
  static ErasureState of(JsonNode reply) {
    return new ErasureState(
        reply.path("id").asString(),
        reply.path("state").asString(),
        reply.path("cut").asLong(0),
        reply.path("done_cut").asLong(0),
        reply.path("lifted_cut").asLong(0));
  }

  public boolean isPending() {
    return doneCut == 0;
  }
}
