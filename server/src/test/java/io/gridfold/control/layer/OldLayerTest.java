package io.gridfold.control.layer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.control.health.Traffic;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tiling;
import io.gridfold.reading.Box;
import java.util.List;
import org.junit.jupiter.api.Test;

class OldLayerTest {
  @Test
  void aTileThatWasClosedWhileItsNeighbourWentOnIsRedrawnAlone() {
    Box all = Box.ALL;
    var west = new Box(all.lonFromE7(), 0, all.latFromE7(), all.latUntilE7(), 0, Box.FOREVER);
    var east = new Box(0, all.lonUntilE7(), all.latFromE7(), all.latUntilE7(), 0, Box.FOREVER);
    var closed = new Shape(1, 1, 1, west.during(0, 100));
    var tiling =
        new Tiling(
            List.of(
                closed,
                new Shape(2, 1, 1, east),
                new Shape(3, 1, 3, west.during(100, Box.FOREVER))));

    OldLayer old =
        OldLayer.busiest(tiling, OldLayer.byTile(tiling, List.of(new Traffic.Point(-5, 0, 50, 1))));

    assertEquals(closed.box(), old.span());
    assertEquals(List.of(closed), old.shapes());
  }
}
