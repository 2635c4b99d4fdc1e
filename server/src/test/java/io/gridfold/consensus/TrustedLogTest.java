package io.gridfold.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.DamageReports;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.Meters;
import io.gridfold.env.NodeId;
import io.gridfold.runtime.FileDisk;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member that trusts its disk doubts its log only if that may have lost a synced record. */
class TrustedLogTest {
  private static final List<NodeId> MEMBERS =
      List.of(new NodeId("a"), new NodeId("b"), new NodeId("c"));

  @TempDir Path folder;
  private Path reach;
  private Log log;
  private boolean hasRoomForReach = true;

  private Log open() {
    Disk real = new FileDisk(folder);
    var disk =
        (Disk)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> {
                  if (!hasRoomForReach
                      && method.getName().equals("create")
                      && arguments[0].toString().contains("reach")) {
                    throw new DiskFullException("ledger/reach");
                  }
                  try {
                    return method.invoke(real, arguments);
                  } catch (ReflectiveOperationException e) {
                    throw e.getCause();
                  }
                });
    var opened = new Log(disk, MEMBERS);
    opened.account(MEMBERS.getFirst(), new DamageReports(Meters.NONE));
    opened.noteLostRecords(true);
    return opened;
  }

  @BeforeEach
  void begin() {
    reach = folder.resolve("ledger/reach");
    log = open();
    log.know(log.standing().known(), false);
    append(3);
  }

  private void append(int entries) {
    for (int i = 0; i < entries; i++) {
      log.append(new RaftEntry(1, log.lastIndex() + 1, new byte[] {7}, null));
      log.sync();
    }
  }

  private RaftLogFile.Standing afterPowerCut(int tailBytes) throws IOException {
    log.close();
    Files.write(folder.resolve("ledger/log"), new byte[tailBytes], StandardOpenOption.APPEND);
    return open().standing();
  }

  @Test
  void itsReachNeedsNoMoreRoom() throws IOException {
    long bytes = Files.size(reach);
    hasRoomForReach = false;
    append(2);
    assertEquals(bytes, Files.size(reach));
    log.rewrite();
    append(2);
    assertFalse(afterPowerCut(9).doubted());
  }

  /** A log that was written over its room always ends in a bad tail. */
  @Test
  void aCutBetweenTheTwoSyncsIsNoLoss() throws IOException {
    byte[] before = Files.readAllBytes(reach);
    append(1);
    Files.write(reach, before);
    assertFalse(afterPowerCut(4096).doubted());
  }

  @Test
  void norIsOneAfterATruncation() throws IOException {
    byte[] before = Files.readAllBytes(reach);
    log.truncateFrom(2);
    log.sync();
    Files.write(reach, before);
    assertFalse(afterPowerCut(0).blank());
  }

  @Test
  void aReachThatIsFurtherBehindProvesNothing() throws IOException {
    byte[] before = Files.readAllBytes(reach);
    append(2);
    Files.write(reach, before);
    assertTrue(afterPowerCut(9).doubted());
  }
}
