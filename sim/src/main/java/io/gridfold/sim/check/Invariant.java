package io.gridfold.sim.check;

/** What must hold in every run. */
public enum Invariant {
  /** Every acknowledgement and answer comes from the same cluster. */
  ONE_CLUSTER,
  /** A write is acknowledged only after two machines have synced it, or the only one. */
  P1_SYNCED_TWICE,
  /** Each committed chunk is in synced files on two machines, until it is trimmed. */
  P1_CHUNKS_KEPT_TWICE,
  /** What the buffer no longer has of a serving tile is in synced files on two machines. */
  P1_TILES_KEPT_TWICE,
  /** A tile loses a replica only while three others have in files what the buffer has not. */
  DROPS_LEAVE_THREE_COPIES,
  /** A member's term, vote and entries are synced before it tells of them or commits on them. */
  LEDGER_SYNCED_FIRST,
  /** In a healed cluster every chunk and tile is in synced files on three machines. */
  HEALED_MEANS_THREE_COPIES,
  /** Replicas of a tile that have stored the same cuts hold the same readings. */
  REPLICAS_AGREE,
  /** What an answer has once shown is in every later one, until deleted or expired. */
  P1_NOTHING_LOST,
  /** No answer lacks an acknowledged reading, unless an accepted loss has named it. */
  LOSSES_ARE_NAMED,
  /** An acknowledged write is in every answer at its cut or later. */
  P2_READS_SEE_WRITES,
  /** Every answer equals a scan of the readings at its cut, each counted once. */
  P3_EXACT,
  /** A node that can reach no other gives no answer and no acknowledgement. */
  P4_CUT_OFF_REFUSES,
  /** An answer has all of a request's readings or none. */
  ATOMIC_REQUESTS,
  /** A request that starts after another has ended never gets a lower cut. */
  CUTS_NEVER_GO_BACK,
  /** All answers at one cut show the same requests and the same horizon. */
  EQUAL_CUTS_EQUAL_ANSWERS,
  /** A write is in no answer below its cut, or below the earliest cut that its reply gave. */
  COUNTS_FROM_ITS_CUT,
  /** A write that was refused as overloaded or invalid is in no answer. */
  REFUSED_STORES_NOTHING,
  /** A deletion removes all that was acknowledged before it. */
  DELETED_STAYS_DELETED,
  /**
   * A horizon moves only as its retention allows, and drops or refuses exactly the earlier rows.
   */
  RETENTION_IS_KEPT,
  /**
   * An erasure refuses exactly its matches, and they leave every answer at one cut and every file
   * once it is done.
   */
  ERASED_STAYS_ERASED,

  /** Every request on a running node ends within 5 seconds, with an answer or a refusal. */
  ENDS_IN_TIME,
  /** Under more load than a tile can take, its lag is bounded and a new layer takes over. */
  KEEPS_UP,
  /** While one machine is at fault, the others answer every query and go on acknowledging. */
  ONE_FAULT_STOPS_NOTHING,
  /** No change leaves the voters or a tile's replicas on fewer machines or zones. */
  COPIES_NEVER_THIN,
  /**
   * Once the ledger has dropped an absent voter, the other two serve within 30 s of a restart.
   * Before that, they wait unless a voucher proves the restarted one's disk.
   */
  A_PAIR_BEARS_A_RESTART,
  /** Without faults, all nodes get ready, tiles get three replicas and the buffer is trimmed. */
  HEALS;

  /** The failure to throw when this does not hold. */
  public AssertionError broken(String detail) {
    return new AssertionError(name() + ": " + detail);
  }
}
