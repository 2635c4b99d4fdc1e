package io.gridfold.ledger;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * A restore's note that its repository did not take. It outlives its dataset, so that a backup can
 * tell which saved readings were deleted with that. Only the commands know what the text means.
 */
public record RestoreNote(@JsonProperty("dataset") int dataset, @JsonProperty("text") String text) {
  /** The map keeps the newest so many. */
  static final int MAX_COUNT = 2 * Dataset.MAX_COUNT;
}
