package io.gridfold.cli.data;

import io.gridfold.api.Erasure;
import io.gridfold.client.ErasureState;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import io.gridfold.reading.ErasureRule;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Gives the datasets that a restore creates the erasures that still stand in their backup. In any
 * other they could erase readings that the backup never had.
 *
 * @param listing the datasets that the restore fills
 * @param created those of them that it, or a run that it finishes, has created
 */
record RestoredErasures(
    Gridfold client,
    SavedReadings saved,
    Corrections corrections,
    Listing listing,
    Set<String> created) {
  private static final int MOST_NAME_CHARS = 40;
  private static final int MOST_NAMES = 3;
  private static final int MOST_TRIES = 100;

  /** Fails before anything is created, unless the cluster, if any, can hold what these get. */
  static void requireRoom(@Nullable Gridfold client, SavedReadings saved, Set<String> datasets) {
    var all = new ArrayList<Erasure>();
    for (String dataset : datasets) {
      List<Erasure> own = saved.erasuresOf(dataset);
      Set<Erasure> beyond = beyondLimit(own);
      distinct(own).filter(one -> !beyond.contains(one)).forEach(all::add);
    }
    long count = all.size();
    long sensors = all.stream().mapToLong(one -> one.rule().sensorCount()).sum();
    if (client != null && count > 0) {
      for (String dataset : RestoreCommand.list(client).ids().keySet()) {
        String path = Query.of(dataset).datasetPath() + "/erasures";
        for (JsonNode one :
            RestoreCommand.persist(() -> client.request("GET", path, null)).path("erasures")) {
          count++;
          sensors += one.path("sensor_count").asLong();
        }
      }
    }
    if (count > Erasure.MOST_IN_A_CLUSTER || sensors > Erasure.MOST_SENSORS_IN_A_CLUSTER) {
      throw new IllegalStateException(
          ("the cluster would have %s with %s, which is past its limits. To do without the"
                  + " backup's, create the datasets first, and give --merge")
              .formatted(Progress.count(count, "erasure"), Progress.count(sensors, "sensor")));
    }
  }

  /** A dataset that was deleted and restored has each rule again. */
  private static Stream<Erasure> distinct(List<Erasure> erasures) {
    var rules = new HashSet<ErasureRule>();
    return erasures.stream().filter(one -> rules.add(one.rule()));
  }

  /** The oldest come first, so a series' own always fit. */
  private static Set<Erasure> beyondLimit(List<Erasure> erasures) {
    return distinct(erasures)
        .filter(one -> one.rule().sensorCount() == 0)
        .skip(Erasure.MOST_OF_ALL_SENSORS)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Comes before any of the dataset's readings. */
  void declare(String dataset) {
    List<Erasure> all = saved.erasuresOf(dataset);
    if (created.contains(dataset)) {
      addAll(dataset, corrections.notFollowed(dataset, all));
      return;
    }
    // It is only a hint, so it does without the rules, which not every cluster can give.
    Set<String> ids = all.isEmpty() ? Set.of() : idsIn(dataset);
    List<Erasure> lacking = distinct(all).filter(one -> !ids.contains(one.name())).toList();
    if (!lacking.isEmpty()) {
      Progress.say(
          ("%s lacks %s of the backup, such as %s. Their readings are left out, but only a dataset"
                  + " that a restore creates gets them, and so refuses those readings later.")
              .formatted(
                  dataset, Progress.count(lacking.size(), "erasure"), lacking.getFirst().name()));
    }
  }

  /** Some readings of the erasures that came up during the restore were loaded before then. */
  void declareLate(String dataset) {
    List<Erasure> late = saved.lateErasuresOf(dataset);
    if (late.isEmpty()) {
      return;
    }
    if (created.contains(dataset)) {
      addAll(dataset, corrections.notFollowedAfter(dataset, saved.erasuresOf(dataset)));
    }
    if (!corrections.notFollowedAfter(dataset, late).isEmpty()) {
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

  private Set<String> idsIn(String dataset) {
    return RestoreCommand.persist(() -> client.erasures(dataset)).stream()
        .map(ErasureState::id)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** An id may be taken, by the dataset or by the erasure of another series with its name. */
  private void addAll(String dataset, List<Erasure> lacking) {
    Set<Erasure> beyond = beyondLimit(saved.erasuresOf(dataset));
    Set<String> ids = lacking.isEmpty() ? new HashSet<>() : idsIn(dataset);
    for (Erasure one : distinct(lacking).filter(one -> !beyond.contains(one)).toList()) {
      String id = one.name();
      for (long number = one.cut(); !ids.add(id); number++) {
        id = one.name().substring(0, Math.min(one.name().length(), MOST_NAME_CHARS)) + "." + number;
      }
      add(dataset, id, one);
    }
    if (!beyond.isEmpty()) {
      Progress.say(
          "%s has no room for these erasures of its later namesakes: %s. Their readings are left out."
              .formatted(dataset, names(List.copyOf(beyond))));
    }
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
