package io.gridfold.ledger;

import io.gridfold.env.NodeId;
import java.util.List;

/**
 * An edit of the cluster map: records to put and to remove. It takes effect only as the very entry
 * that it was planned for, so whatever its planner checked in the map still holds.
 */
public record Change(
    long cut,
    Header header,
    List<NodeInfo> nodes,
    List<NodeId> removedNodes,
    List<StreamInfo> streams,
    List<Dataset> datasets,
    List<Integer> removedDatasets,
    List<Tile> tiles,
    List<Integer> removedTiles) {
  /**
   * The map's single values.
   *
   * @param trim the chunks of this cut and earlier ones have left the buffer
   * @param catalogCut the last cut that changed a dataset
   * @param wishCut the last cut that granted a client's wish
   * @param pressure why writes are refused; empty if they are not
   */
  public record Header(
      long clusterId,
      Seats seats,
      NextIds nextIds,
      long trim,
      long catalogCut,
      long wishCut,
      String pressure) {
    static final Header NONE = new Header(0, Seats.NONE, new NextIds(1, 1, 1), 0, 0, 0, "");
  }

  /** The lowest ids that have never been used. */
  public record NextIds(int tile, int stream, int dataset) {}
}
