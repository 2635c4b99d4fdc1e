package io.gridfold.api;

/**
 * What a node knows of when a change was sent.
 *
 * @param adminCut the one that its client named, or {@link Changes#ANY_ADMIN_CUT}
 * @param connectionCut an admin cut that had passed before its connection could carry it
 * @param meantAtCut the admin cut at which its client decided on it, or {@link
 *     Changes#ANY_ADMIN_CUT}
 * @param countsOnExpiry whether its client takes it for void some seconds after it has failed
 */
public record Sending(long adminCut, long connectionCut, long meantAtCut, boolean countsOnExpiry) {
  public Sending(long adminCut, long connectionCut, long meantAtCut) {
    this(adminCut, connectionCut, meantAtCut, false);
  }

  /** A change that came by no connection. */
  public static Sending after(long adminCut) {
    return new Sending(adminCut, Changes.ANY_ADMIN_CUT, Changes.ANY_ADMIN_CUT);
  }

  public boolean namesCut() {
    return adminCut != Changes.ANY_ADMIN_CUT;
  }
}
