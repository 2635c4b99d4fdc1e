package io.gridfold.node;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.Checksums;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.Stored;
import io.gridfold.ledger.Dataset;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The file that says which cluster a folder belongs to, and what its datasets were called, so that
 * the folder is never mixed into another cluster and can be salvaged without the ledger.
 */
record Identity(
    @JsonProperty("clusterId") long clusterId,
    @JsonProperty("cut") long cut,
    @JsonProperty("nextDataset") int nextDataset,
    @JsonProperty("datasets") List<Dataset> datasets) {
  private static final String PATH = "identity";

  /** Null if the file is missing or damaged. Blocks on the disk. */
  static @Nullable Identity read(Disk disk) {
    if (!disk.list("").contains(PATH) || disk.size(PATH) < Long.BYTES) {
      return null;
    }
    byte[] file = disk.read(PATH, 0, (int) disk.size(PATH));
    byte[] body = Arrays.copyOfRange(file, Long.BYTES, file.length);
    return ByteBuffer.wrap(file).getLong() == checksum(body)
        ? Stored.decode(body, Identity.class)
        : null;
  }

  /** Says whether there was room. Blocks on the disk. */
  boolean write(Disk disk) {
    byte[] body = Stored.encode(this);
    try (Disk.Output output = disk.create(PATH + ".new")) {
      output.append(
          ByteBuffer.allocate(Long.BYTES + body.length).putLong(checksum(body)).put(body).flip());
      output.sync();
      disk.rename(PATH + ".new", PATH);
      disk.syncFolder("");
      return true;
    } catch (DiskFullException _) {
      return false;
    }
  }

  private static long checksum(byte[] bytes) {
    return Integer.toUnsignedLong(Checksums.crc32c(bytes));
  }
}
