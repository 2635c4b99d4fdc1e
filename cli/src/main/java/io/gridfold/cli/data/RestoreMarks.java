package io.gridfold.cli.data;

import io.gridfold.api.Erasure;
import io.gridfold.api.Service;
import io.gridfold.cli.repository.Awaited;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import io.gridfold.input.text.TagsJson;
import io.gridfold.reading.Periods;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Unrestored;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Has a cluster refuse queries of the times that a restore has yet to load. A mark names its source
 * as its {@code --from}, its end and words like {@code ID.CUT}, and only a restore of at least
 * those cuts ends it. The mark with which a restore creates a dataset says so, and whichever run
 * may end that one first declares what the dataset still lacks. One thread uses it.
 */
final class RestoreMarks {
  /** So many fit in a request's line. */
  static final int MOST_PERIODS = 64;

  static final int MOST_SOURCES = 20;

  /** Follows the end in the source of the mark that created its dataset. */
  private static final String CREATED = "-new";

  /** Follows that, with the cut of the last erasure that it knew, if that is past its backup's. */
  private static final String ERASED = "-e";

  private static final Pattern LAST_ERASURE = Pattern.compile(ERASED + "([0-9]{1,18}),");

  /** For a dataset with nothing to load, since a mark needs some time. */
  static final Periods LEAST = Periods.of(0, 1);

  /** One that this restore may end. */
  private record Mark(String dataset, String datasetId, String source) {}

  private final Gridfold client;
  private final SavedReadings saved;
  private final RestorePlan plan;
  private final RestoreChoice choice;
  private final RestoreReach reach;
  private final LoadedTimes loaded;
  private final Map<Mark, Periods> missing = new LinkedHashMap<>();
  private Map<String, Long> horizons = Map.of();

  RestoreMarks(Gridfold client, SavedReadings saved, RestorePlan plan, RestoreChoice choice) {
    this.client = client;
    this.saved = saved;
    this.plan = plan;
    this.choice = choice;
    reach = new RestoreReach(saved, plan, choice);
    loaded = new LoadedTimes(client, saved);
  }

  /** Marks the datasets that exist, but not for the readings that they are proven to have had. */
  void beginMerges(Listing listing, Corrections corrections) throws IOException {
    List<String> datasets =
        plan.datasets().stream()
            .filter(one ->
                listing.ids().containsKey(one)
                    && (!plan.times(one, Periods.ALL).isEmpty() || creates(one, listing)))
            .toList();
    if (datasets.isEmpty()) {
      return;
    }
    Map<String, Periods> added = added(datasets, corrections);
    for (String dataset : datasets) {
      Periods times = plan.times(dataset, added.getOrDefault(dataset, Periods.ALL));
      boolean creates = creates(dataset, listing);
      if (creates || !times.isEmpty()) {
        begin(dataset, times, creates, "&id=" + listing.id(dataset));
      }
    }
  }

  private Map<String, Periods> added(List<String> datasets, Corrections corrections)
      throws IOException {
    Service.Catalog catalog;
    try {
      catalog = corrections.hiddenIn(RestoreCommand.catalogOf(client));
    } catch (GridfoldException _) {
      // A cluster that has lost readings gives no backup, and may need this restore all the more.
      return Map.of();
    }
    var added = new HashMap<String, Periods>();
    for (Service.DatasetInfo dataset : catalog.datasets()) {
      if (datasets.contains(dataset.name())) {
        added.put(
            dataset.name(),
            saved.newTo(
                client.clusterId().orElse(""), catalog, dataset, loaded.before(dataset, catalog)));
      }
    }
    return added;
  }

  private String sourceWords(String dataset) {
    List<Awaited> sources =
        new TreeMap<>(saved.sourcesOf(dataset))
            .entrySet().stream()
                .filter(one -> saved.chooses(one.getKey()))
                .limit(MOST_SOURCES)
                .map(one -> new Awaited(one.getKey(), one.getValue()))
                .toList();
    long last =
        sources.stream()
            .flatMap(one -> saved.erasuresAfter(one).stream())
            .mapToLong(Erasure::cut)
            .max()
            .orElse(0);
    return (last == 0 ? "" : ERASED + last)
        + sources.stream().map(one -> "," + one.word()).collect(Collectors.joining());
  }

  static long lastErasureOf(String source) {
    Matcher word = LAST_ERASURE.matcher(source);
    return word.find() ? Long.parseLong(word.group(1)) : 0;
  }

  static boolean haveCreated(Unrestored marks) {
    return marks.bySource().keySet().stream().anyMatch(source -> source.contains(CREATED));
  }

  /** Whether a restore has created a dataset, and this one is to finish that. */
  boolean creates(String dataset, Listing listing) {
    return haveCreated(reach.ownMarks(dataset, listing));
  }

  /** Creates a dataset with its retention, tags, measurements and mark, in one command. */
  void beginNew(String dataset, Retention retention) {
    String quantity = plan.quantities.getOrDefault(dataset, "");
    Periods times = plan.times(dataset, Periods.ALL);
    begin(
        dataset,
        times.isEmpty() ? LEAST : times,
        true,
        (retention.isForever() ? "" : "&retention=" + retention.millis() + "ms")
            + (quantity.isEmpty()
                ? ""
                : "&quantity=" + URLEncoder.encode(quantity, StandardCharsets.UTF_8)));
  }

  private void begin(String dataset, Periods added, boolean creates, String parameters) {
    String own =
        choice.startWord()
            + choice.times().toMillis()
            + (creates ? CREATED : "")
            + sourceWords(dataset);
    var all = new LinkedHashMap<>(Map.of(own, added));
    plan.unrestored
        .getOrDefault(dataset, Unrestored.NONE)
        .bySource()
        .forEach((source, times) ->
            all.merge(
                creates ? source : source.replace(CREATED, ""),
                times.within(choice.periods()),
                Periods::plus));
    all.values().removeIf(Periods::isEmpty);
    String tags = TagsJson.write(plan.tags.getOrDefault(dataset, Tags.NONE)).toString();
    try {
      all.forEach((source, times) ->
          RestoreCommand.persist(
              () -> client.request("PUT", path(dataset, source, times) + parameters, tags)));
    } catch (GridfoldException e) {
      // The next listing names a dataset that has just been deleted.
      if (e.status() != 404) {
        throw e;
      }
    }
  }

  /** Takes over the marks that it may end, its own among them, once all is declared. */
  void adopt(Listing listing) {
    plan.datasets().forEach(dataset -> missing.putAll(ownMarks(listing, dataset)));
    horizons = listing.horizons();
    onWhole(dataset -> plan.times(dataset, Periods.ALL).isEmpty() ? LEAST : Periods.NONE);
  }

  private Map<Mark, Periods> ownMarks(Listing listing, String dataset) {
    return reach.ownMarks(dataset, listing).bySource().entrySet().stream()
        .collect(
            Collectors.toMap(
                mark -> new Mark(dataset, listing.id(dataset), mark.getKey()),
                Map.Entry::getValue));
  }

  /** Takes each dataset's times of which the cluster has acknowledged every chosen reading. */
  void onWhole(Function<String, Periods> times) {
    var noted = new HashSet<String>();
    missing.replaceAll((mark, before) -> {
      long horizonMillis = horizons.getOrDefault(mark.dataset, 0L);
      Periods whole = times.apply(mark.dataset).within(reach.timesFor(mark.source, horizonMillis));
      if (!before.within(whole).isEmpty()) {
        if (noted.add(mark.dataset)) {
          var tooOld = Periods.of(0, horizonMillis);
          loaded.note(mark.dataset, mark.datasetId, whole.within(choice.periods()).minus(tooOld));
        }
        RestoreCommand.persist(() ->
            client.request(
                "DELETE", path(mark.dataset, mark.source, whole) + "&id=" + mark.datasetId, null));
      }
      return before.minus(whole);
    });
  }

  /** Those times are whole unless the cluster or the backup awaits another restore for some. */
  void sayLoadedFrom(long fromMillis, Listing listing) {
    Periods times = Periods.of(fromMillis, choice.times().toMillis());
    String line =
        plan.datasets().stream()
                .allMatch(one -> reach.awaited(one, listing).within(times).isEmpty())
            ? "The data are whole from %s on."
            : "This backup is loaded from %s on, but some of those times await another restore.";
    Progress.say(line.formatted(Instant.ofEpochMilli(fromMillis)));
  }

  private static String path(String dataset, String source, Periods times) {
    return Query.of(dataset).path("restore") + "?source=" + source + "&times=" + times.text();
  }
}
