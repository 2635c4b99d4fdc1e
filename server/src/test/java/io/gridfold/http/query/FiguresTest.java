package io.gridfold.http.query;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.http.text.Json;
import io.gridfold.reading.Totals;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class FiguresTest {
  @Test
  void aCountPastThirtyTwoBitsIsPrintedWholeAndDividesTheSum() {
    var totals = new Totals(1);
    totals.add(0, 5_000_000_000L, 0, 12_500_000_000_000_000L, 1_000_000, 4_000_000);

    assertEquals(
        "{\"count\":5000000000,\"sum\":12500000000,\"avg\":2.5,\"min\":1,\"max\":4}",
        new String(Json.object(out -> Figures.write(out, totals, 0)), StandardCharsets.UTF_8)
            .strip());
  }
}
