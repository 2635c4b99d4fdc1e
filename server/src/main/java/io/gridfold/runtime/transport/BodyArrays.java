package io.gridfold.runtime.transport;

/**
 * Lends the arrays in which frames are put together, and keeps the largest for the next frame. A
 * new one for each would double the garbage that rows make on arrival. Owned by a lane's loop.
 */
final class BodyArrays {
  private static final byte[] NONE = {};

  private final long mostKeptBytes;
  private byte[] kept = NONE;

  BodyArrays(long mostKeptBytes) {
    this.mostKeptBytes = mostKeptBytes;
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
