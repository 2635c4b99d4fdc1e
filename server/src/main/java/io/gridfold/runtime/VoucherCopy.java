package io.gridfold.runtime;

import io.gridfold.env.CheckedFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.Voucher;
import io.gridfold.env.Voucher.Part;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What outlasts a reboot of a {@link Voucher}: the cluster that a folder last served, and how far
 * its log had got some seconds ago. It lies on the machine's own disk, so it shows a data volume
 * that is missing or has gone back. It may be old or gone itself, so it never proves a folder new,
 * and no failure of it stops the node. Any thread may call it.
 */
final class VoucherCopy implements Voucher {
  private static final Logger LOG = LoggerFactory.getLogger(VoucherCopy.class);

  /** How long a volume may stay unmounted. */
  private static final Duration KEPT_UNUSED = Duration.ofDays(90);

  private final Voucher voucher;
  private final Path folder;
  private final String stem;
  private final String name;
  private long[] saved = {};
  private boolean warned;

  VoucherCopy(Voucher voucher, Path cache, Path dataFolder, String owner, String address) {
    this.voucher = voucher;
    folder = cache.resolve("vouchers");
    stem = VoucherFile.nameOf(dataFolder) + VoucherFile.suffixOf(owner);
    name = stem + VoucherFile.suffixOf(address);
  }

  /**
   * Gives an erased voucher the state in which a start that never served would have left it.
   *
   * @param clusterId the one that the data folder names, or 0
   */
  synchronized void load(long clusterId) {
    if (!Files.exists(folder.resolve(name))) {
      takeOverFromAnotherAddress(clusterId);
    }
    long[] served = readFile(name);
    if (voucher.read(Part.CLUSTER).length == 0 && !voucher.wasElsewhere() && served.length > 0) {
      voucher.write(Part.SERVED_LOG, logOf(served));
      voucher.write(Part.CLUSTER, served[0], served[0]);
    }
    sweep();
  }

  /** The same path and name may be those of another cluster's node, in a container beside this. */
  private void takeOverFromAnotherAddress(long clusterId) {
    try (var paths = Files.newDirectoryStream(folder, stem + "*")) {
      for (Path path : paths) {
        long[] served = readFile(path.getFileName().toString());
        if (served.length > 0 && served[0] == clusterId) {
          Files.move(path, folder.resolve(name));
          return;
        }
      }
    } catch (IOException e) {
      LOG.debug("Could not search {}, as before its first use", folder, e);
    }
  }

  private static long[] logOf(long[] served) {
    return Arrays.stream(served).skip(1).toArray();
  }

  /** None if the file is missing or damaged. */
  private long[] readFile(String file) {
    try {
      if (Files.exists(folder.resolve(file))
          && CheckedFile.read(new FileDisk(folder), file) instanceof byte[] body) {
        var numbers = new long[body.length / Long.BYTES];
        ByteBuffer.wrap(body).asLongBuffer().get(numbers);
        return numbers;
      }
    } catch (UncheckedIOException | DamagedFileException | DiskFullException e) {
      warn(e);
    }
    return new long[0];
  }

  private void sweep() {
    Instant old = Instant.now().minus(KEPT_UNUSED);
    try (var paths = Files.newDirectoryStream(folder)) {
      for (Path path : paths) {
        if (!path.getFileName().toString().equals(name)
            && Files.getLastModifiedTime(path).toInstant().isBefore(old)) {
          Files.delete(path);
        }
      }
    } catch (IOException e) {
      LOG.debug("Could not sweep {}, as when another node was quicker", folder, e);
    }
  }

  /** Does nothing until the node has served. */
  synchronized void save() {
    long[] cluster = voucher.read(Part.CLUSTER);
    if (cluster.length == 1) {
      writeFile(LongStream.concat(LongStream.of(cluster), LongStream.of(voucher.read(Part.LOG))));
    }
  }

  private void writeFile(LongStream contents) {
    long[] numbers = contents.toArray();
    var body = ByteBuffer.allocate(numbers.length * Long.BYTES);
    body.asLongBuffer().put(numbers);
    try {
      if (Arrays.equals(saved, numbers) && Files.exists(folder.resolve(name))) {
        Files.setLastModifiedTime(folder.resolve(name), FileTime.from(Instant.now()));
      } else if (CheckedFile.write(new FileDisk(folder), name, body.array())) {
        saved = numbers;
      }
    } catch (IOException | UncheckedIOException | DamagedFileException | DiskFullException e) {
      warn(e);
    }
  }

  @Override
  public synchronized void forgetServedLog() {
    voucher.forgetServedLog();
    try {
      if (Files.deleteIfExists(folder.resolve(name))) {
        new FileDisk(folder).syncFolder("");
      }
    } catch (IOException | UncheckedIOException | DamagedFileException | DiskFullException e) {
      warn(e);
    }
  }

  @Override
  public long[] read(Part part) {
    return voucher.read(part);
  }

  @Override
  public void write(Part part, long... numbers) {
    voucher.write(part, numbers);
  }

  @Override
  public boolean wasElsewhere() {
    return voucher.wasElsewhere();
  }

  private void warn(Exception e) {
    if (!warned) {
      warned = true;
      LOG.warn(
          "Could not use {}, so after a reboot an old or unmounted volume may go unnoticed: {}",
          folder,
          e.toString());
    }
  }
}
