package io.gridfold.api;

import io.gridfold.reading.Periods;
import io.gridfold.reading.Tags;

/**
 * What a restore tells the cluster about one dataset.
 *
 * @param tags those of a dataset that it creates
 * @param missing if there are any, it creates the dataset unless there is one. Queries of these
 *     times are then refused
 * @param datasetId the only dataset that the rest may apply to, or 0 for any of that name
 * @param whole the times that are to be answered again
 * @param origin a note for later backups, which outlives the dataset; or empty
 */
public record RestoreStep(Tags tags, Periods missing, int datasetId, Periods whole, String origin) {
  public static RestoreStep creating(Tags tags, Periods missing) {
    return new RestoreStep(tags, missing, 0, Periods.NONE, "");
  }

  public static RestoreStep finishing(int datasetId, Periods whole) {
    return new RestoreStep(Tags.NONE, Periods.NONE, datasetId, whole, "");
  }

  public static RestoreStep noting(int datasetId, String origin) {
    return new RestoreStep(Tags.NONE, Periods.NONE, datasetId, Periods.NONE, origin);
  }

  public static RestoreStep parse(String text) {
    String[] lines = text.split("\n", -1);
    return new RestoreStep(
        Tags.parse(lines[0]),
        Periods.parse(lines[1]),
        Integer.parseInt(lines[2]),
        Periods.parse(lines[3]),
        lines[4]);
  }

  /** As an admin command carries it. */
  public String text() {
    return String.join(
        "\n", tags.text(), missing.text(), Integer.toString(datasetId), whole.text(), origin);
  }

  public boolean creates() {
    return !missing.isEmpty();
  }
}
