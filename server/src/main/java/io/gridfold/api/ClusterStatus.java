package io.gridfold.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/status}, where names are in snake case.
 *
 * @param node the node that answered
 * @param fresh whether the ledger's leader vouched for this just now. If not, the nodes' and the
 *     tiles' figures are 0
 * @param mergeLagMs the largest among the nodes that are up
 * @param tiles the newest 2,000 at most, of {@code tileCount}
 * @param warnings what an operator should look at, in sentences
 */
public record ClusterStatus(
    String node,
    boolean fresh,
    long cut,
    long mergeLagMs,
    long bufferBytes,
    List<NodeStatus> nodes,
    int tileCount,
    List<TileStatus> tiles,
    List<String> warnings) {
  /**
   * One node.
   *
   * @param health up, catching_up, down, given_up, draining or drained; or unknown, if the status
   *     is not fresh
   * @param ledger leader, member or none
   * @param tileRows readings in this node's tile replicas
   * @param sealedRows those of them that are in files, which take {@code sealedBytes}
   * @param uncheckedTiles the replicas whose files it has not read through since it started
   */
  public record NodeStatus(
      String name,
      String url,
      String machine,
      String zone,
      String health,
      String ledger,
      long incarnation,
      long mergeLagMs,
      int tiles,
      long tileRows,
      long sealedRows,
      long sealedBytes,
      long freeBytes,
      int uncheckedTiles) {}

  /**
   * One tile.
   *
   * @param bbox west, south, east and north, in degrees
   * @param toMs null while the tile is open-ended
   * @param healthy the replicas that are up, hold the tile and have checked its files since they
   *     started
   */
  public record TileStatus(
      int id,
      String dataset,
      List<Double> bbox,
      long fromMs,
      @Nullable Long toMs,
      long rows,
      List<String> replicas,
      List<String> healthy,
      List<String> incoming) {}
}
