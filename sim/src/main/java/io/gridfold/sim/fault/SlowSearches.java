package io.gridfold.sim.fault;

import io.gridfold.reading.Buckets;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage.Read;
import java.util.function.ToLongFunction;

/** Makes searches take fake time, so that a tile can be hot for reads. */
public final class SlowSearches {
  private SlowSearches() {}

  /** From now on, each tile's share of a question at most so wide takes this long. */
  public static void start(World world, int widthE7, long nanos) {
    ToLongFunction<Buckets> cost =
        part ->
            (long) part.bounds().lonUntilE7() - part.bounds().lonFromE7() <= widthE7 ? nanos : 0;
    world
        .network()
        .setWrapper((host, message) ->
            message instanceof Read read
                ? new Read(
                    read.read(), read.cut(), read.shares(), new Costly<>(host, read.parts(), cost))
                : message);
  }
}
