package io.gridfold.ledger;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.api.Service;
import io.gridfold.reading.Box;

/**
 * A dataset. Its id is never used again, so rows on their way to a deleted one go nowhere.
 *
 * @param retentionMillis 0 keeps everything
 * @param horizonMillis earlier readings do not count; it never goes back
 */
public record Dataset(
    @JsonProperty("id") int id,
    @JsonProperty("name") String name,
    @JsonProperty("retentionMillis") long retentionMillis,
    @JsonProperty("horizonMillis") long horizonMillis) {
  public static final int MAX_COUNT = 1_000;

  public Service.DatasetInfo info() {
    return new Service.DatasetInfo(name, retentionMillis, horizonMillis);
  }

  /** The part of a box that retention has left. */
  public Box retained(Box box) {
    return box.during(Math.max(box.fromMillis(), horizonMillis), box.untilMillis());
  }
}
