package io.gridfold.cli.data;

import io.gridfold.api.Erasure;
import io.gridfold.client.ErasureState;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import java.net.HttpURLConnection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives the datasets that a restore creates the erasures that still stand in their backup. In any
 * other they could erase readings that the backup never had.
 *
 * @param listing the datasets that the restore fills
 * @param created those of them that it, or a run that it finishes, has created
 */
record RestoredErasures(
    Gridfold client, SavedReadings saved, Listing listing, Set<String> created) {
  private static final int MOST_NAME_CHARS = 40;
  private static final int MOST_NAMES = 3;
  private static final int MOST_TRIES = 100;

  /** Comes before any of the dataset's readings. */
  void declare(String dataset) {
    Map<String, Erasure> lacking = lacking(dataset, saved.erasuresOf(dataset));
    if (created.contains(dataset)) {
      lacking.forEach((id, erasure) -> add(dataset, id, erasure));
    } else if (!lacking.isEmpty()) {
      Progress.say(
          ("%s lacks %s of the backup, such as %s. Their readings are left out, but only a dataset"
                  + " that a restore creates gets them, and so refuses those readings later.")
              .formatted(
                  dataset,
                  Progress.count(lacking.size(), "erasure"),
                  lacking.keySet().iterator().next()));
    }
  }

  /** Some readings of the erasures that came up during the restore were loaded before then. */
  void declareLate(String dataset) {
    List<Erasure> late = saved.lateErasuresOf(dataset);
    if (!late.isEmpty() && created.contains(dataset)) {
      declare(dataset);
    }
    if (!lacking(dataset, late).isEmpty()) {
      throw new IllegalStateException(
          ("the repository was rewritten during the restore, so %s has only a part of the readings"
                  + " that were erased by %s. All others are loaded. Erase them there too")
              .formatted(dataset, names(late)));
    }
  }

  static String names(List<Erasure> erasures) {
    return erasures.stream().limit(MOST_NAMES).map(Erasure::name).collect(Collectors.joining(", "))
        + (erasures.size() > MOST_NAMES ? " and others" : "");
  }

  /** By the ids that they get. Series of one name may each have had an erasure with the same. */
  private Map<String, Erasure> lacking(String dataset, List<Erasure> erasures) {
    var names = new HashSet<String>();
    var byId = new LinkedHashMap<String, Erasure>();
    for (Erasure one : erasures) {
      String name = one.name();
      byId.put(
          names.add(name)
              ? name
              : name.substring(0, Math.min(name.length(), MOST_NAME_CHARS)) + "." + one.cut(),
          one);
    }
    if (!byId.isEmpty()) {
      RestoreCommand.persist(() -> client.erasures(dataset)).stream()
          .map(ErasureState::id)
          .forEach(byId::remove);
    }
    return byId;
  }

  private void add(String dataset, String id, Erasure erasure) {
    String path = Query.of(dataset).datasetPath() + "/erasures/" + id;
    String body = "{\"saved\": \"" + erasure.rule().text() + "\"}";
    for (int tries = 1; ; tries++) {
      try {
        RestoreCommand.persist(() -> client.request("PUT", path, body));
        return;
      } catch (GridfoldException e) {
        if (e.status() == HttpURLConnection.HTTP_ENTITY_TOO_LARGE) {
          throw new IllegalStateException(
              ("%1$s cannot get the backup's erasures: %2$s. Make room and restore with --merge, or"
                      + " do without them by DELETE /v1/datasets/%1$s/restore before that")
                  .formatted(dataset, e.getMessage()),
              e);
        }
        if (e.status() != HttpURLConnection.HTTP_PRECON_FAILED || tries == MOST_TRIES) {
          throw e;
        }
        // Another command has named the dataset, as a feed's does when it starts.
        RestoreCommand.list(client).requireSame(List.of(dataset), listing);
      }
    }
  }
}
