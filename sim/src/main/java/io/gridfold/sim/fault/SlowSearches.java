package io.gridfold.sim.fault;

import io.gridfold.env.Message;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.world.Costly;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage.Read;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;

/** Makes searches take fake time, so that a tile can be hot for reads. */
public final class SlowSearches {
  private SlowSearches() {}

  /** From now on, each tile's share of a question at most so wide takes this long. */
  public static void start(World world, int widthE7, long nanos) {
    charge(
        world,
        (_, part) ->
            (long) part.bounds().lonUntilE7() - part.bounds().lonFromE7() <= widthE7 ? nanos : 0);
  }

  /** From now on, each tile's share takes this long on one host. */
  public static void on(World world, Host slow, long nanos) {
    by(world, host -> host.equals(slow) ? nanos : 0);
  }

  /** From now on, each tile's share takes as long as is given for its host. */
  public static void by(World world, ToLongFunction<Host> nanos) {
    charge(world, (host, _) -> nanos.applyAsLong(host));
  }

  private static void charge(World world, ToLongBiFunction<Host, Buckets> cost) {
    world.setSearchCost(cost);
    world.network().setWrapper((host, message) -> priced(world, host, message));
  }

  /** Gives a read the world's cost of a search, on the host that it has reached. */
  public static Message priced(World world, Host host, Message message) {
    return message instanceof Read read
        ? new Read(
            read.read(),
            read.cut(),
            read.asker(),
            read.shares(),
            new Costly<>(host, read.parts(), part -> world.searchCost().applyAsLong(host, part)),
            read.large(),
            read.leftNanos())
        : message;
  }
}
