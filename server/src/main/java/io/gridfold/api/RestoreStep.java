package io.gridfold.api;

import io.gridfold.reading.Periods;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Unrestored;
import java.util.regex.Pattern;

/**
 * What a restore tells the cluster about one dataset.
 *
 * @param tags those of a dataset that it creates
 * @param quantity that of a dataset that it creates, or empty
 * @param source names the backup that the times are of; empty for all. With a note, it names the
 *     run whose last note this one replaces
 * @param missing the times of which queries are to be refused. With any of them and no id, a
 *     missing dataset is created
 * @param datasetId the only dataset that it may apply to, or 0 for any of that name
 * @param whole the times that are to be answered again
 * @param origin a note for later restores; or empty
 */
public record RestoreStep(
    Tags tags,
    String quantity,
    String source,
    Periods missing,
    int datasetId,
    Periods whole,
    String origin) {
  /** Fits every text that the ledger can hold for a quantity. */
  public static final Pattern QUANTITY = Pattern.compile("[?=]?[\\w.,*+-]*");

  public static RestoreStep beginning(
      Tags tags, String quantity, String source, Periods missing, int datasetId) {
    return new RestoreStep(tags, quantity, source, missing, datasetId, Periods.NONE, "");
  }

  public static RestoreStep finishing(int datasetId, String source, Periods whole) {
    return new RestoreStep(Tags.NONE, "", source, Periods.NONE, datasetId, whole, "");
  }

  public static RestoreStep noting(int datasetId, String origin, String run) {
    return new RestoreStep(Tags.NONE, "", run, Periods.NONE, datasetId, Periods.NONE, origin);
  }

  public static RestoreStep parse(String text) {
    String[] lines = text.split("\n", -1);
    return new RestoreStep(
        Tags.parse(lines[0]),
        lines[6],
        lines[5],
        Periods.parse(lines[1]),
        Integer.parseInt(lines[2]),
        Periods.parse(lines[3]),
        lines[4]);
  }

  /** As an admin command carries it. */
  public String text() {
    return String.join(
        "\n",
        tags.text(),
        missing.text(),
        Integer.toString(datasetId),
        whole.text(),
        origin,
        source,
        quantity);
  }

  public Unrestored applyTo(Unrestored before) {
    return before.plus(source, missing).minus(source, whole);
  }

  public boolean creates() {
    return !missing.isEmpty() && datasetId == 0;
  }
}
