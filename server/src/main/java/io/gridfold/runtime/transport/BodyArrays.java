package io.gridfold.runtime.transport;

import io.gridfold.env.MemoryQueue;

/**
 * Lends the arrays in which frames are put together, and keeps the largest for the next frame. A
 * new one for each would double the garbage that rows make on arrival. Owned by a lane's loop.
 */
final class BodyArrays {
  private static final byte[] NONE = {};

  private final long mostKeptBytes;
  private final MemoryQueue room;
  private byte[] kept = NONE;

  /** How many connections are waiting for room. */
  int waiting;

  /** The frames that are arriving may take {@code roomBytes}, or more with one outsize frame. */
  BodyArrays(long mostKeptBytes, long roomBytes) {
    this.mostKeptBytes = mostKeptBytes;
    room = new MemoryQueue(roomBytes, roomBytes / 4 * 3);
  }

  /** One connection's part of that room. */
  MemoryQueue.Claim newClaim() {
    return room.new Claim();
  }

  /** An array of at least this length, with any content. */
  byte[] take(int bytes) {
    if (kept.length < bytes) {
      return new byte[bytes];
    }
    byte[] taken = kept;
    kept = NONE;
    return taken;
  }

  /** Nothing may read the array afterwards. */
  void giveBack(byte[] array) {
    if (array.length > kept.length && array.length <= mostKeptBytes) {
      kept = array;
    }
  }
}
