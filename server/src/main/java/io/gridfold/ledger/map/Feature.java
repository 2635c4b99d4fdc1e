package io.gridfold.ledger.map;

import io.gridfold.env.OutdatedReleaseException;

/**
 * What an earlier release would ignore or misread. The ledger holds a level, which rises only when
 * every node understands it, and nothing uses a feature before {@link ClusterMap#has} allows it.
 */
public enum Feature {
  /** A drain can be cancelled, and a draining node takes copies when nobody else can. */
  REVERSIBLE_DRAINS(1),

  /** A horizon can fall, and its dataset records what stays dropped. */
  FALLING_HORIZONS(1),

  /** A tile's old hours are rewritten in segments of format 4. */
  REGROUPED_HOURS(1),

  /** After an accepted loss, a tile takes the other chunks in the order of their cuts. */
  ORDERED_ACCEPTANCES(2),

  /** A stream may leave a full zone out, since its writer counts the zones of the copies. */
  STREAMS_IN_TWO_ZONES(2),

  /** The voters let one node at a time be told that it may stop. */
  STOP_TURNS(2),

  /** A node that stands aside tells the leader why. */
  ASIDE_WARNINGS(2),

  /** The map keeps what restores have yet to load, their notes, and when a loss was accepted. */
  RESTORES(2),

  /** A replica may say that a read has failed on a fault in the program. */
  FAILED_READS(2),

  /** A replica sizes a sensor's sections by its rows, and gives one point and instant in passes. */
  BOUNDED_SECTIONS(2),

  /** The replies of a fresh-cut round say what time it is. */
  TIMED_ROUNDS(2),
  /** The ledger keeps the address of a founder that was once alone, and the voters call it. */
  CALLED_FOUNDERS(2),
  /** The leader runs a command that drops readings only soon after the cut that it names. */
  EXPIRING_COMMANDS(2),
  /** A node that is out of touch says in its greeting which folders its ledger knows. */
  VOTERS_FOLDERS(2),

  /** A file of the buffer names an entry of the ledger. */
  BUFFER_ORIGINS(2),

  /** The ledger lists the nodes that it went on without after a reboot. */
  UNHEARD_NODES(2),

  /** A dataset notes that its retention was set while the clocks were not. */
  AWAITED_CLOCKS(2),

  /** A dataset keeps the quantity of its first line of line protocol. */
  QUANTITIES(2);

  /** The highest level that this release understands. */
  public static final int LEVEL = 2;

  final int level;

  Feature(int level) {
    this.level = level;
  }

  /** Stops a node that is older than its cluster. */
  static void checkKnown(int clusterLevel) {
    if (clusterLevel > LEVEL) {
      throw new OutdatedReleaseException(clusterLevel, LEVEL);
    }
  }
}
