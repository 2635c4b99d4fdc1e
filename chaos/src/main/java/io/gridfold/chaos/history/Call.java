package io.gridfold.chaos.history;

/**
 * One request and how it ended. Times count from the start of the run, on one monotonic clock.
 *
 * @param status the HTTP status, or {@link #NO_REPLY}
 * @param cut the cut of the reply, or {@link #NO_CUT}
 * @param error the error's body or the failure's cause; empty after a success
 */
public record Call(
    String node, long startMicros, long endMicros, int status, long cut, String error) {
  public static final int NO_REPLY = 0;
  public static final long NO_CUT = -1;

  public boolean ok() {
    return status == 200;
  }

  /** Whether the node promised that the request changed nothing. */
  public boolean refused() {
    return status >= 400 && status < 500;
  }

  /** Whether its connection was older than a deletion or a longer retention. */
  public boolean cameByOldConnection() {
    return status == 503 && error.contains("since this connection was last used");
  }

  /** Whether the node vouched for the state of the store: 404 is an answer too. */
  public boolean answered() {
    return ok() || status == 404;
  }
}
