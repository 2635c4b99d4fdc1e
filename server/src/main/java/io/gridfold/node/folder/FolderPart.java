package io.gridfold.node.folder;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.CheckedFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.Stored;
import io.gridfold.ledger.cut.Chain;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A part of a node's folder that may be mounted, copied or put back by itself, and its two kinds of
 * small file. A <b>stamp</b> is an empty file that is named after a start. The <b>note</b> repeats
 * the stamp, so that either may be lost. Until there is a note, the ledger's stamp has a copy. A
 * recent note lies beside it with no sync, which slow disks could not spare. Every method blocks on
 * the disk.
 */
public enum FolderPart {
  LEDGER("ledger"),
  TILES("tiles"),
  INTAKE("intake");

  private static final String STAMP = "stamp-";
  private static final String COPY = ".copy";
  private static final String RECENT = "chain-recent";

  /**
   * How far the start that wrote a part had followed its ledger, at least.
   *
   * @param nextStream the lowest id that no stream had by then
   * @param unnamedFiles the buffer's files that this start took over though they name no entry,
   *     with the checksum of each one's first chunk, or 0. Null while 0.5.0 may yet add others
   */
  record Note(
      @JsonProperty("stamp") long stamp,
      @JsonProperty("chain") Chain chain,
      @JsonProperty("nextStream") int nextStream,
      @JsonProperty("unnamedFiles") @JsonInclude(JsonInclude.Include.NON_NULL)
          @Nullable Map<String, Integer> unnamedFiles) {}

  public final String folder;
  final String notePath;
  final String recentNotePath;

  FolderPart(String folder) {
    this.folder = folder;
    notePath = folder + "/chain";
    recentNotePath = folder + "/" + RECENT;
  }

  List<Long> readStamps(Disk disk) {
    return stampFiles(disk).stream()
        .map(name -> HexFormat.fromHexDigitsToLong(name, STAMP.length(), STAMP.length() + 16))
        .toList();
  }

  private List<String> stampFiles(Disk disk) {
    return disk.list(folder).stream()
        .filter(name -> name.startsWith(STAMP) && name.matches(STAMP + "[0-9a-f]{16}(\\.copy)?"))
        .toList();
  }

  /** The newer of the two, or null if both are missing or damaged. */
  @Nullable Note readNote(Disk disk) {
    return Stream.of(notePath, recentNotePath)
        .map(path -> readNote(disk, path))
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(note -> note.chain.cut()))
        .orElse(null);
  }

  private static @Nullable Note readNote(Disk disk, String path) {
    try {
      byte[] body = CheckedFile.read(disk, path);
      return body == null ? null : Stored.decode(body, Note.class);
    } catch (DamagedFileException _) {
      return null;
    }
  }

  /** Puts a stamp beside the others, durably. Says whether there was room. */
  boolean addStamp(Disk disk, long stamp) {
    String name = stampName(stamp);
    return create(disk, this == LEDGER ? List.of(name, name + COPY) : List.of(name));
  }

  private boolean create(Disk disk, List<String> names) {
    try {
      names.forEach(name -> disk.create(path(name)).close());
      disk.syncFolder(folder);
      return true;
    } catch (DiskFullException | DamagedFileException _) {
      return false;
    }
  }

  /** Writes the note, and leaves its stamp as the only one. Says whether there was room. */
  boolean stampAlone(Disk disk, Note note) {
    List<String> found = stampFiles(disk);
    String own = stampName(note.stamp);
    return (found.contains(own) || create(disk, List.of(own)))
        && found.stream().allMatch(old -> old.startsWith(own) || disk.deleteIfRoom(path(old)))
        && (!disk.list(folder).contains(RECENT) || disk.deleteIfRoom(recentNotePath))
        && writeNote(disk, note)
        && (!found.contains(own + COPY) || disk.deleteIfRoom(path(own + COPY)));
  }

  /** Says whether there was room. */
  boolean writeNote(Disk disk, Note note) {
    return CheckedFile.write(disk, notePath, Stored.encode(note, Stored.NEWEST_VERSION));
  }

  /** Says whether there was room. */
  boolean writeRecentNote(Disk disk, Note note) {
    return CheckedFile.writeUnsynced(
        disk, recentNotePath, Stored.encode(note, Stored.NEWEST_VERSION));
  }

  /** Throws {@link DamagedFileException} unless the stamp and a sound note are there. */
  void check(Disk disk, long stamp) {
    var _ = disk.size(path(stampName(stamp)));
    var _ = CheckedFile.readExisting(disk, notePath);
  }

  private static String stampName(long stamp) {
    return STAMP + HexFormat.of().toHexDigits(stamp);
  }

  private String path(String name) {
    return folder + "/" + name;
  }
}
