package io.gridfold.store;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gathers the files of a peer's checkpoint beside a tile's own. A file that an earlier offer has
 * brought, or that the tile has already, is not needed again. So a copy that breaks off, or is too
 * old once it is installed, has not been in vain. It blocks on the disk, and one task uses it at a
 * time.
 */
public final class IncomingFiles {
  final Folder incoming;
  final Folder own;

  /** The last offer's. */
  Manifest manifest = new Manifest(0, List.of());

  /** The tile's own files that stand for some of the offer's, by the names of those. */
  final Map<String, Manifest.Entry> twins = new HashMap<>();

  private final Disk disk;

  /** The offer's files that are whole in the incoming folder. */
  private final Set<String> fetched = new HashSet<>();

  private final Set<String> verified = new HashSet<>();

  /** Those of the tile's own files that have turned out to be damaged. */
  private final Set<String> spoilt = new HashSet<>();

  public IncomingFiles(Disk disk, String incomingPath, String tilePath) {
    this.disk = disk;
    var unused = new Mappings(disk, 0);
    incoming = new Folder(disk, unused, incomingPath);
    own = new Folder(disk, unused, tilePath);
  }

  /**
   * Turns to an offer, deletes the incoming files that it has no use for, and names what it has.
   */
  public Set<String> turnTo(byte[] offered) {
    Manifest before = manifest;
    manifest = incoming.decode(offered);
    var wanted = new HashMap<String, Manifest.Entry>();
    manifest.segments().forEach(file -> wanted.put(file.name(), file));
    List<String> found = disk.list(incoming.path);
    for (Manifest.Entry file : before.segments()) {
      if (!(wanted.get(file.name()) instanceof Manifest.Entry now && now.isTwinOf(file))
          || (fetched.contains(file.name()) && !found.contains(file.name()))) {
        fetched.remove(file.name());
        verified.remove(file.name());
      }
    }
    found.stream()
        .filter(name -> !fetched.contains(name))
        .forEach(name -> disk.delete(incoming.pathOf(name)));
    findTwins();
    var present = new HashSet<>(fetched);
    present.addAll(twins.keySet());
    verified.retainAll(present);
    return present;
  }

  private void findTwins() {
    twins.clear();
    var byChecksum = new HashMap<Integer, Manifest.Entry>();
    soundOwnFiles().forEach(file -> byChecksum.put(file.crc32c(), file));
    for (Manifest.Entry file : manifest.segments()) {
      if (!fetched.contains(file.name())
          && byChecksum.remove(file.crc32c()) instanceof Manifest.Entry twin
          && twin.isTwinOf(file)) {
        twins.put(file.name(), twin);
      }
    }
  }

  private List<Manifest.Entry> soundOwnFiles() {
    try {
      var names = new HashSet<>(own.fileNames());
      names.removeAll(spoilt);
      return own.readManifest() instanceof Manifest old
          ? old.segments().stream().filter(file -> names.contains(file.name())).toList()
          : List.of();
    } catch (DamagedFileException _) {
      return List.of();
    }
  }

  /** Notes one of the offer's files that has been written and synced. */
  public void onFetched(String name) {
    fetched.add(name);
  }

  /** The size of the tile's own files that the offer has no use for. */
  public long outdatedBytes() {
    return outdated().stream().mapToLong(name -> disk.size(own.pathOf(name))).sum();
  }

  private List<String> outdated() {
    var names = new ArrayList<>(own.fileNames());
    names.removeAll(Set.copyOf(twins.values().stream().map(Manifest.Entry::name).toList()));
    return names;
  }

  /** Deletes those, and the tile's manifest before them. What is left counts as fetched. */
  public void deleteOutdated() {
    List<String> outdated = outdated();
    own.deleteManifest();
    outdated.forEach(name -> disk.delete(own.pathOf(name)));
    for (var twin : List.copyOf(twins.entrySet())) {
      disk.rename(own.pathOf(twin.getValue().name()), incoming.pathOf(twin.getKey()));
      fetched.add(twin.getKey());
    }
    if (!twins.isEmpty()) {
      twins.clear();
      disk.syncFolder(incoming.path);
    }
  }

  /**
   * Reads the files through that it has not read yet. It says whether the tile's own were sound,
   * and throws {@link DamagedFileException} if a fetched one was not.
   */
  public boolean verify() {
    boolean sound = true;
    for (Manifest.Entry file : manifest.segments()) {
      if (verified.contains(file.name())) {
        continue;
      }
      Manifest.Entry twin = twins.get(file.name());
      try {
        (twin == null ? incoming : own).verify(twin == null ? file : twin);
        verified.add(file.name());
      } catch (DamagedFileException damage) {
        if (twin == null) {
          fetched.remove(file.name());
          throw damage;
        }
        spoilt.add(twin.name());
        sound = false;
      }
    }
    return sound;
  }

  /** Has all files read again, since some time may have passed. */
  public void forgetChecks() {
    verified.clear();
  }

  public void deleteFetched() {
    fetched.clear();
    disk.delete(incoming.path);
  }
}
