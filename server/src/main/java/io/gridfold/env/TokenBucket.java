package io.gridfold.env;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Earns tokens at a steady rate, and saves up to a limit. It begins full, and may go into debt by
 * any amount, so nothing is too large for it. Any thread may call, and none waits.
 */
public final class TokenBucket {
  private final double tokenNanos;
  private final long mostSavedNanos;

  /** When all that was taken will have been earned. */
  private final AtomicLong paidAtNanos;

  public TokenBucket(double tokensPerSecond, double mostSaved, long nowNanos) {
    tokenNanos = Tuning.SECONDS / tokensPerSecond;
    mostSavedNanos = nanosFor(mostSaved);
    paidAtNanos = new AtomicLong(nowNanos - mostSavedNanos);
  }

  /** How long it takes to earn so many. */
  public long nanosFor(double tokens) {
    return Math.round(tokens * tokenNanos);
  }

  /** Takes tokens if it has saved that many. */
  public boolean takeSaved(double tokens, long nowNanos) {
    long mostDebtNanos = -nanosFor(tokens);
    return take(tokens, mostDebtNanos, nowNanos) <= mostDebtNanos;
  }

  /** Takes tokens whatever its debt, and says how long its earlier debt will last, or 0. */
  public long borrow(double tokens, long nowNanos) {
    return Math.max(0, take(tokens, Long.MAX_VALUE, nowNanos));
  }

  /** Adds tokens that were earned by something other than time. */
  public void give(double tokens, long nowNanos) {
    take(-tokens, Long.MAX_VALUE, nowNanos);
  }

  /**
   * Takes tokens unless its debt will last longer than {@code mostDebtNanos}.
   *
   * @return how long its debt was to last before this call. Savings count as a negative debt
   */
  public long take(double tokens, long mostDebtNanos, long nowNanos) {
    while (true) {
      long paidAt = paidAtNanos.get();
      long debtNanos = Math.max(paidAt - nowNanos, -mostSavedNanos);
      if (debtNanos > mostDebtNanos
          || paidAtNanos.compareAndSet(paidAt, nowNanos + debtNanos + nanosFor(tokens))) {
        return debtNanos;
      }
    }
  }
}
