package io.gridfold.env;

/** The folder is sound, but not for this node or this release. It stops the node. */
public final class UnusableFolderException extends IllegalArgumentException {
  private final String advice;

  /** The advice is a sentence for the operator, with no full stop. */
  public UnusableFolderException(String problem, String advice) {
    super(problem);
    this.advice = advice;
  }

  public static UnusableFolderException ofLaterRelease(String problem) {
    return new UnusableFolderException(
        problem + "; a later release wrote this", "Run that release on this folder");
  }

  public String advice() {
    return advice;
  }
}
