package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.AtomicFile;
import io.gridfold.env.DiskFullException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AtomicFileTest {
  private static final String PATH = "folder/file";
  private static final byte[] OLD = {1, 2, 3};
  private static final byte[] NEW = {4, 5, 6, 7, 8};

  private static MemoryDisk withOldFile() {
    var disk = new MemoryDisk();
    AtomicFile.write(disk, PATH, OLD);
    return disk;
  }

  /** Says whether the write ended before the power did. */
  private static boolean losePowerAt(int step, Random random) {
    MemoryDisk disk = withOldFile();
    disk.callsUntilPowerLoss = step;
    boolean finished = true;
    try {
      AtomicFile.write(disk, PATH, NEW);
    } catch (MemoryDisk.PowerLost _) {
      finished = false;
    }
    disk.powerUp(random);
    byte[] found = disk.bytes(PATH);
    assertTrue(
        Arrays.equals(found, NEW) || (!finished && Arrays.equals(found, OLD)),
        "step " + step + " left " + Arrays.toString(found));
    return finished;
  }

  @Test
  void powerLossAtAnyStepLeavesTheOldFileOrTheNewAndAfterTheLastOnlyTheNew() {
    var random = new Random(1);
    boolean finished = false;
    for (int step = 0; !finished; step++) {
      for (int outcome = 0; outcome < 100; outcome++) {
        finished = losePowerAt(step, random);
      }
    }
  }

  @Test
  void aFullDiskLeavesTheOldFileAndNoDraft() {
    MemoryDisk disk = withOldFile();
    disk.roomBytes = 1;
    assertThrows(DiskFullException.class, () -> AtomicFile.write(disk, PATH, NEW));
    assertEquals(List.of("file"), disk.list("folder"));
    assertArrayEquals(OLD, disk.bytes(PATH));
  }
}
