package io.gridfold.bench.run;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of load that follows the one before without a gap.
 *
 * @param queries a second, or null for the usual rate
 * @param feed times the usual feed
 * @param node whom the event strikes, if it says so
 */
public record Phase(
    String name,
    Duration length,
    @Nullable Ramp queries,
    Ramp feed,
    Event event,
    OptionalInt node) {
  public static final Ramp USUAL_FEED = new Ramp(1, 1, false);

  /**
   * An amount that changes evenly over a phase.
   *
   * @param isPercent whether it is counted in hundredths of the most that the cluster holds
   */
  public record Ramp(double from, double to, boolean isPercent) {
    static Ramp percent(double share) {
      return new Ramp(share, share, true);
    }

    /** The same as a rate, given what 1 and 100% stand for. */
    Ramp rate(double one, double most) {
      double unit = isPercent ? most / 100 : one;
      return new Ramp(from * unit, to * unit, false);
    }

    double at(double share) {
      return from + (to - from) * share;
    }
  }

  /** What happens as a phase begins. The command line names them in kebab case. */
  public enum Event {
    NONE,
    /** Every saved box is asked at once. */
    BURST,
    /** Other boxes are the saved ones from now on. */
    BOXES,
    KILL,
    STOP,
    PAUSE,
    POWER_OFF,
    START,
    RESUME;

    public boolean strikesNodes() {
      return this != NONE && this != BURST && this != BOXES;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  static Phase of(String name, Duration length, @Nullable Ramp queries, Ramp feed, Event event) {
    return new Phase(name, length, queries, feed, event, OptionalInt.empty());
  }

  /**
   * The nodes that each phase strikes. With no number, that is the last node, or all that are away
   * for an event that brings them back. It refuses an event that could not happen in its place.
   */
  public static List<List<Integer>> victims(List<Phase> phases, int nodes) {
    Set<Integer> down = new HashSet<>();
    Set<Integer> paused = new HashSet<>();
    var victims = new ArrayList<List<Integer>>();
    for (Phase phase : phases) {
      List<Integer> possible =
          IntStream.range(0, nodes)
              .boxed()
              .filter(node ->
                  switch (phase.event) {
                    case NONE, BURST, BOXES -> false;
                    case KILL, POWER_OFF -> !down.contains(node);
                    case STOP, PAUSE -> !down.contains(node) && !paused.contains(node);
                    case START -> down.contains(node);
                    case RESUME -> paused.contains(node);
                  })
              .toList();
      List<Integer> struck = phase.among(possible, nodes);
      if (phase.event.strikesNodes() && (struck.isEmpty() || !possible.containsAll(struck))) {
        throw new IllegalArgumentException(
            "the phase %s cannot happen: the nodes are 0 to %d, and by then %s are down and %s paused"
                .formatted(phase.name, nodes - 1, down, paused));
      }
      struck.forEach(down::remove);
      struck.forEach(paused::remove);
      switch (phase.event) {
        case KILL, STOP, POWER_OFF -> down.addAll(struck);
        case PAUSE -> paused.addAll(struck);
        default -> {}
      }
      victims.add(struck);
    }
    return victims;
  }

  private List<Integer> among(List<Integer> possible, int nodes) {
    return switch (event) {
      case KILL, STOP, PAUSE -> List.of(node.orElse(nodes - 1));
      default -> node.isPresent() ? List.of(node.getAsInt()) : possible;
    };
  }
}
