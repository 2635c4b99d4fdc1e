package io.gridfold.cell;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.reading.Box;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.RowsBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowSetTest {
  @Test
  void rowsThatShareTheirSecretHashAreToldApartByEachField() {
    var held = new RowsBuilder(1);
    held.add("car", 7, 7, 7, 7);
    var set = new RowSet(1);
    set.addNew(withOneHash(held), Cuts.of(1, 1));

    var sent = new RowsBuilder(6);
    sent.add("cab", 7, 7, 7, 7);
    sent.add("car", 8, 7, 7, 7);
    sent.add("car", 7, 8, 7, 7);
    sent.add("car", 7, 7, 8, 7);
    sent.add("car", 7, 7, 7, 8);
    sent.add("car", 7, 7, 7, 7);
    Arrivals arrivals = withOneHash(sent);
    set.markChosen(arrivals, arrivals.chooseWithin(Box.ALL));
    assertEquals(List.of(5), IntStream.range(0, 6).filter(arrivals::isHeld).boxed().toList());
  }

  private static Arrivals withOneHash(RowsBuilder rows) {
    var arrivals = new Arrivals(rows.build());
    Arrays.fill(arrivals.secretHashes(), 1);
    return arrivals;
  }
}
