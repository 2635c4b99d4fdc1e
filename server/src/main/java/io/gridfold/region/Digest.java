package io.gridfold.region;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** 128 bits that stand for some numbers, as a key to what has been worked out from them. */
public record Digest(long high, long low) {
  public static Digest of(long... words) {
    var bytes = ByteBuffer.allocate(Long.BYTES * words.length);
    bytes.asLongBuffer().put(words);
    try {
      var hash = ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes.array()));
      return new Digest(hash.getLong(), hash.getLong());
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** Stands for these numbers together with some of another kind. */
  public Digest with(Digest other) {
    return new Digest(high + other.high, low + other.low);
  }
}
