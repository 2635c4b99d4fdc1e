package io.gridfold.bench.load;

import io.gridfold.bench.oracle.Answer;
import java.util.List;
import java.util.function.Supplier;

/** How one attempt ended. */
public sealed interface Reply {
  /**
   * It worked.
   *
   * @param earliestCut the lowest cut that may hold a write, which is its own unless it says so
   * @param windows reads a query's windows; called only for the answers that are checked
   */
  record Done(long cut, long earliestCut, Supplier<List<Answer.Window>> windows) implements Reply {
    public Done(long cut, Supplier<List<Answer.Window>> windows) {
      this(cut, cut, windows);
    }
  }

  /**
   * It did not.
   *
   * @param status the HTTP status, {@link #SILENT} or {@link #SHED}
   * @param retryAfterSeconds how long the store asks the client to wait, or 0
   */
  record Failed(int status, String cause, int retryAfterSeconds) implements Reply {
    /** No reply came. */
    public static final int SILENT = 0;

    /** A client that does not queue had no free connection. */
    public static final int SHED = -1;

    public Failed(int status, String cause) {
      this(status, cause, 0);
    }

    String how() {
      return switch (status) {
        case SILENT -> "no reply";
        case SHED -> "shed";
        default -> "" + status;
      };
    }

    boolean overloaded() {
      return status == 429;
    }

    /** Whether sending it again would get the same reply. */
    boolean permanent() {
      return status >= 400 && status < 500 && status != 408 && !overloaded();
    }
  }
}
