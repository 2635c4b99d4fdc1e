package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import io.gridfold.reading.Tag;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Unrestored;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The series of one name that a restore makes one dataset of. Where they disagree, about the
 * retention, a tag or a reading's tags, the newest has its way. One that declared no tags has no
 * say about them.
 */
public final class SavedDataset {
  /**
   * An object to load. Since a stored reading keeps its tags, those of one hour must be loaded
   * layer by layer, the lowest first.
   *
   * @param tags what its rows' codes mean
   */
  public record Item(Series series, HourObject object, Tags tags, int layer) {}

  /** The newest hour first, and its lowest layer. */
  public static final Comparator<Item> ORDER =
      Comparator.comparingLong((Item item) -> -item.object.hour()).thenComparingInt(Item::layer);

  private static final Comparator<Series> PRECEDENCE =
      Comparator.comparing(Series::deleted).thenComparing(series -> series.tags().isEmpty());

  /** Objects that agree in this cannot have one reading with different tags. */
  private record Origin(String series, int backup, long cut, int lastFall) {}

  private record Layer(Origin origin, int number) {}

  private final Series newest;
  private final List<Item> items = new ArrayList<>();
  private final List<Series> unfit = new ArrayList<>();
  private Tags tags;

  /** Takes series in their manifest's order, and loads only the objects that are wanted. */
  public static List<SavedDataset> allOf(List<Series> all, Predicate<HourObject> wanted) {
    return all.stream()
        .collect(Collectors.groupingBy(Series::name, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(named -> new SavedDataset(named, wanted))
        .toList();
  }

  private SavedDataset(List<Series> all, Predicate<HourObject> wanted) {
    newest =
        all.reversed().stream().filter(one -> !one.deleted()).findFirst().orElse(all.getLast());
    tags = Tags.parse(newest.tags());
    boolean isTagged = all.stream().anyMatch(series -> !series.tags().isEmpty());
    // It ignores the times, so that a restore that is resumed with fewer agrees with its first run.
    Tags fitting = tags;
    var layers = new HashMap<Long, Layer>();
    for (Series series : all.reversed().stream().sorted(PRECEDENCE).toList()) {
      Tags own = Tags.parse(series.tags());
      List<HourObject> objects = series.objects().reversed().stream().filter(wanted).toList();
      for (HourObject object : objects) {
        var origin =
            new Origin(
                series.id(), Repository.backupOf(object.key()), object.cut(), object.lastFall());
        Layer layer =
            layers.merge(
                object.hour(),
                new Layer(origin, 0),
                (last, _) ->
                    last.origin.equals(origin) ? last : new Layer(origin, last.number + 1));
        items.add(new Item(series, object, own, isTagged ? layer.number : 0));
      }
      for (Tag tag : series.objects().isEmpty() ? List.<Tag>of() : own.list()) {
        Tags one = Tags.of(List.of(tag));
        fitting = joinedIfItFits(fitting, one);
        if (!objects.isEmpty() && fitting.includes(one)) {
          tags = tags.joinedWith(one);
        }
      }
      if (!objects.isEmpty() && !tags.includes(own)) {
        unfit.add(series);
      }
    }
  }

  private static Tags joinedIfItFits(Tags some, Tags more) {
    try {
      return some.joinedWith(more);
    } catch (IllegalArgumentException _) {
      // Its series is then named as unfit.
      return some;
    }
  }

  public Service.DatasetInfo info() {
    return new Service.DatasetInfo(
        newest.name(),
        newest.retentionMillis(),
        0,
        tags,
        Map.of(),
        Unrestored.parse(newest.unrestored()),
        0,
        newest.quantity());
  }

  /** The dataset that {@link #info} is of. */
  public Sighting source() {
    return newest.source();
  }

  public List<Item> items() {
    return items;
  }

  /** The older series with tags that one dataset cannot have beside the newer ones'. */
  public List<Series> unfit() {
    return unfit;
  }
}
