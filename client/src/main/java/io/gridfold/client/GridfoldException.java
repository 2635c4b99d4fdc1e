package io.gridfold.client;

import org.jspecify.annotations.Nullable;

/** A call that failed, after any retries. The message names the cause. */
public final class GridfoldException extends RuntimeException {
  private final int status;

  GridfoldException(int status, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.status = status;
  }

  /** The HTTP status of the last reply, or 0 if there was none. */
  public int status() {
    return status;
  }

  /** Whether the same call may succeed later. If not, the request itself is wrong. */
  public boolean isTransient() {
    return status == 0 || status == 408 || status == 429 || status >= 500;
  }

  static GridfoldException interrupted(InterruptedException e) {
    Thread.currentThread().interrupt();
    return new GridfoldException(0, "interrupted while waiting for the cluster", e);
  }
}
