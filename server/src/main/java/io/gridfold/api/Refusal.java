package io.gridfold.api;

/** Why a request got no answer. The message names the cause, for the client to read. */
public sealed class Refusal extends RuntimeException {
  /** What the client may conclude. */
  public enum Reason {
    /** No such dataset or node. */
    NOT_FOUND,
    /** The request cannot be met, such as one dataset too many. Nothing was stored. */
    INVALID,
    /** The write is more than some node's memory takes. Nothing was stored. */
    TOO_LARGE,
    /** It was sent before an admin command that it might undo. Nothing was stored. */
    OUTDATED,
    /** The dataset exists, with another retention than the request would give it. */
    CONFLICT,
    /** It would drop readings of a dataset that a command has named since it was decided on. */
    OVERTAKEN,
    /** It would drop readings, and does not name the admin cut that it is meant for. */
    ADMIN_CUT_REQUIRED,
    /** Overloaded or out of disk. Nothing was stored. */
    OVERLOADED,
    /** No majority or no whole answer in time. A write counts whole or not at all. */
    UNAVAILABLE,
    /** A read has met a fault in this program. */
    FAILED
  }

  /**
   * The request was read with other tags or measurements than its dataset has, and must be read
   * again.
   */
  public static final class TagsChanged extends Refusal {
    /** The lowest cut that may have stored its rows, or {@link Long#MAX_VALUE} if none can. */
    public final long earliestCut;

    public TagsChanged() {
      this(Long.MAX_VALUE);
    }

    public TagsChanged(long earliestCut) {
      super(
          Reason.UNAVAILABLE,
          "the dataset's measurements or tags have just changed; send the request again");
      this.earliestCut = earliestCut;
    }
  }

  private final Reason reason;

  public Refusal(Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  public static Refusal failedRead() {
    return new Refusal(Reason.FAILED, "a node failed on this request; its log says why");
  }

  public Reason reason() {
    return reason;
  }
}
