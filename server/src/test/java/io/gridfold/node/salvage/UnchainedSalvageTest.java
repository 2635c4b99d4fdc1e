package io.gridfold.node.salvage;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Disk;
import io.gridfold.ledger.map.Change;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.node.folder.Identity;
import io.gridfold.runtime.FileDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two folders have no chain, as before 0.5.0, and so may be of two forks. */
class UnchainedSalvageTest {
  private static final Dataset KEPT = new Dataset(1, "speed", 1_000, 5_000);

  @TempDir private Path older;
  @TempDir private Path newer;

  @Test
  void aRetentionThatOnlyOneShortenedAndPutBackIsNamed() {
    assertTrue(isNamed(KEPT.raised(10, 5_990).lowered(1_000, 5_100, new Change.NextIds(2, 2, 2))));
  }

  @Test
  void aHorizonThatHasMerelyMovedOnIsNot() {
    assertFalse(isNamed(KEPT.raised(1_000, 5_100)));
  }

  private boolean isNamed(Dataset later) {
    Disk one = new FileDisk(older);
    Disk other = new FileDisk(newer);
    assertTrue(new Identity(7, 10, 2, List.of(KEPT)).write(one));
    assertTrue(new Identity(7, 20, 2, List.of(later)).write(other));
    var losses = new ArrayList<String>();
    new Salvage(Map.of("a", one, "b", other), Map.of())
        .read(_ -> {}, loss -> losses.add(loss.what()));
    return losses.stream().anyMatch(loss -> loss.startsWith("a holds [speed]"));
  }
}
