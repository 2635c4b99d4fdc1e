package io.gridfold.store;

import static io.gridfold.store.StoreBench.CARS;
import static io.gridfold.store.StoreBench.FLEET;
import static io.gridfold.store.StoreBench.ORIGIN;
import static io.gridfold.store.StoreBench.WORLD;

import io.gridfold.bench.workload.Car;
import io.gridfold.bench.workload.QueryMix;
import io.gridfold.bench.workload.Reading;
import io.gridfold.hot.SlabBench;
import io.gridfold.reading.Box;
import io.gridfold.runtime.FileDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** One tile's slab of the Kestrel workload, from its first part file to its loading. See README.md. */
public final class FileBench {
  public static void main(String[] args) {
    var boxes = new ArrayList<Box>();
    List<Reading> sample = IntStream.range(0, 20_000).mapToObj(i -> FLEET.reading(WORLD, i)).toList();
    StoreBench.divide(Box.ALL, sample, StoreBench.TILES, boxes);
    Box tile = boxes.get(Integer.getInteger("tile", 3));
    var area = new io.gridfold.bench.workload.Box(tile.lonFromE7(), tile.latFromE7(), tile.lonUntilE7() - 1, tile.latUntilE7() - 1);
    int[] indexes = IntStream.range(0, CARS).parallel().filter(i -> FLEET.car(WORLD, i).reach().getLast().overlaps(area)).toArray();
    Car[] cars = Arrays.stream(indexes).mapToObj(i -> FLEET.car(WORLD, i)).toArray(Car[]::new);
    var bench = new SlabBench(new FileDisk(Path.of(args[0])), ORIGIN, tile);
    bench.write(
        tick ->
            IntStream.range(0, cars.length)
                .parallel()
                .mapToObj(i -> FLEET.reading(cars[i], tick, indexes[i]))
                .filter(row -> tile.contains(row.lonE7(), row.latE7(), row.timeMillis()))
                .toList(),
        StoreBench.PERIOD,
        WORLD.settings().delayMillis(),
        StoreBench.CHECKPOINT);
    bench.read(new QueryMix(WORLD, StoreBench.WORKLOAD.queries(), ORIGIN + 500_000));
  }
}
