package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One backup's check of the objects that it builds on. Each reads a share, and the next goes on
 * where it ended. They go by the random ends of the keys, so that an object's turn does not depend
 * on its age.
 *
 * @param damage by the objects' keys
 * @param archived how many the store would not give out. Nothing says that those are damaged
 */
record Scrub(Map<String, DamagedObjectException> damage, int archived, String checkedUpTo) {
  private static final int BACKUPS_A_ROUND = 30;
  private static final long LEAST_BYTES = 1L << 30;

  /** How many bytes of these one backup reads, give or take an object. */
  static long shareOf(List<HourObject> objects) {
    return Math.max(
        LEAST_BYTES, objects.stream().mapToLong(HourObject::bytes).sum() / BACKUPS_A_ROUND);
  }

  /**
   * The keys of the objects that a keep outlasts, and whose readings the cluster drops within two
   * more gaps like the one since the last backup. After that nothing can mend them.
   */
  static Set<String> aboutToLeave(Manifest last, ClusterState state, long keepMillis, Instant now) {
    if (last.number() == 0) {
      return Set.of();
    }
    long aheadMillis = 2 * Duration.between(Instant.parse(last.madeAt()), now).toMillis();
    var keys = new HashSet<String>();
    for (Series series : last.series()) {
      if (state.sourceOf(series) instanceof Service.DatasetInfo dataset
          && dataset.retentionMillis() > 0
          && dataset.retentionMillis() < keepMillis) {
        for (HourObject object : series.objects()) {
          long leftMillis = object.keptFromMillis() - dataset.horizonMillis();
          if (leftMillis >= 0 && leftMillis <= aheadMillis) {
            keys.add(object.key());
          }
        }
      }
    }
    return keys;
  }

  /**
   * Also looks for all objects in the listing, and reads those that are due or that the last found
   * damaged.
   */
  static Scrub after(
      Manifest last,
      Repository repository,
      List<HourObject> objects,
      Predicate<HourObject> isThere,
      long bytes,
      Set<String> due)
      throws IOException {
    var damage = new TreeMap<String, DamagedObjectException>();
    var chosen = new ArrayList<HourObject>();
    String upTo = last.checkedUpTo();
    long leftBytes = bytes;
    Comparator<HourObject> order =
        Comparator.comparing((HourObject one) -> turnOf(one).compareTo(last.checkedUpTo()) <= 0)
            .thenComparing(Scrub::turnOf);
    for (HourObject object : objects.stream().sorted(order).toList()) {
      if (!isThere.test(object)) {
        damage.put(object.key(), new DamagedObjectException(object + ", is missing or cut short"));
      } else if (leftBytes > 0) {
        chosen.add(object);
        leftBytes -= object.bytes();
        upTo = turnOf(object);
      } else if (due.contains(object.key()) || last.damaged().contains(object.key())) {
        chosen.add(object);
      }
    }
    var reader = new ObjectReader(repository, chosen);
    int archived = 0;
    for (HourObject object : chosen) {
      try {
        reader.checkNext();
      } catch (DamagedObjectException e) {
        if (!e.isArchived()) {
          damage.put(object.key(), e);
        } else if (last.format() == Manifest.FORMAT && last.damaged().contains(object.key())) {
          // Release 0.5.1 called every archived object damaged, so its word does not count.
          damage.put(
              object.key(),
              new DamagedObjectException(object + ", was found damaged before it was archived"));
        } else {
          archived++;
        }
      }
    }
    return new Scrub(damage, archived, upTo);
  }

  void sayIfArchived(Consumer<String> notes) {
    if (archived > 0) {
      notes.accept(
          ("Archived objects cannot be read, so only the size of %d was checked. A restore needs"
                  + " them thawed by S3's RestoreObject.")
              .formatted(archived));
    }
  }

  private static String turnOf(HourObject object) {
    return object.key().substring(object.key().lastIndexOf('-') + 1);
  }
}
