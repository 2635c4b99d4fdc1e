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
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

  /** Follows that if the run took all of its backup's datasets, and they are several. */
  private static final String ALL = "-all";

  /** Follows those, with the cut of the last lifting in the run's datasets, if there was one. */
  private static final String LIFTED = "-t";

  private static final Pattern LAST_LIFTING = Pattern.compile(LIFTED + "([0-9]{1,18})");

  /** Names the saved dataset from which a backup has carried a mark. The lifting is that one's. */
  private static final String CARRIED = "-c";

  private static final Pattern HOME = Pattern.compile(CARRIED + "([0-9a-f]+)");

  /**
   * Comes last, with the cut of the last erasure that it knew in any dataset, if that is past its
   * backup's.
   */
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
  private final Corrections corrections;
  private final boolean takesAll;
  private final long lastErasure;
  private final LoadedTimes loaded;
  private final Map<Mark, Periods> missing = new LinkedHashMap<>();

  /** Whether each mark keeps a millisecond, until no further run will be needed. */
  private boolean keepsMarks;

  private Map<String, Long> horizons = Map.of();

  RestoreMarks(Gridfold client, RestoreReach reach, Corrections corrections, boolean takesAll) {
    this.takesAll = takesAll;
    this.client = client;
    this.reach = reach;
    this.corrections = corrections;
    saved = reach.saved();
    plan = reach.plan();
    choice = reach.choice();
    loaded = new LoadedTimes(client, saved);
    lastErasure =
        plan.datasets().stream()
            .flatMap(dataset ->
                reach.chosenSources(dataset).stream()
                    .flatMap(one -> reach.erasuresAfter(dataset, one)))
            .mapToLong(Erasure::cut)
            .max()
            .orElse(0);
  }

  /** Marks the datasets that exist, but not for the readings that they are proven to have had. */
  void beginMerges(Listing listing) throws IOException {
    List<String> datasets =
        plan.datasets().stream()
            .filter(one ->
                listing.ids().containsKey(one)
                    && (!plan.times(one, Periods.ALL).isEmpty() || creates(one, listing)))
            .toList();
    if (datasets.isEmpty()) {
      return;
    }
    Map<String, Periods> added = added(datasets);
    for (String dataset : datasets) {
      Periods times = plan.times(dataset, added.getOrDefault(dataset, Periods.ALL));
      boolean creates = creates(dataset, listing);
      if (creates || !times.isEmpty()) {
        begin(dataset, listing.marks(dataset), times, creates, "&id=" + listing.id(dataset));
      }
    }
  }

  private Map<String, Periods> added(List<String> datasets) throws IOException {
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

  private String source(String dataset, boolean creates) {
    List<Awaited> sources = reach.chosenSources(dataset);
    long lifting = corrections.lastLifting;
    return choice.startWord()
        + choice.times().toMillis()
        + (creates ? CREATED : "")
        + (takesAll ? ALL : "")
        + (lifting == 0 ? "" : LIFTED + lifting)
        + (lastErasure == 0 ? "" : ERASED + lastErasure)
        + sources.stream().map(one -> "," + one.word()).collect(Collectors.joining());
  }

  /** A saved dataset's mark, for one that has these. */
  private String carried(String dataset, String source, Unrestored marks) {
    return marks.bySource().containsKey(source) || isCarried(source)
        ? source
        : source.replaceFirst("(?=(" + ERASED + "[0-9]+)?,)", CARRIED + saved.homeOf(dataset));
  }

  static boolean tookAll(String source) {
    return Awaited.firstWordOf(source).contains(ALL);
  }

  static boolean isCarried(String source) {
    return !homeOf(source).isEmpty();
  }

  /** Empty unless a backup has carried the mark. */
  static String homeOf(String source) {
    Matcher word = HOME.matcher(Awaited.firstWordOf(source));
    return word.find() ? word.group(1) : "";
  }

  static long lastLiftingOf(String source) {
    Matcher word = LAST_LIFTING.matcher(Awaited.firstWordOf(source));
    return word.find() ? Long.parseLong(word.group(1)) : 0;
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
        Unrestored.NONE,
        times.isEmpty() ? LEAST : times,
        true,
        (retention.isForever() ? "" : "&retention=" + retention.millis() + "ms")
            + (quantity.isEmpty()
                ? ""
                : "&quantity=" + URLEncoder.encode(quantity, StandardCharsets.UTF_8)));
  }

  private void begin(
      String dataset, Unrestored marks, Periods added, boolean creates, String parameters) {
    var all = new LinkedHashMap<>(Map.of(source(dataset, creates), added));
    plan.unrestored
        .getOrDefault(dataset, Unrestored.NONE)
        .bySource()
        .forEach((source, times) ->
            all.merge(
                carried(dataset, creates ? source : source.replace(CREATED, ""), marks),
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
    keepsMarks = corrections.needsMarks();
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
      Periods ended = keepsMarks ? whole.minus(startOf(before)) : whole;
      if (!before.within(ended).isEmpty()) {
        if (noted.add(mark.dataset)) {
          var tooOld = Periods.of(0, horizonMillis);
          loaded.note(mark.dataset, mark.datasetId, whole.within(choice.periods()).minus(tooOld));
        }
        RestoreCommand.persist(() ->
            client.request(
                "DELETE", path(mark.dataset, mark.source, ended) + "&id=" + mark.datasetId, null));
      }
      return before.minus(ended);
    });
  }

  private static Periods startOf(Periods times) {
    long fromMillis = times.isEmpty() ? 0 : times.list().getFirst().fromMillis();
    return Periods.of(fromMillis, fromMillis + 1);
  }

  /** Call it once the cluster has acknowledged every chosen reading. */
  void onAllWhole() {
    keepsMarks = false;
    onWhole(_ -> Periods.ALL);
  }

  /** Those times are whole unless the cluster or the backup awaits another restore for some. */
  void sayLoadedFrom(long fromMillis, Listing listing) {
    Periods times = Periods.of(fromMillis, choice.times().toMillis());
    String line =
        Stream.concat(
                    plan.datasets().stream().map(one -> reach.awaited(one, listing)),
                    missing.values().stream())
                .allMatch(closed -> closed.within(times).isEmpty())
            ? "The data are whole from %s on."
            : "This backup is loaded from %s on, but some of those times await another restore.";
    Progress.say(line.formatted(Instant.ofEpochMilli(fromMillis)));
  }

  private static String path(String dataset, String source, Periods times) {
    return Query.of(dataset).path("restore") + "?source=" + source + "&times=" + times.text();
  }
}
