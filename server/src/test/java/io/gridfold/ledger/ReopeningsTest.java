package io.gridfold.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.ledger.map.Change;
import io.gridfold.ledger.map.Dataset;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReopeningsTest {
  private final Reopenings reopenings = new Reopenings();
  private long cut;

  @Test
  void aNameThatIsForgottenNeverSeemsDeletedEarlierThanItWas() {
    for (int id = 1; id <= 10_000; id++) {
      run(List.of(new Dataset(id, "d" + id, 0, 0)), List.of());
      run(List.of(), List.of(id));
      if (id == Dataset.MAX_COUNT) {
        assertEquals(0, reopenings.lastCut("untouched"));
      }
    }
    for (int id = 1; id <= 10_000; id++) {
      assertTrue(reopenings.lastCut("d" + id) >= 2L * id);
    }
    assertEquals(cut, reopenings.lastCut("d10000"));
    assertTrue(reopenings.lastCut("untouched") < cut - Dataset.MAX_COUNT);
  }

  @Test
  void onlyTheCommandThatLetsAHorizonFallReopensItsDataset() {
    var dataset = new Dataset(1, "speed", 30, 900);
    run(List.of(dataset), List.of());
    for (int fall = 1; fall <= 2; fall++) {
      dataset = dataset.lowered(400L * fall, 900 - 100L * fall, new Change.NextIds(2, fall, fall));
      run(List.of(dataset), List.of());
      long fallCut = cut;
      run(List.of(dataset.measuring("cars")), List.of());
      assertEquals(fallCut, reopenings.lastCut("speed"));
    }
  }

  private void run(List<Dataset> made, List<Integer> deleted) {
    reopenings.onCommands(
        new Change(
            ++cut, null, List.of(), List.of(), List.of(), made, deleted, List.of(), List.of(),
            List.of(), List.of()));
  }
}
