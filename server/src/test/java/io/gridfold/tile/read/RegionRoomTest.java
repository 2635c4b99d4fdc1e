package io.gridfold.tile.read;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.admission.Asker;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegionRoomTest {
  private static final Asker BERLIN = Asker.of("berlin", "speed");
  private static final Asker PARIS = Asker.of("paris", "speed");

  private final RegionRoom room = new RegionRoom(128 << 20);

  @ParameterizedTest
  @ValueSource(longs = {10_000, 50_000_000})
  void oneTokensRegionsLeaveRoomForAnothers(long bytes) {
    int taken = 0;
    while (room.take(taken, BERLIN, bytes)) {
      taken++;
    }
    assertTrue(room.take("modest", PARIS, 400_000));
    assertFalse(room.take("outsize", Asker.of("rome", "speed"), 50_000_000));
    room.giveBack("modest");
    room.giveBack(0);
    assertTrue(room.take(0, BERLIN, bytes));
  }
}
