package io.gridfold.ledger.map;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.gridfold.env.NodeId;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * An edit of the cluster map: records to put and to remove. It takes effect only as the very entry
 * that it was planned for, so whatever its planner checked in the map still holds.
 */
public record Change(
    @JsonProperty("cut") long cut,
    @JsonProperty("header") Header header,
    @JsonProperty("nodes") List<NodeInfo> nodes,
    @JsonProperty("removedNodes") List<NodeId> removedNodes,
    @JsonProperty("streams") List<StreamInfo> streams,
    @JsonProperty("datasets") List<Dataset> datasets,
    @JsonProperty("removedDatasets") List<Integer> removedDatasets,
    @JsonProperty("tiles") List<Tile> tiles,
    @JsonProperty("removedTiles") List<Integer> removedTiles,
    @JsonProperty("origins")
        @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<RestoreNote> origins,
    @JsonProperty("erasures")
        @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Erasures.Edit> erasures) {
  /**
   * The map's single values.
   *
   * @param trim the chunks of this cut and earlier ones have left the buffer
   * @param catalogCut the last cut that changed a dataset
   * @param commandCut the last cut that ran an admin command
   * @param pressure why writes are refused; empty if they are not
   * @param featureLevel what every node understands; see {@link FeatureLevel}
   */
  public record Header(
      @JsonProperty("clusterId") long clusterId,
      @JsonProperty("seats") Voters voters,
      @JsonProperty("nextIds") NextIds nextIds,
      @JsonProperty("trim") long trim,
      @JsonProperty("catalogCut") long catalogCut,
      @JsonProperty("wishCut") long commandCut,
      @JsonProperty("pressure") String pressure,
      @JsonProperty("featureLevel") int featureLevel,
      @JsonProperty("gaps") Gaps gaps) {
    static final Header NONE =
        new Header(0, Voters.NONE, new NextIds(1, 1, 1), 0, 0, 0, "", 0, Gaps.NONE);

    /** Releases before 0.5.0 stored no gaps. */
    public Header {
      gaps = Objects.requireNonNullElse(gaps, Gaps.NONE);
    }

    /** The cut after which the buffer has every chunk that touched the tile. */
    public long trimOf(int tile) {
      return gaps.hold(tile) instanceof TileHold hold ? hold.trim() : trim;
    }

    private Header trimmedTo(long cut) {
      return new Header(
          clusterId, voters, nextIds, cut, catalogCut, commandCut, pressure, featureLevel, gaps);
    }
  }

  /** Whether it changes nothing but the trim point of a map that has this header. */
  public boolean onlyTrims(Header before) {
    return header.equals(before.trimmedTo(header.trim))
        && Stream.of(
                nodes,
                removedNodes,
                streams,
                datasets,
                removedDatasets,
                tiles,
                removedTiles,
                origins,
                erasures)
            .allMatch(List::isEmpty);
  }

  /** The lowest ids that have never been used. */
  public record NextIds(
      @JsonProperty("tile") int tile,
      @JsonProperty("stream") int stream,
      @JsonProperty("dataset") int dataset) {}
}
