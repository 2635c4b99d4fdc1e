package io.gridfold.cli.data;

import io.gridfold.api.Erasure;
import io.gridfold.client.ErasureState;
import io.gridfold.client.Gridfold;
import io.gridfold.client.Query;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Gives the datasets that a restore creates the erasures that still stand in their backup. */
final class RestoredErasures {
  private static final int MOST_NAME_CHARS = 40;

  private RestoredErasures() {}

  /** Series of one name may each have had an erasure with the same id. */
  static void add(Gridfold client, String dataset, List<Erasure> erasures) {
    var names = new HashSet<String>();
    for (Erasure one : erasures) {
      String name = one.name();
      String id =
          names.add(name)
              ? name
              : name.substring(0, Math.min(name.length(), MOST_NAME_CHARS)) + "." + one.cut();
      String path = Query.of(dataset).datasetPath() + "/erasures/" + id;
      String body = "{\"saved\": \"" + one.rule().text() + "\"}";
      RestoreCommand.persist(() -> client.request("PUT", path, body));
    }
  }

  /** In a dataset that exists they could erase readings that the backup never had. */
  static void sayIfLacking(Gridfold client, String dataset, List<Erasure> erasures) {
    if (erasures.isEmpty()) {
      return;
    }
    Set<String> own =
        RestoreCommand.persist(() -> client.erasures(dataset)).stream()
            .map(ErasureState::id)
            .collect(Collectors.toSet());
    List<String> lacking =
        erasures.stream().map(Erasure::name).filter(name -> !own.contains(name)).toList();
    if (!lacking.isEmpty()) {
      Progress.say(
          ("%s lacks %s of the backup, such as %s. Their readings are left out, but only a dataset"
                  + " that a restore creates gets them, and so refuses those readings later.")
              .formatted(dataset, Progress.count(lacking.size(), "erasure"), lacking.getFirst()));
    }
  }
}
