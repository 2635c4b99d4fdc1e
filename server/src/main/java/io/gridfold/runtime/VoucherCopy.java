package io.gridfold.runtime;

import io.gridfold.env.CheckedFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.Voucher;
import io.gridfold.env.Voucher.Part;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What outlasts a reboot of a {@link Voucher}: the cluster that a folder last served, and how far
 * its log had got some seconds ago. It lies on the machine's own disk, so it shows a data volume
 * that is missing or has gone back. It may be old or gone itself, so it never proves a folder new,
 * and no failure of it stops the node. One thread at a time may load or save it.
 */
final class VoucherCopy implements Voucher {
  private static final Logger LOG = LoggerFactory.getLogger(VoucherCopy.class);

  /** How long a volume may stay unmounted. */
  private static final Duration KEPT_UNUSED = Duration.ofDays(90);

  private final Voucher voucher;
  private final Path folder;
  private final String name;
  private byte[] saved = {};
  private boolean warned;

  VoucherCopy(Voucher voucher, Path cache, Path dataFolder, String owner) {
    this.voucher = voucher;
    folder = cache.resolve("vouchers");
    name = VoucherFile.nameOf(dataFolder) + "-" + Integer.toHexString(owner.hashCode());
  }

  /** Gives an erased voucher the state in which a start that never served would have left it. */
  void load() {
    try {
      if (voucher.read(Part.CLUSTER).length == 0
          && !voucher.wasElsewhere()
          && Files.exists(folder.resolve(name))
          && CheckedFile.read(new FileDisk(folder), name) instanceof byte[] body) {
        LongBuffer in = ByteBuffer.wrap(body).asLongBuffer();
        long cluster = in.get();
        var log = new long[in.remaining()];
        in.get(log);
        voucher.write(Part.SERVED_LOG, log);
        voucher.write(Part.CLUSTER, cluster, cluster);
      }
    } catch (UncheckedIOException | DamagedFileException | DiskFullException e) {
      warn(e);
    }
    sweep();
  }

  private void sweep() {
    Instant old = Instant.now().minus(KEPT_UNUSED);
    try (var paths = Files.newDirectoryStream(folder)) {
      for (Path path : paths) {
        if (!path.endsWith(name) && Files.getLastModifiedTime(path).toInstant().isBefore(old)) {
          Files.delete(path);
        }
      }
    } catch (IOException e) {
      LOG.debug("Could not sweep {}, as when another node was quicker", folder, e);
    }
  }

  /** Does nothing until the node has served. */
  void save() {
    long[] cluster = voucher.read(Part.CLUSTER);
    if (cluster.length != 1) {
      return;
    }
    long[] log = voucher.read(Part.LOG);
    var body = ByteBuffer.allocate((1 + log.length) * Long.BYTES);
    body.asLongBuffer().put(cluster).put(log);
    try {
      if (Arrays.equals(saved, body.array()) && Files.exists(folder.resolve(name))) {
        Files.setLastModifiedTime(folder.resolve(name), FileTime.from(Instant.now()));
      } else if (CheckedFile.write(new FileDisk(folder), name, body.array())) {
        saved = body.array();
      }
    } catch (IOException | UncheckedIOException | DamagedFileException | DiskFullException e) {
      warn(e);
    }
  }

  @Override
  public void forgetServedLog() {
    voucher.forgetServedLog();
    try {
      if (Files.deleteIfExists(folder.resolve(name))) {
        new FileDisk(folder).syncFolder("");
      }
    } catch (IOException | UncheckedIOException e) {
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
