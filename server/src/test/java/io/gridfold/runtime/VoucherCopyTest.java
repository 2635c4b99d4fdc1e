package io.gridfold.runtime;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.gridfold.env.Voucher;
import io.gridfold.env.Voucher.Part;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a reboot, a voucher knows what speaks against a folder, and nothing that speaks for it. */
class VoucherCopyTest {
  @TempDir Path cache;

  @Test
  void onlyTheServedClusterAndItsLogComeBack() {
    serve();
    Voucher next = afterReboot("a");
    assertArrayEquals(new long[] {7, 7}, next.read(Part.CLUSTER));
    assertArrayEquals(new long[] {7}, next.read(Part.SERVED_LOG));
    for (Part proof : new Part[] {Part.LOG, Part.START, Part.REGISTRATION}) {
      assertArrayEquals(new long[0], next.read(proof));
    }
    assertArrayEquals(new long[0], afterReboot("b").read(Part.CLUSTER));
  }

  @Test
  void aDamagedCopyCountsAsNone() throws IOException {
    serve();
    try (var files = Files.list(cache.resolve("vouchers"))) {
      for (Path file : files.toList()) {
        Files.write(file, new byte[24]);
      }
    }
    assertArrayEquals(new long[0], afterReboot("a").read(Part.CLUSTER));
  }

  @Test
  void aFolderThatCannotBeWrittenStopsNothing() throws IOException {
    Files.createFile(cache.resolve("vouchers"));
    serve();
    assertArrayEquals(new long[0], afterReboot("a").read(Part.CLUSTER));
  }

  @Test
  void anOperatorsWordEndsTheCopyAtOnce() {
    serve();
    new VoucherCopy(Voucher.onHeap(), cache, Path.of("data"), "a", "here").forgetServedLog();
    assertArrayEquals(new long[0], afterReboot("a").read(Part.SERVED_LOG));
  }

  @Test
  void itFollowsItsNodeToAnotherAddressButReachesNoOtherClustersNamesake() {
    serve();
    assertArrayEquals(new long[0], afterReboot("a", "staging", 0).read(Part.CLUSTER));
    assertArrayEquals(new long[0], afterReboot("a", "staging", 8).read(Part.CLUSTER));
    assertArrayEquals(new long[] {7}, afterReboot("a").read(Part.SERVED_LOG));
    assertArrayEquals(new long[] {7}, afterReboot("a", "moved", 7).read(Part.SERVED_LOG));
  }

  private void serve() {
    Voucher voucher = Voucher.onHeap();
    for (Part part : Part.values()) {
      voucher.write(part, 7);
    }
    new VoucherCopy(voucher, cache, Path.of("data"), "a", "here").save();
  }

  private Voucher afterReboot(String owner) {
    return afterReboot(owner, "here", 0);
  }

  private Voucher afterReboot(String owner, String address, long foldersCluster) {
    Voucher voucher = Voucher.onHeap();
    new VoucherCopy(voucher, cache, Path.of("data"), owner, address).load(foldersCluster);
    return voucher;
  }
}
