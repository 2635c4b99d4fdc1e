package io.gridfold.reading;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The codes of {@link Tags} that a question takes. Each list holds, in order, the numbers at which
 * the verdict changes, and numbers below the first one pass. So [0, 1, 46] passes 1 to 45.
 *
 * @param angleEdges of the angle's choice
 * @param combinationEdges of the combination of the lists
 */
public record Where(List<Integer> angleEdges, List<Integer> combinationEdges) {
  public static final Where ALL = new Where(List.of(), List.of());

  /** Takes the codes that have one of the given choices for each tag. */
  public static Where of(Tags tags, List<BitSet> choices) {
    List<Integer> angleEdges = List.of();
    var combinations = new BitSet();
    combinations.set(0, tags.combinations());
    for (int tag = 0; tag < choices.size(); tag++) {
      if (tags.list().get(tag).isAngle()) {
        angleEdges = edges(choices.get(tag), 1 + Tag.DEGREES);
        continue;
      }
      for (int combination = 0; combination < tags.combinations(); combination++) {
        if (!choices.get(tag).get(tags.choice(combination << Tags.ANGLE_BITS, tag))) {
          combinations.clear(combination);
        }
      }
    }
    return new Where(angleEdges, edges(combinations, tags.combinations()));
  }

  private static List<Integer> edges(BitSet passing, int numbers) {
    var edges = new ArrayList<Integer>();
    for (int at = passing.nextClearBit(0);
        at >= 0 && at < numbers;
        at = passing.get(at) ? passing.nextClearBit(at) : passing.nextSetBit(at)) {
      edges.add(at);
    }
    return List.copyOf(edges);
  }
}
