package io.gridfold.env;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
  @Test
  void theSharesAddUpToTheHeapAndTheHeapFitsTheWhole() {
    for (long mib = 384; mib < 1 << 20; mib += 1 + mib / 16) {
      var account = new MemoryAccount(mib);
      long shares =
          Arrays.stream(HeapShare.values()).mapToLong(one -> one.of(account.memoryBytes())).sum();
      long left =
          (account.heapMib() << 20)
              - MemoryAccount.frontBytes(account.hotBytes())
              - (shares + account.requestBytes() + account.peerBytes() + account.reserveBytes());
      assertTrue(left >= 0 && left < 1_024, mib + " MiB leaves " + left);
      assertTrue(account.memoryBytes() > 40 << 20 && account.hotBytes() > 0, mib + " MiB");
      long takenMib = account.heapMib() + account.directMib() + (account.hotBytes() >> 20);
      assertTrue(takenMib <= mib - 170, mib + " MiB gives out " + takenMib);
    }
  }

  @Test
  void theLargestRequestsAreThoseThatTheApiStates() {
    assertEquals(11_971_242, new MemoryAccount(512).requestBytes() / 6);
    assertEquals(29_884_416, new MemoryAccount(1_024).requestBytes() / 6);
    assertEquals(148_985_173, new MemoryAccount(4_096).requestBytes() / 6);
  }

  @Test
  void aNodeOfOneGibibyteIsNotSmall() {
    assertTrue(Tuning.standard(new MemoryAccount(900).memoryBytes()).isSmall());
    assertFalse(Tuning.standard(new MemoryAccount(1_024).memoryBytes()).isSmall());
  }
}
