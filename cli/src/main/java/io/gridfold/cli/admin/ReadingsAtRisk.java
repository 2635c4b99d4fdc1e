package io.gridfold.cli.admin;

import io.gridfold.cli.data.Progress;
import io.gridfold.cli.data.Retention;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import java.util.OptionalLong;

/**
 * The readings that a step would destroy.
 *
 * @param retention their dataset's, before the step
 * @param count empty if the cluster cannot count them now, which must not keep a damaged dataset
 *     from being deleted
 */
record ReadingsAtRisk(Retention retention, OptionalLong count) {
  static ReadingsAtRisk of(Gridfold client, Query readings) {
    Retention retention = Retention.ofAll(client).get(readings.dataset());
    if (retention == null) {
      throw new IllegalArgumentException("there is no dataset " + readings.dataset());
    }
    try {
      long count = client.aggregate(readings).windows().getFirst().count();
      return new ReadingsAtRisk(retention, OptionalLong.of(count));
    } catch (GridfoldException e) {
      if (!e.isTransient()) {
        throw e;
      }
      Progress.say("cannot count the readings: " + e.getMessage());
      return new ReadingsAtRisk(retention, OptionalLong.empty());
    }
  }

  boolean isNone() {
    return count.equals(OptionalLong.of(0));
  }

  String inWords() {
    return count.isEmpty()
        ? "an unknown number of readings"
        : Progress.count(count.getAsLong(), "reading");
  }
}
