package io.gridfold.cli.repository;

import io.gridfold.reading.Rows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Reads a backup's objects in a given order, and goes on with their replacements if a later backup
 * rewrites them meanwhile. One thread uses it.
 */
public final class FollowingReader {
  private final Repository repository;

  /** One is empty if all its readings were erased. */
  private final List<Optional<HourObject>> objects = new ArrayList<>();

  private int place;
  private int followedBackup;
  private ErasedReadings erased;
  private ObjectReader reader;

  public FollowingReader(Repository repository, Manifest backup, List<HourObject> wanted) {
    this.repository = repository;
    wanted.forEach(object -> objects.add(Optional.of(object)));
    followedBackup = backup.number();
    erased = new ErasedReadings(backup.erasures());
    reader = new ObjectReader(repository, wanted);
  }

  /** By the newest backup that it has followed. */
  public ErasedReadings erased() {
    return erased;
  }

  /** As {@link ObjectReader#next}. It may hand on some rows twice. */
  public void next(Consumer<Rows> sink) throws IOException {
    try {
      while (objects.get(place).isPresent()) {
        try {
          reader.next(sink);
          return;
        } catch (DamagedObjectException e) {
          follow(repository.findLater(followedBackup).orElseThrow(() -> e));
        }
      }
    } finally {
      place++;
    }
  }

  private void follow(Manifest later) {
    followedBackup = later.number();
    erased = new ErasedReadings(later.erasures());
    List<Optional<HourObject>> left = objects.subList(place, objects.size());
    left.replaceAll(object ->
        object.flatMap(one -> one.replacedBy(later.replacements().get(one.key())).findAny()));
    reader = new ObjectReader(repository, left.stream().flatMap(Optional::stream).toList());
  }
}
