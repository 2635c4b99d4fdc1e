package io.gridfold.identity;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.CheckedFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.NodeId;
import io.gridfold.env.Stored;
import java.util.List;

/** A process's claim to vote under a name. Of two claims, the one with the higher number counts. */
public record Start(
    @JsonProperty("node") NodeId node,
    @JsonProperty("number") long number,
    @JsonProperty("process") long process) {
  private static final String PATH = "starts";

  /** The file's contents. */
  record Newest(@JsonProperty("starts") List<Start> starts) {}

  boolean isAfter(Start other) {
    return number != other.number ? number > other.number : process > other.process;
  }

  /** None if the file is missing or damaged; the peers then tell of them. Blocks on the disk. */
  public static List<Start> read(Disk disk) {
    try {
      byte[] body = CheckedFile.read(disk, PATH);
      return body == null ? List.of() : Stored.decode(body, Newest.class).starts();
    } catch (DamagedFileException _) {
      return List.of();
    }
  }

  /** Says whether there was room. Blocks on the disk. */
  static boolean write(Disk disk, List<Start> starts) {
    return CheckedFile.write(disk, PATH, Stored.encode(new Newest(starts)));
  }
}
