package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Progress;
import io.gridfold.cli.data.ReadOptions;
import io.gridfold.input.InputOptions;
import io.gridfold.input.NamedTags;
import io.gridfold.input.Parsed;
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

  /** Whether the group was new at any time in this run, whose first few readings it may commit. */
  private boolean wasNew;

  NamedKeys(InputOptions options, boolean keepsGoing) {
    named = new NamedTags(options);
    this.keepsGoing = keepsGoing;
  }

  /** Whether a batch must be checked before any of it is sent. */
  boolean areInDoubt() {
    return !told && !named.areFound();
  }

  void check(List<Parsed> batch, boolean groupHasRead) throws IOException {
    wasNew |= !groupHasRead;
    batch.forEach(named::see);
    rows += batch.stream().mapToLong(one -> one.rows().size()).sum();
    if (rows >= TELLING_ROWS && named.fault() instanceof String fault) {
      String text =
          "in the first " + Progress.count(rows, "reading") + " " + ReadOptions.withFlags(fault);
      if (!keepsGoing && wasNew) {
        throw new IOException(
            (groupHasRead ? "stopped, since " : "stopped without storing, since ")
                + text
                + ". Give --keep-going if only later records have it");
      }
      Progress.say(text);
      told = true;
    }
  }
}
