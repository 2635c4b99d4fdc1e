package io.gridfold.tile.read;

import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.gridfold.reading.Box;
import io.gridfold.tile.TileMessage.Share;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.junit.jupiter.api.Test;

class PinnedCutTest {
  @Test
  void itAnswersOnlyForWhatAReplicaHasKept() {
    var held = new Int2ObjectHashMap<PinnedCut.Held>();
    held.put(7, new PinnedCut.Held(Box.ALL.during(100, 200), null, null, null));
    var cut = new PinnedCut(held, Set.of());
    assertNotNull(cut.pin(new Share(0, 7, Box.ALL.during(100, 200), 0)));
    assertNull(cut.pin(new Share(0, 7, Box.ALL.during(99, 200), 0)));
    assertNull(cut.pin(new Share(0, 8, Box.ALL.during(100, 200), 0)));
  }
}
