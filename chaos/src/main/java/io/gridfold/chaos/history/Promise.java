package io.gridfold.chaos.history;

import java.util.Locale;

/** The named checks. docs/guarantees.md says which promise each one stands for. */
public enum Promise {
  SAVED_DATA_IS_NEVER_LOST,
  ACKNOWLEDGED_WRITES_ARE_SEEN,
  ANSWERS_ARE_EXACT,
  ONCE_SEEN_ALWAYS_SEEN,
  EQUAL_CUTS_GIVE_EQUAL_ANSWERS,
  CUTS_NEVER_GO_BACK,
  REFUSED_WRITES_STORE_NOTHING,
  BAD_ROWS_ARE_NAMED,
  NOT_FOUND_IS_FRESH,
  DELETION_HAPPENS_AT_A_CUT,
  RETENTION_HAPPENS_AT_A_CUT,
  BACKUPS_HOLD_ONE_CUT,
  REPLIES_ARE_WELL_FORMED,
  CUT_OFF_NODES_REFUSE,
  REFUSALS_TAKE_FIVE_SECONDS_AT_MOST,
  QUERIES_GO_ON,
  WRITES_GO_ON,
  FULL_DISKS_REFUSE_WRITES,
  NODES_STAY_UP,
  THE_CLUSTER_HEALS,
  THE_RUN_PROVES_SOMETHING;

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
