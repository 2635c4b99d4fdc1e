package io.gridfold.chaos.history;

import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.history.Part.Summary;
import java.math.BigInteger;

/** Adds up readings exactly, for up to 2^31 of them. Owned by one thread at a time. */
public final class Tally {
  private long count;
  private long sumHigh;
  private long sumLow;
  private long minE6 = Long.MAX_VALUE;
  private long maxE6 = Long.MIN_VALUE;
  private long fingerprint;

  public void add(Row row) {
    add(row.valueE6(), row.fingerprint());
  }

  public void add(long valueE6, long rowFingerprint) {
    count++;
    sumHigh += valueE6 >> 32;
    sumLow += valueE6 & 0xFFFF_FFFFL;
    minE6 = Math.min(minE6, valueE6);
    maxE6 = Math.max(maxE6, valueE6);
    fingerprint += rowFingerprint;
  }

  public void add(Tally other) {
    count += other.count;
    sumHigh += other.sumHigh;
    sumLow += other.sumLow;
    minE6 = Math.min(minE6, other.minE6);
    maxE6 = Math.max(maxE6, other.maxE6);
    fingerprint += other.fingerprint;
  }

  public long count() {
    return count;
  }

  /** The sum's lowest 64 bits. */
  public long wrappedSum() {
    return (sumHigh << 32) + sumLow;
  }

  public Summary summary(boolean withFingerprint) {
    if (count == 0) {
      return Summary.EMPTY;
    }
    BigInteger sumE6 = BigInteger.valueOf(sumHigh).shiftLeft(32).add(BigInteger.valueOf(sumLow));
    return new Summary(count, sumE6, minE6, maxE6, withFingerprint ? fingerprint : 0);
  }
}
