package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Progress;
import io.gridfold.cli.data.ReadOptions;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.NamedTags;
import io.gridfold.input.row.Parsed;
import java.io.IOException;
import java.util.List;

/**
 * Notices that no record has the key that {@code --tag} names. That stops a new group before it
 * stores them. A group that has worked before is only told, since its tag may be a rare one. One
 * thread uses it.
 */
final class NamedKeys {
  /** Fewer readings may lack a key by chance. */
  private static final int TELLING_ROWS = 10;

  private final NamedTags named;
  private final boolean keepsGoing;
  private long rows;
  private boolean told;
  private boolean waited;

  /**
   * Whether the group was new at any time in this run, though another member may have committed
   * since.
   */
  private boolean wasNew;

  NamedKeys(InputOptions options, boolean keepsGoing) {
    named = new NamedTags(options);
    this.keepsGoing = keepsGoing;
  }

  /** Whether a batch must be checked before any of it is sent. */
  boolean areInDoubt() {
    return !told && !named.areFound();
  }

  /**
   * Says whether a batch may be stored now. If not, it comes again with the next records.
   *
   * @param mayWait whether more records may come, and there is room for them
   */
  boolean admit(List<Parsed> batch, boolean groupHasRead, boolean mayWait) throws IOException {
    wasNew |= !groupHasRead;
    batch.forEach(named::see);
    boolean stops = wasNew && !keepsGoing;
    rows = (stops ? 0 : rows) + batch.stream().mapToLong(one -> one.rows().size()).sum();
    if (rows >= (stops ? 1 : TELLING_ROWS) && named.fault() instanceof String fault) {
      String text =
          "in the first " + Progress.count(rows, "reading") + " " + ReadOptions.withFlags(fault);
      if (stops && mayWait && rows < TELLING_ROWS) {
        if (!waited) {
          Progress.say("waiting for more records, since " + text);
        }
        waited = true;
        return false;
      }
      if (stops) {
        throw new IOException(
            "stopped without storing, since "
                + text
                + ". Give --keep-going if only later records have it");
      }
      Progress.say(text);
      told = true;
    }
    return true;
  }
}
