package io.gridfold.ledger.map;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.env.NodeId;
import io.gridfold.env.Stored;
import io.gridfold.ledger.cut.TileCuts;
import io.gridfold.reading.Box;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Holds the packed tiles against a plain map of the same changes. */
class TileTableTest {
  @Property(tries = 60)
  void keepsEveryTileThroughChangesAndSnapshots(@ForAll long seed) {
    var random = new Random(seed);
    var table = new TileTable(TileTable.Image.EMPTY);
    var expected = new TreeMap<Integer, Tile>();
    int nextId = 1;
    for (int step = 0; step < 15; step++) {
      var put = new TreeMap<Integer, Tile>();
      double changed = random.nextBoolean() ? 0.02 : 0.9;
      for (Tile old : expected.values()) {
        if (random.nextDouble() < changed) {
          Shape shape = old.shape();
          Box box = random.nextBoolean() ? old.box() : box(random);
          put.put(
              old.id(),
              tile(random, step, new Shape(old.id(), shape.dataset(), shape.layer(), box)));
        }
      }
      int layer = nextId;
      int dataset = random.nextInt(2);
      for (int left = random.nextInt(random.nextInt(4) == 0 ? 600 : 5); left > 0; left--) {
        put.put(nextId, tile(random, step, new Shape(nextId++, dataset, layer, box(random))));
      }
      expected.putAll(put);
      table.put(List.copyOf(put.values()));
      double removed = random.nextInt(6) == 0 ? 0.98 : 0.05;
      var gone = expected.keySet().stream().filter(_ -> random.nextDouble() < removed).toList();
      gone.forEach(expected::remove);
      table.delete(random.nextBoolean() ? gone : gone.reversed());
      if (random.nextInt(4) == 0) {
        var copy =
            new TileTable(Stored.decode(Stored.encode(table.image()), TileTable.Image.class));
        copy.put(List.copyOf(table.unsettled()));
        table = copy;
      }
      verify(expected, table, nextId, random, step);
    }
  }

  @Example
  void anImageOfCutsKeepsItsMoment() {
    var cuts = new TileCuts(List.of());
    cuts.set(300, 0);
    List<TileCuts.Page> image = cuts.image();
    cuts.set(300, 1L << 40);
    assertEquals(1L << 40, cuts.get(300));
    cuts.set(300, TileCuts.NONE);
    assertEquals(List.of(), cuts.image());
    assertEquals(0, new TileCuts(image).get(300));
    assertEquals(TileCuts.NONE, new TileCuts(image).get(301));
  }

  private static void verify(
      Map<Integer, Tile> expected, TileTable table, int nextId, Random random, int step) {
    List<Tile> all = List.copyOf(expected.values());
    assertEquals(all, List.copyOf(table));
    assertEquals(all.size(), table.size());
    for (int id = 0; id <= nextId; id++) {
      assertEquals(expected.get(id), table.get(id));
    }
    int from = random.nextInt(nextId);
    assertEquals(
        all.stream().filter(tile -> tile.id() >= from).toList(), table.from(from).toList());
    assertEquals(all.stream().filter(Tile::isPlanned).toList(), List.copyOf(table.planned()));
    NodeId node = nodes(random, step, 1).getFirst();
    List<Tile> held = all.stream().filter(tile -> tile.isHeldBy(node)).toList();
    assertEquals(held, table.on(List.of(node)).sorted(Comparator.comparingInt(Tile::id)).toList());
    assertEquals(held.size(), table.countOn(node));
    assertEquals(all.reversed(), table.newestFirst().toList());
    Function<NodeId, String> place = one -> one.equals(node) ? null : "zone " + one.hashCode() % 4;
    var unsettled = Set.copyOf(table.unsettled());
    assertEquals(
        all.stream()
            .filter(tile ->
                unsettled.contains(tile)
                    || tile.replicas().stream()
                            .map(place)
                            .filter(Objects::nonNull)
                            .distinct()
                            .count()
                        < 3)
            .toList(),
        table.unsettledOrInFewer(3, place).sorted(Comparator.comparingInt(Tile::id)).toList());
    List<Shape> shapes =
        all.stream().map(Tile::shape).filter(shape -> shape.dataset() == 1).toList();
    assertEquals(shapes, table.tiling(1).shapes().toList());
    Box box = box(random);
    assertEquals(
        shapes.stream().filter(shape -> shape.box().overlaps(box)).toList(),
        table.tiling(1).overlapping(box));
  }

  private static Tile tile(Random random, int step, Shape shape) {
    List<NodeId> holders = nodes(random, step, random.nextInt(1, 5));
    int replicas = holders.size() - (random.nextInt(8) == 0 ? 1 : 0);
    return new Tile(
        shape,
        List.of(Tile.Stage.values()).get(random.nextInt(3)),
        shape.layer(),
        random.nextLong(1L << 34),
        holders.subList(0, replicas),
        holders.subList(replicas, holders.size()));
  }

  /** Nodes come and go, so their numbers are used again. */
  private static List<NodeId> nodes(Random random, int step, int count) {
    return random
        .ints(2 * step, 2 * step + (step == 7 ? 500 : 6))
        .distinct()
        .limit(count)
        .mapToObj(n -> new NodeId("n" + n))
        .toList();
  }

  private static Box box(Random random) {
    int lon = random.nextInt(-9, 9);
    int lat = random.nextInt(-9, 9);
    long from = random.nextInt(4);
    return new Box(
        lon,
        lon + random.nextInt(1, 12),
        lat,
        lat + random.nextInt(1, 12),
        from,
        random.nextInt(8) == 0 ? Box.FOREVER : from + random.nextInt(1, 3));
  }
}
