package io.gridfold.identity;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.CheckedFile;
import io.gridfold.env.Checksums;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.NodeId;
import io.gridfold.env.Stored;
import java.util.Arrays;
import java.util.List;

/**
 * A process's claim to vote under a name. Of two claims, the one with the higher number counts.
 *
 * @param firstProcess the one that took this number. Its successors on the same machine keep both,
 *     so they outrank only each other
 * @param restarts how many of those there have been
 */
public record Start(
    @JsonProperty("node") NodeId node,
    @JsonProperty("number") long number,
    @JsonProperty("firstProcess") long firstProcess,
    @JsonProperty("restarts") long restarts,
    @JsonProperty("process") long process) {
  public static final String PATH = "starts";

  /** The file's contents. */
  record Newest(@JsonProperty("starts") List<Start> starts) {}

  static Start first(NodeId node, long number, long process) {
    return new Start(node, number, process, 0, process);
  }

  boolean isAfter(Start other) {
    return Arrays.compare(rank(), other.rank()) > 0;
  }

  private long[] rank() {
    return new long[] {number, firstProcess, restarts, process};
  }

  static long checksum(List<Start> starts) {
    return Checksums.crc32c(Stored.encode(new Newest(starts)));
  }

  /** None if the file is missing or damaged; the peers then tell of them. Blocks on the disk. */
  public static List<Start> read(Disk disk) {
    try {
      byte[] body = CheckedFile.readOrItsRoom(disk, PATH);
      return body == null ? List.of() : Stored.decode(body, Newest.class).starts();
    } catch (DamagedFileException _) {
      return List.of();
    }
  }

  /** Says whether there was room. Blocks on the disk. */
  static boolean write(Disk disk, List<Start> starts) {
    byte[] body = Stored.encode(new Newest(starts));
    return CheckedFile.write(disk, PATH, body) || CheckedFile.writeInRoom(disk, PATH, body);
  }
}
