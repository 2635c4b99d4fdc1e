package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Persistence;
import io.gridfold.cli.data.Progress;
import io.gridfold.cli.data.Target;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import java.net.http.HttpHeaders;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;

/** The datasets that an ingest loads, and what its offsets vouch for in them. */
record Holdings(List<Target> targets, History history, SeenValues values) {
  static Holdings of(Gridfold cluster, RecordForm form, List<Target> targets) {
    var history =
        new History(query ->
            IntStream.range(0, targets.size())
                .filter(at -> targets.get(at).declaration().exists())
                .mapToObj(at -> ask(cluster, form.datasets().get(at), query, targets.get(at)))
                .findFirst());
    return new Holdings(targets, history, form.seenValues(targets));
  }

  private static HttpHeaders ask(Gridfold cluster, String dataset, String query, Target target) {
    try {
      return Persistence.within(
          ChronoUnit.FOREVER.getDuration(),
          failure -> Progress.say("retrying: " + failure.getMessage()),
          () -> cluster.get(Query.of(dataset).path("tags") + query).headers());
    } catch (GridfoldException e) {
      // It names the dataset's deletion, if that is the cause.
      target.refresh();
      throw e;
    }
  }
}
