package io.gridfold.admission;

import io.gridfold.env.FadingMean;

/**
 * The bytes that one stage of the write path may have outstanding with the next: as many as came
 * back lately. So the queue between them takes about that long to pass, whatever their speed, and
 * the credit grows for as long as bytes come back sooner. Owned by the main loop.
 */
public final class Credit {
  private final long leastBytes;
  private long queueNanos;
  private long spentBytes;

  /** All that has come back, which fades in spans of {@link #queueNanos}. */
  private final FadingMean returnedBytes = new FadingMean(1);

  private long fadedAtNanos;

  public Credit(long leastBytes, long queueNanos, long nowNanos) {
    this.leastBytes = leastBytes;
    this.queueNanos = queueNanos;
    fadedAtNanos = nowNanos;
  }

  public void setQueueNanos(long nanos) {
    queueNanos = nanos;
  }

  public void spend(long bytes) {
    spentBytes += bytes;
  }

  /**
   * Takes back bytes that the next stage has dealt with. Late ones earn less, or a lump that came
   * back in one piece would go round for ever, however long it took.
   */
  public void earn(long bytes, long tookNanos, long nowNanos) {
    fade(nowNanos);
    double share = (double) queueNanos / (double) Math.max(queueNanos, tookNanos);
    returnedBytes.set(returnedBytes.get() + share * (double) bytes);
    spentBytes -= bytes;
  }

  /** Takes back bytes that were given up, and so say nothing of the next stage's speed. */
  public void writeOff(long bytes) {
    spentBytes -= bytes;
  }

  /** The share of the credit that is spent. Anything may go while it is under 1. */
  public double spentShare(long nowNanos) {
    fade(nowNanos);
    return (double) spentBytes / Math.max((double) leastBytes, returnedBytes.get());
  }

  /** Whether so many more bytes stay within the credit. Any number does while none is spent. */
  public boolean covers(long bytes, long nowNanos) {
    fade(nowNanos);
    return spentBytes == 0
        || spentBytes + bytes <= Math.max((double) leastBytes, returnedBytes.get());
  }

  private void fade(long nowNanos) {
    returnedBytes.add(0, (double) (nowNanos - fadedAtNanos) / (double) queueNanos);
    fadedAtNanos = nowNanos;
  }
}
