package io.gridfold.cli.data;

import io.gridfold.api.Service;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import io.gridfold.input.BadInputException;
import io.gridfold.ledger.Dataset;
import io.gridfold.reading.Periods;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * A cluster's notes of the times that a file or a copy was to fill, of which no repository knows.
 * Each such time has since been loaded, is still marked, or was given up.
 */
record AskedTimes(Gridfold client, SavedReadings saved) {
  Periods of(String dataset, Service.Catalog catalog) {
    return prefix(dataset, String.valueOf(catalog.ids().get(dataset))).stream()
        .flatMap(prefix ->
            catalog.origins().stream()
                .filter(note -> note.startsWith(prefix))
                .map(note -> Periods.parse(note.substring(prefix.length()))))
        .reduce(Periods.NONE, Periods::plus);
  }

  /** The datasets must have their marks by now. It leaves room for the notes that backups need. */
  void note(List<String> datasets, Listing listing, Periods times) {
    if (datasets.stream().allMatch(one -> saved.unnotedContent(one).isEmpty())) {
      return;
    }
    try {
      List<String> notes = RestoreCommand.catalogOf(client).origins();
      datasets.stream()
          .limit(Math.max(0, Dataset.MAX_COUNT - notes.size()))
          .forEach(dataset ->
              prefix(dataset, listing.id(dataset))
                  .map(prefix -> prefix + times.text())
                  .filter(note -> !notes.contains(note))
                  .map(note ->
                      Query.of(dataset).with("id", listing.id(dataset)).with("origin", note))
                  .ifPresent(query -> client.request("POST", query.path("restore"), null)));
    } catch (IOException | GridfoldException | BadInputException _) {
      // With no note, a later run only marks these times again.
    }
  }

  private Optional<String> prefix(String dataset, String id) {
    return saved.unnotedContent(dataset).map(content -> "asked," + id + "," + content + ",");
  }
}
