package io.gridfold.runtime.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class PreambleTest {
  /** A node of 0.5.1 begins so. It lacks the rules for deletions and trials. */
  @Test
  void aPeerOfAnEarlierReleaseIsRefused() {
    var bytes = Unpooled.wrappedBuffer("GFLD\4\0\0".getBytes(US_ASCII));
    var refusal =
        assertThrows(
            IllegalStateException.class, () -> new Preamble(null).decode(null, bytes, List.of()));
    assertTrue(refusal.getMessage().contains("it runs an earlier release"), refusal.getMessage());
  }
}
