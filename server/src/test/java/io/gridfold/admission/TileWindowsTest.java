package io.gridfold.admission;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import org.junit.jupiter.api.Test;

class TileWindowsTest {
  private static final Asker FLOODER = Asker.of("a", "speed");

  private final TileWindows windows = new TileWindows();

  private int fill(int tile) {
    int entered = 0;
    while (windows.of(FLOODER, tile, 0).enter()) {
      entered++;
    }
    return entered;
  }

  private void answer(int tile, int queries, long waitNanos) {
    for (int i = 0; i < queries; i++) {
      windows.of(FLOODER, tile, 0).leave(waitNanos);
    }
  }

  @Test
  void onlyAnAskerThatWasLatelyRefusedIsBounded() {
    assertNull(windows.of(FLOODER, 1, 0));
    windows.onRefused(FLOODER, 0);
    assertNull(windows.of(Asker.of("b", "speed"), 1, 0));
    assertNull(windows.of(Asker.of("a", "heat"), 1, 0));
    assertNotNull(windows.of(FLOODER, 1, SECONDS));
    assertNull(windows.of(FLOODER, 1, 2 * SECONDS));
  }

  @Test
  void aSlowTilesWindowShrinksWhileAPromptOnesGrows() {
    windows.onRefused(FLOODER, 0);
    answer(1, fill(1), 100 * MILLIS);
    answer(2, fill(2), 10 * MILLIS);
    assertEquals(2, fill(1));
    assertEquals(71, fill(2));
  }
}
