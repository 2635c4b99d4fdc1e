package io.gridfold.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Voucher;
import org.junit.jupiter.api.Test;

/** Processes from 100 on have run on other machines, or under 0.5.0. */
class LastStartTest {
  private final Voucher memory = Voucher.onHeap();
  private int forgotten;
  private final Voucher voucher =
      new Voucher() {
        @Override
        public long[] read(Part part) {
          return memory.read(part);
        }

        @Override
        public void write(Part part, long... numbers) {
          memory.write(part, numbers);
        }

        @Override
        public void forgetCopiedLog() {
          forgotten++;
        }
      };

  @Test
  void aFolderIsFromElsewhereUntilAStartHereIsRegistered() {
    assertFalse(new LastStart(0, 0, true).enlist(voucher, 1));
    for (int process = 2; process <= 40; process++) {
      assertTrue(new LastStart(9, 100, true).enlist(voucher, process));
    }
    for (int process = 41; process <= 80; process++) {
      assertFalse(new LastStart(12, 40, true).enlist(voucher, process));
    }
  }

  @Test
  void theCopyIsForgottenOnlyIfTheEarlierReleaseHasRunAgain() {
    new LastStart(5, 101, false).enlist(voucher, 1);
    new LastStart(9, 1, true).enlist(voucher, 2);

    new LastStart(2, 100, false).enlist(voucher, 3);
    new LastStart(5, 101, false).enlist(voucher, 4);
    new LastStart(9, 1, false).enlist(voucher, 5);
    assertEquals(0, forgotten, "an older folder passes");

    new LastStart(9, 102, false).enlist(voucher, 6);
    assertEquals(1, forgotten);
    new LastStart(9, 102, false).enlist(voucher, 7);
    assertEquals(1, forgotten, "by now that folder may be an older one");
  }
}
