package io.gridfold.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.DamageReports;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DataLossException;
import io.gridfold.env.Disk;
import io.gridfold.env.Meters;
import io.gridfold.env.NodeId;
import io.gridfold.env.Voucher;
import io.gridfold.runtime.FileDisk;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sole voter tells a torn end of its log from damage, wherever that is. */
class LoneLogTest {
  private static final NodeId SELF = new NodeId("a");
  private static final int ENTRIES = 3;

  @TempDir Path folder;
  private Path file;
  private byte[] sound;
  private int lastRecordBytes;

  private Log open(NodeId... founders) {
    return open(new FileDisk(folder), founders);
  }

  private static Log open(Disk disk, NodeId... founders) {
    var log = new Log(disk, List.of(founders));
    log.account(SELF, new DamageReports(Meters.NONE));
    return log;
  }

  private void write(NodeId... founders) throws IOException {
    file = folder.resolve("ledger/log");
    Log log = open(founders);
    log.sync();
    for (int index = 1; index <= ENTRIES; index++) {
      long before = Files.size(file);
      log.append(new RaftEntry(1, index, new byte[] {7}, null));
      log.sync();
      lastRecordBytes = (int) (Files.size(file) - before);
    }
    log.close();
    sound = Files.readAllBytes(file);
  }

  private void flip(int bit) throws IOException {
    byte[] damaged = sound.clone();
    damaged[bit / 8] ^= (byte) (1 << (bit % 8));
    Files.write(file, damaged);
  }

  @Test
  void aCrashBetweenReplacingTheLogAndItsReachIsNoLoss() throws IOException {
    write(SELF);
    byte[] reach = Files.readAllBytes(folder.resolve("ledger/reach"));
    Log log = open(SELF);
    log.rewrite();
    log.close();
    assertTrue(Files.size(file) < sound.length);
    Files.write(folder.resolve("ledger/reach"), reach);
    var read = new RaftLogFile(new FileDisk(folder), RaftLogFile.LOG);
    var _ = read.read();
    assertEquals(RaftLogFile.Loss.NONE, read.loss(ENTRIES));
  }

  @Test
  void everyFlippedBitAndEveryCutStopsIt() throws IOException {
    write(SELF);
    for (int bit = 0; bit < 8 * sound.length; bit++) {
      flip(bit);
      assertThrows(DataLossException.class, () -> open(SELF), "bit " + bit);
      Files.write(file, Arrays.copyOf(sound, bit / 8));
      assertThrows(DataLossException.class, () -> open(SELF), "cut at " + bit / 8);
    }
  }

  @Test
  void aFolderThatHasOnlyTheLogShowsDamageBeforeItsLastRecord() throws IOException {
    write(SELF);
    Files.delete(folder.resolve("ledger/reach"));
    for (int bit = 0; bit < 8 * (sound.length - lastRecordBytes); bit++) {
      flip(bit);
      assertThrows(DataLossException.class, () -> open(SELF), "bit " + bit);
    }
  }

  /** Only the sound record after it then shows that the bad one is not torn. */
  @Test
  void soDoesOneWhoseReachEndsBeforeTheDamage() throws IOException {
    write(SELF);
    Path reach = folder.resolve("ledger/reach");
    Files.write(reach, Arrays.copyOf(Files.readAllBytes(reach), 16));
    flip(8 * (sound.length - lastRecordBytes) - 1);
    assertThrows(DataLossException.class, () -> open(SELF));
  }

  @ParameterizedTest
  @ValueSource(strings = {"end", "start", "missing"})
  void aBadLastRecordStopsItIfItsReachIsDamagedToo(String harm) throws IOException {
    write(SELF);
    Path reach = folder.resolve("ledger/reach");
    byte[] bytes = Files.readAllBytes(reach);
    bytes[harm.equals("end") ? bytes.length - 1 : 0] ^= 1;
    Files.write(reach, bytes);
    if (harm.equals("missing")) {
      Files.delete(reach);
    }
    assertEquals(ENTRIES, open(SELF).lastIndex());

    flip(8 * sound.length - 1);
    assertThrows(DataLossException.class, () -> open(SELF));
    assertTrue(StoredLog.read(new FileDisk(folder)).damaged());
    Files.createFile(folder.resolve("ledger/trusted"));
    assertEquals(ENTRIES - 1, open(SELF).lastIndex());
  }

  @Test
  void aRecordThatWasNeverFinishedIsDropped() throws IOException {
    write(SELF);
    for (int bytes = 1; bytes < lastRecordBytes; bytes++) {
      int last = sound.length - lastRecordBytes;
      Files.write(file, sound);
      Files.write(file, Arrays.copyOfRange(sound, last, last + bytes), StandardOpenOption.APPEND);
      assertEquals(ENTRIES, open(SELF).lastIndex());
    }
  }

  @Test
  void aBadSectorStopsItOnlyWhileItCannotBeRead() throws IOException {
    write(SELF);
    assertThrows(DamagedFileException.class, () -> open(withBadSector(), SELF));
    assertThrows(DataLossException.class, () -> open(withBadSector(), SELF));
    assertEquals(ENTRIES, open(SELF).lastIndex());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneInItsLastRecordThoughItsReachCannotBeRead(boolean onlyReach) throws IOException {
    write(SELF);
    Log log = open(SELF);
    log.sync();
    log.append(new RaftEntry(1, ENTRIES + 1, new byte[20_000], null));
    log.sync();
    log.close();
    long badOffset = onlyReach ? Long.MAX_VALUE : Files.size(file) - 1;
    Disk failing = failing((path, until) -> path.equals("ledger/reach") || until > badOffset);
    assertThrows(RuntimeException.class, () -> open(failing, SELF));
    assertEquals(ENTRIES + 1, open(SELF).lastIndex());
  }

  @Test
  void aMemberWithPeersGivesItsLogUpOnlyIfTwoStartsInARowCannotReadIt() throws IOException {
    NodeId[] founders = {SELF, new NodeId("b"), new NodeId("c")};
    write(founders);
    assertThrows(DamagedFileException.class, () -> open(withBadSector(), founders));
    assertEquals(ENTRIES, open(founders).lastIndex());
    assertThrows(DamagedFileException.class, () -> open(withBadSector(), founders));
    open(withBadSector(), founders).close();
    // A start reads the log again when the member wakes.
    Log log = open(withBadSector(), founders);
    assertEquals(0, log.lastIndex());
    assertTrue(log.standing().blank());
  }

  @Test
  void afterARepairTheNextReadErrorIsAFirstOneAgain() throws IOException {
    NodeId[] founders = {SELF, new NodeId("b"), new NodeId("c")};
    write(founders);
    assertThrows(DamagedFileException.class, () -> open(withBadSector(), founders));
    Log repaired = open(withBadSector(), founders);
    repaired.append(new RaftEntry(1, 1, new byte[] {7}, null));
    repaired.sync();
    repaired.close();
    assertThrows(DamagedFileException.class, () -> open(withBadSector(), founders));
    assertEquals(1, open(founders).lastIndex());
  }

  private Disk withBadSector() {
    return failing((path, _) -> path.equals("ledger/log"));
  }

  /** The test takes a read's file and end. */
  private Disk failing(BiPredicate<String, Long> fails) {
    var disk = new FileDisk(folder);
    InvocationHandler calls =
        (_, method, arguments) -> {
          if (method.getName().equals("read")
              && fails.test((String) arguments[0], (long) arguments[1] + (int) arguments[2])) {
            throw new DamagedFileException(
                (String) arguments[0], new IOException("Input/output error"));
          }
          return method.invoke(disk, arguments);
        };
    return (Disk)
        Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, calls);
  }

  @Test
  void aVoucherShowsItStillAloneOnlyOnceAStartHasCounted() throws IOException {
    write(SELF);
    Voucher voucher = Voucher.onHeap();
    var seen = new ArrayList<Boolean>();
    for (int start = 0; start < 4; start++) {
      var log = new Log(new FileDisk(folder), voucher, List.of(SELF));
      log.account(SELF, new DamageReports(Meters.NONE));
      log.know(log.standing().known(), false);
      log.sync();
      seen.add(log.isStillAlone());
      if (start == 1) {
        log.prove();
      }
      log.close();
    }
    assertEquals(List.of(false, false, true, true), seen);
  }

  @Test
  void aMemberWithPeersKeepsWhatPrecedesTheDamage() throws IOException {
    NodeId[] founders = {SELF, new NodeId("b"), new NodeId("c")};
    write(founders);
    flip(8 * (sound.length - lastRecordBytes) - 1);
    assertEquals(ENTRIES - 2, open(founders).lastIndex());
  }
}
