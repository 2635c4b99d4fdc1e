package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.client.Client.naming;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.reading.Box;
import io.gridfold.reading.Piece;
import io.gridfold.reading.PieceCells;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Totals;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage.Results;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One piece over 40 tiles, each of which has a reading in every cell. */
class ManyTilesHeatMapTest {
  private static final int TILES = 40;
  private static final long DAY_MILLIS = 86_400_000;
  private static final Piece PIECE = new Piece(10, 9_837, 10_870);

  private final World world = new World(1);
  private final Settings settings = Settings.standard(256 << 20);
  private final Rig rig = Rig.start(world, settings, 1, 1);
  private Service service;

  @BeforeEach
  void fillTheTiles() {
    rig.health().await();
    service = rig.anyNode().service().orElseThrow();
    await(service.create("speed"));
    Box box = PIECE.box();
    for (int day = 1; day <= TILES; day++) {
      await(naming(service).setRetention("speed", day * DAY_MILLIS));
      var rows = new RowsBuilder(Piece.CELLS);
      for (int cell = 0; cell < Piece.CELLS; cell++) {
        rows.add(
            "car",
            world.nowMillis() - day * DAY_MILLIS + 3_600_000,
            box.latFromE7() + cell / Piece.SIDE * (2 << PIECE.level()),
            box.lonFromE7() + cell % Piece.SIDE * (3 << PIECE.level()),
            day * 1_000_003L + cell);
      }
      await(service.write("speed", rows.build()));
    }
  }

  @Test
  void itsTilesAreAddedUpAsTheyCome() {
    List<PieceCells> held = ask(1).pieces().getFirst();

    int bytes = held.stream().mapToInt(PieceCells::size).sum();
    assertTrue(bytes <= 32 * Piece.CELLS, bytes + " bytes");
    var cells = new Totals(Piece.CELLS);
    held.forEach(share -> share.addTo(cells));
    for (int cell = 0; cell < Piece.CELLS; cell++) {
      assertEquals(TILES, cells.count(cell));
      assertEquals(1_000_003L + cell, cells.minE6(cell));
      assertEquals(TILES * 1_000_003L + cell, cells.maxE6(cell));
      assertEquals(
          TILES * (TILES + 1) / 2 * 1_000_003L + (long) TILES * cell,
          cells.sumE6(cell).longValueExact());
    }
  }

  @Test
  void aReplicaSendsThemAPageAtATime() {
    long[] mostBytes = {0};
    world
        .network()
        .setWrapper((_, message) -> {
          if (message instanceof Results results) {
            long words = results.results().stream().mapToLong(one -> one.totals().length).sum();
            mostBytes[0] = Math.max(mostBytes[0], Long.BYTES * words);
          }
          return message;
        });
    ask(4);
    assertTrue(mostBytes[0] > 0);
    assertTrue(mostBytes[0] < 2L * settings.tuning().pageBytes(), mostBytes[0] + " bytes");
  }

  private Service.Answer ask(int pieces) {
    var part = PIECE.during(0, Box.FOREVER, 1);
    return await(service.aggregate("speed", Collections.nCopies(pieces, part)));
  }

  private <T> T await(CompletableFuture<T> future) {
    assertTrue(world.runUntil(future::isDone, 10 * SECONDS));
    return future.join();
  }
}
