package io.gridfold.node.folder;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Voucher;
import org.junit.jupiter.api.Test;

/** Processes from 100 on have run on other machines. */
class LastStartTest {
  private final Voucher voucher = Voucher.onHeap();

  @Test
  void aFolderIsFromElsewhereUntilAStartHereIsRegistered() {
    assertFalse(new LastStart(0, 0).enlist(voucher, 1));
    for (int process = 2; process <= 40; process++) {
      assertTrue(new LastStart(9, 100).enlist(voucher, process));
    }
    for (int process = 41; process <= 80; process++) {
      assertFalse(new LastStart(12, 40).enlist(voucher, process));
    }
  }
}
