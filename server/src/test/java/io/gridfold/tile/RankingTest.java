package io.gridfold.tile;

import static io.gridfold.hot.ReplicaRank.KEEPER;
import static io.gridfold.hot.ReplicaRank.SECOND;
import static io.gridfold.hot.ReplicaRank.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.env.NodeId;
import io.gridfold.hot.ReplicaRank;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RankingTest {
  private static final List<NodeId> FIVE =
      Stream.of("c", "a", "b", "e", "d").map(NodeId::new).toList();
  private static final List<NodeId> THREE = FIVE.subList(0, 3);

  @Test
  void twelveTilesGiveEachOfThreeNodesFourOfEachRank() {
    THREE.forEach(
        node -> assertEquals(Map.of(KEEPER, 4L, SECOND, 4L, THIRD, 4L), ranks(node, _ -> true)));
  }

  @Test
  void theOthersShareTheTilesOfOneThatIsDown() {
    for (NodeId down : THREE) {
      Predicate<NodeId> isUp = node -> !node.equals(down);
      THREE.stream()
          .filter(isUp)
          .forEach(node -> assertEquals(Map.of(KEEPER, 6L, SECOND, 6L), ranks(node, isUp)));
    }
  }

  @Test
  void addedReadersAreSeconds() {
    assertEquals(
        Map.of(KEEPER, 1L, SECOND, 3L, THIRD, 1L),
        count(FIVE.stream().map(node -> Ranking.of(7, FIVE, node, _ -> true))));
  }

  private static Map<ReplicaRank, Long> ranks(NodeId node, Predicate<NodeId> isUp) {
    return count(IntStream.range(5, 17).mapToObj(tile -> Ranking.of(tile, THREE, node, isUp)));
  }

  private static Map<ReplicaRank, Long> count(Stream<ReplicaRank> ranks) {
    return ranks.collect(Collectors.groupingBy(rank -> rank, Collectors.counting()));
  }
}
