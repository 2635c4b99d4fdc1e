package io.gridfold.chaos.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.Promise;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Driver 1 is erased at cut 10, dropped at 20 and lifted at 30. Writes come at 5, 15 and 35. */
class ErasureCheckTest {
  private static final Set<Promise> BACK = Set.of(Promise.ERASED_ROWS_STAY_ERASED);
  private static final Set<Promise> LOST = Set.of(Promise.SAVED_DATA_IS_NEVER_LOST);

  private static Call at(long cut) {
    return new Call("a", 0, 1, 200, cut, "");
  }

  private static Event write(int cut, int erased) {
    return new Event.ErasableWrite(at(cut), cut, List.of(0, 1), erased, cut);
  }

  private static Set<Promise> broken(int erased, int cut, Integer... ofDriver) {
    List<Integer> all = List.of(5, 15, 35).stream().filter(one -> one <= cut).toList();
    var read = new Event.ErasableRead(at(cut), Map.of(0, all, 1, List.of(ofDriver)));
    var verdict = new Verdict();
    ErasureCheck.check(
        List.of(
            new Event.Erasure(1, 10, 20, 30), write(5, 0), write(15, erased), write(35, 0), read),
        verdict);
    return verdict.broken();
  }

  @Test
  void onlyTheRightRowsAndCountsPass() {
    assertEquals(Set.of(), broken(1, 19, 5));
    assertEquals(Set.of(), broken(1, 20));
    assertEquals(Set.of(), broken(1, 35, 35));
    assertEquals(BACK, broken(0, 20));
    assertEquals(BACK, broken(1, 19, 5, 15));
    assertEquals(BACK, broken(1, 20, 5));
    assertEquals(BACK, broken(1, 35, 35, 35));
    assertEquals(LOST, broken(1, 19));
    assertEquals(LOST, broken(1, 35));
  }
}
