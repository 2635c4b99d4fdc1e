package io.gridfold.node.folder;

import io.gridfold.env.Disk;
import io.gridfold.ledger.cut.Chain;
import io.gridfold.node.folder.FolderPart.Note;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The stamps and notes that a start found in each {@link FolderPart}. Immutable. */
public final class Stamps {
  /**
   * Starts that never register add one each, and none may be deleted until one does. The ledger's
   * part has no limit, since its stamps alone prove which starts the folder made.
   */
  private static final int MOST_STAMPS = 16;

  private final Map<FolderPart, Set<Long>> stamps = new EnumMap<>(FolderPart.class);
  private final Map<FolderPart, Note> notes = new EnumMap<>(FolderPart.class);

  /** Blocks on the disk. */
  public Stamps(Disk disk) {
    for (FolderPart part : FolderPart.values()) {
      var found = new HashSet<>(part.readStamps(disk));
      if (part.readNote(disk) instanceof Note note) {
        notes.put(part, note);
        found.add(note.stamp());
      }
      stamps.put(part, found);
    }
  }

  /** Puts a new stamp beside these, and says whether every part has it. Blocks on the disk. */
  boolean addToAll(Disk disk, long stamp) {
    return Stream.of(FolderPart.values()).allMatch(part -> addTo(part, disk, stamp));
  }

  boolean addTo(FolderPart part, Disk disk, long stamp) {
    return (part == FolderPart.LEDGER || of(part).size() < MOST_STAMPS)
        && part.addStamp(disk, stamp);
  }

  public Set<Long> of(FolderPart part) {
    return stamps.getOrDefault(part, Set.of());
  }

  public boolean has(FolderPart part, long stamp) {
    return of(part).contains(stamp);
  }

  /** Whether a part is as a registration asks. One of a release before 0.5.0 has the stamp 0. */
  boolean fits(FolderPart part, long stamp) {
    return has(part, stamp) || (stamp == 0 && !notes.containsKey(part));
  }

  /**
   * Whether the last start did not take over a file of the buffer that names no entry. 0.5.1 listed
   * some files by their names alone, with a 0.
   */
  public boolean isUnlisted(String path, int firstChunkCrc32c) {
    return listedFiles() instanceof Map<String, Integer> listed
        && !(listed.get(path) instanceof Integer crc && (crc == 0 || crc == firstChunkCrc32c));
  }

  /** See {@link Note#unnamedFiles}. */
  @Nullable Map<String, Integer> listedFiles() {
    return notes.get(FolderPart.INTAKE) instanceof Note note ? note.unnamedFiles() : null;
  }

  /** The part's own note, if the ledger holds its chain. */
  @Nullable Note noteHeldBy(Chain ledger, FolderPart part) {
    return notes.get(part) instanceof Note note && ledger.holds(note.chain().end()) ? note : null;
  }

  /** The furthest that the start which wrote a part is known to have come, by any part's note. */
  public Chain chainOf(FolderPart part) {
    return longest(notes.values().stream().filter(note -> has(part, note.stamp())));
  }

  public Chain longestChain() {
    return longest(notes.values().stream());
  }

  private static Chain longest(Stream<Note> some) {
    return some.map(Note::chain).max(Comparator.comparingLong(Chain::cut)).orElse(Chain.NONE);
  }
}
