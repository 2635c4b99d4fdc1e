package io.gridfold.node.folder;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.CheckedFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.Stored;
import io.gridfold.ledger.cut.StoredLedger;
import io.gridfold.ledger.map.Change;
import io.gridfold.ledger.map.Dataset;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The file that says which cluster a folder belongs to, and what its datasets were called, so that
 * the folder is never mixed into another cluster and can be salvaged without the ledger.
 */
public record Identity(
    @JsonProperty("clusterId") long clusterId,
    @JsonProperty("cut") long cut,
    @JsonProperty("nextDataset") int nextDataset,
    @JsonProperty("datasets") List<Dataset> datasets) {
  static final String PATH = "identity";

  /** Null if the file is missing or damaged. Blocks on the disk. */
  public static @Nullable Identity read(Disk disk) {
    try {
      return readOrThrow(disk);
    } catch (DamagedFileException _) {
      return null;
    }
  }

  /** 0 if the file is missing or damaged. Blocks on the disk. */
  public static long clusterIdOn(Disk disk) {
    return read(disk) instanceof Identity identity ? identity.clusterId : 0;
  }

  /**
   * Null if there is no such file. Throws {@link DamagedFileException} if it is damaged. Blocks on
   * the disk.
   */
  static @Nullable Identity readOrThrow(Disk disk) {
    byte[] body = CheckedFile.read(disk, PATH);
    return body == null ? null : Stored.decode(body, Identity.class);
  }

  /** A ledger knows all that the file does, unless it ends before the cluster's founding. */
  public static @Nullable Identity in(StoredLedger ledger) {
    Change.Header header = ledger.map().header();
    return header.clusterId() == 0
        ? null
        : new Identity(
            header.clusterId(),
            ledger.cut(),
            header.nextIds().dataset(),
            List.copyOf(ledger.map().datasets()));
  }

  /** Whether both give one id to different datasets, which one fork never does. */
  public boolean contradicts(Identity other) {
    return datasets.stream()
        .anyMatch(ours ->
            other.datasets.stream()
                .anyMatch(
                    theirs -> ours.id() == theirs.id() && !ours.name().equals(theirs.name())));
  }

  /** Throws {@link DamagedFileException} unless the disk holds these bytes. Blocks on the disk. */
  static void check(Disk disk, byte[] encoded) {
    if (!Arrays.equals(encoded, CheckedFile.readExisting(disk, PATH))) {
      throw new DamagedFileException(PATH, "it is not the one that was written");
    }
  }

  /** Says whether there was room. Blocks on the disk. */
  public boolean write(Disk disk) {
    return CheckedFile.write(disk, PATH, encode());
  }

  byte[] encode() {
    return Stored.encode(this, Stored.NEWEST_VERSION);
  }
}
