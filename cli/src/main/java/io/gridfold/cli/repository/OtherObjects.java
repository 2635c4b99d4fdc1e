package io.gridfold.cli.repository;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A check of the objects that a plain restore does not read: those of deleted datasets, and those
 * that only earlier backups need.
 *
 * @param damage what is wrong with each bad object or manifest, and which backup needs it
 */
public record OtherObjects(int count, List<String> damage) {
  /** The newest backup that has it. */
  private record Needed(HourObject object, int backup) {}

  /** Reads all but those with some keys. */
  public static OtherObjects check(Repository repository, Set<String> checked) throws IOException {
    Map<String, Needed> needed = needed(repository, new ArrayList<>());
    needed.keySet().removeAll(checked);
    var causes = new TreeMap<String, String>();
    var reader =
        new ObjectReader(repository, needed.values().stream().map(Needed::object).toList());
    for (String key : needed.keySet()) {
      try {
        reader.checkNext();
      } catch (DamagedObjectException e) {
        causes.put(key, String.valueOf(e.getMessage()));
      }
    }
    // A backup may have run meanwhile, and rightly deleted some.
    var damage = new ArrayList<String>();
    needed(repository, damage)
        .forEach((key, still) -> {
          if (causes.containsKey(key)) {
            damage.add("%s. Backup %d needs it".formatted(causes.get(key), still.backup));
          }
        });
    return new OtherObjects(needed.size(), damage);
  }

  /** By their keys, but for those that a backup has found damaged and a later one has given up. */
  private static Map<String, Needed> needed(Repository repository, List<String> unreadable)
      throws IOException {
    var needed = new LinkedHashMap<String, Needed>();
    var givenUp = new HashSet<String>();
    Manifest newest = LostBackups.in(repository, _ -> {}).last();
    for (int backup : repository.backups()) {
      try {
        Manifest manifest = repository.manifest(backup).amendedBy(newest);
        manifest.objects().forEach(one -> needed.putIfAbsent(one.key(), new Needed(one, backup)));
        givenUp.addAll(manifest.damaged());
      } catch (DamagedObjectException e) {
        unreadable.add(String.valueOf(e.getMessage()));
      }
    }
    givenUp.removeAll(newest.objects().map(HourObject::key).collect(Collectors.toSet()));
    needed.keySet().removeAll(givenUp);
    return needed;
  }
}
