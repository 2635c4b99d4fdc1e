package io.gridfold.cli.data;

import io.gridfold.api.Service;
import io.gridfold.cli.repository.ClusterState;
import io.gridfold.client.Gridfold;
import io.gridfold.client.Query;
import io.gridfold.reading.Periods;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A cluster's notes of what restores have loaded into its datasets. Only these spare a time its
 * mark, so a note that is missing costs a wait and never an answer. A run keeps one for each
 * dataset, with the dataset's id, the last fall of its horizon and the cut before the run,
 * {@linkplain SavedReadings#contentOf what was read} and the times. One thread uses it.
 */
final class LoadedTimes {
  private static final Pattern NOTE =
      Pattern.compile("loaded_([0-9]+)_([0-9]{1,9})(?:\\.([0-9]{1,18}))?_([^_]+)_([0-9,-]+)");

  private final Gridfold client;
  private final SavedReadings saved;
  private final String run = Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
  private final Map<String, String> starts = new HashMap<>();

  LoadedTimes(Gridfold client, SavedReadings saved) {
    this.client = client;
    this.saved = saved;
  }

  /** By what was read, the times that a dataset has acknowledged and has not lost since. */
  Map<String, Periods> before(Service.DatasetInfo dataset, Service.Catalog catalog) {
    starts.put(dataset.name(), ClusterState.lastFall(dataset) + "." + catalog.cut());
    String id = String.valueOf(catalog.ids().get(dataset.name()));
    var loaded = new HashMap<String, Periods>();
    for (String text : catalog.origins()) {
      Matcher note = NOTE.matcher(text);
      if (note.matches() && note.group(1).equals(id)) {
        long cut = note.group(3) == null ? 0 : Long.parseLong(note.group(3));
        Periods lost =
            ClusterState.lostSince(catalog, dataset, cut, Integer.parseInt(note.group(2)));
        loaded.merge(note.group(4), Periods.parse(note.group(5)).minus(lost), Periods::plus);
      }
    }
    return loaded;
  }

  /** Replaces this run's note of a dataset, which has acknowledged every reading of these times. */
  void note(String dataset, String id, Periods times) {
    if (times.isEmpty()) {
      return;
    }
    List<Periods.Period> newest =
        times.list().reversed().stream().limit(RestoreMarks.MOST_PERIODS).toList();
    String text =
        String.join(
            "_",
            "loaded",
            id,
            starts.getOrDefault(dataset, "0"),
            saved.contentOf(dataset),
            new Periods(newest).text());
    String path =
        Query.of(dataset).with("id", id).with("run", run).with("origin", text).path("restore");
    RestoreCommand.persist(() -> client.request("POST", path, null));
  }
}
