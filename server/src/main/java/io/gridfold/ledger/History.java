package io.gridfold.ledger;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which start of a lone founder wrote each cut of a ledger, up to {@code cut}. A founder on a copy
 * of its folder numbers its cuts anew, so two ledgers of one cluster may have different entries
 * under one number. They are the same up to a cut if the same start wrote it in both.
 *
 * @param founder null if the ledger has several members, or nothing is known of it
 * @param spans oldest first. Nothing is known of the cuts before the first
 */
public record History(
    @JsonProperty("clusterId") long clusterId,
    @JsonProperty("founder") @Nullable NodeId founder,
    @JsonProperty("cut") long cut,
    @JsonProperty("spans") List<Span> spans) {
  public static final History NONE = new History(0, null, 0, List.of());

  private static final int MOST_SPANS = 500;

  /** In place of a nonce, for cuts of starts that left no record, as those of 0.4.0 do. */
  private static final long UNKNOWN = 0;

  /**
   * The cuts that one start wrote, which end where the next span begins.
   *
   * @param startedMillis when it began, by the earliest clock that it heard. 0 if only a map has
   *     told of it; otherwise its founder had stored it before any other node heard of it
   * @param doubtMillis how much later that was by the latest
   */
  public record Span(
      @JsonProperty("firstCut") long firstCut,
      @JsonProperty("bootNonce") long bootNonce,
      @JsonProperty("startedMillis") long startedMillis,
      @JsonProperty("doubtMillis") long doubtMillis) {
    private long latestMillis() {
      return startedMillis + doubtMillis;
    }
  }

  /** How a node's history stands to that of the running founder. */
  public enum Standing {
    /** The founder has all of it, or nothing shows otherwise. */
    KEPT,
    /** They have parted, and the founder's may be the second. */
    LOST,
    /** They have parted, and the node's is the second: from a trial, or given up by an operator. */
    SECOND
  }

  /** The ledger's only member, or null if it has several. */
  public static @Nullable NodeInfo founderIn(ClusterMap map) {
    Voters voters = map.header().voters();
    return voters.current().size() == 1 && voters.next().isEmpty()
        ? map.node(voters.current().getFirst())
        : null;
  }

  /**
   * The history of a ledger that has this map at this cut. A map names only the founder's latest
   * start, so the earlier ones are taken from here, unless this has other cuts in its place.
   */
  public History of(ClusterMap map, long atCut) {
    if (!(founderIn(map) instanceof NodeInfo member) || member.incarnation() == 0) {
      return NONE;
    }
    int latest = spans.stream().map(Span::bootNonce).toList().indexOf(member.bootNonce());
    var mapped = new Span(member.incarnation(), member.bootNonce(), 0, 0);
    List<Span> known;
    if (latest >= 0) {
      known = List.copyOf(spans.subList(0, latest + 1));
    } else if (clusterId == map.header().clusterId() && cut < mapped.firstCut) {
      known = followedBy(new Span(cut + 1, UNKNOWN, 0, 0), mapped);
    } else {
      known = List.of(mapped);
    }
    return new History(map.header().clusterId(), member.id(), atCut, known);
  }

  /** With a start that is about to write the next cut. */
  public History continuedBy(long bootNonce, long nowMillis) {
    return new History(
        clusterId, founder, cut, followedBy(new Span(cut + 1, bootNonce, nowMillis, 0)));
  }

  private List<Span> followedBy(Span... later) {
    return Stream.concat(spans.stream(), Stream.of(later))
        .skip(Math.max(0, spans.size() + later.length - MOST_SPANS))
        .toList();
  }

  /** With another node's clock at the last start, so that one wrong clock decides nothing. */
  public History withClock(long millis) {
    Span last = spans.getLast();
    long earliest = Math.min(last.startedMillis, millis);
    long doubt = Math.max(last.latestMillis(), millis) - earliest;
    var widened = new ArrayList<>(spans);
    widened.set(spans.size() - 1, new Span(last.firstCut, last.bootNonce, earliest, doubt));
    return new History(clusterId, founder, cut, List.copyOf(widened));
  }

  /** Whether the last start has written a cut. */
  public boolean hasGoneOn() {
    return !spans.isEmpty() && spans.getLast().firstCut <= cut;
  }

  /** Whether some cut that both have is not the same in both. */
  public boolean partsFrom(History other) {
    return firstDifference(other, Math.min(cut, other.cut)).isPresent();
  }

  /**
   * Call it on the running founder's, whose last start writes all cuts to come. Of two histories,
   * the second is the one that left their last common start at the lower cut, or else later by all
   * clocks. In doubt it is the founder's, since a stop loses nothing.
   */
  public Standing standingOf(History node) {
    OptionalLong fork = firstDifference(node, node.cut);
    if (fork.isEmpty()) {
      // Such a start lies among cuts that this history has long passed.
      return lacksAStartOf(node) ? Standing.SECOND : Standing.KEPT;
    }
    long at = fork.orElseThrow();
    boolean first =
        spanAt(at - 1) != null
            && node.spanAt(at - 1) != null
            && spanAt(at) instanceof Span ours
            && node.spanAt(at) instanceof Span theirs
            && (ours.firstCut < at || (theirs.firstCut == at && beganBefore(ours, theirs)));
    return first ? Standing.SECOND : Standing.LOST;
  }

  /** Whether the other history parted after a cut, and from the last start of this one. */
  public boolean ranBeside(History other, long afterCut) {
    return firstDifference(other, other.cut).stream()
        .anyMatch(at -> at > afterCut && at >= spans.getLast().firstCut);
  }

  /**
   * Whether the other has a start, after the last common one, that its founder had stored. That
   * tells two histories apart where this one does not know who wrote those cuts.
   */
  private boolean lacksAStartOf(History other) {
    if (clusterId != other.clusterId) {
      return false;
    }
    long forgottenCut = spans.size() < MOST_SPANS ? 0 : spans.getFirst().firstCut;
    return other.spans.reversed().stream()
        .filter(theirs -> theirs.bootNonce != UNKNOWN)
        .takeWhile(theirs -> spans.stream().noneMatch(ours -> ours.bootNonce == theirs.bootNonce))
        .anyMatch(theirs -> theirs.startedMillis != 0 && theirs.firstCut > forgottenCut);
  }

  private boolean beganBefore(Span ours, Span theirs) {
    return ours.firstCut <= cut
        && !ClusterClock.isUnset(ours.latestMillis())
        && ours.latestMillis() < theirs.startedMillis;
  }

  private OptionalLong firstDifference(History other, long throughCut) {
    return Stream.concat(spans.stream(), other.spans.stream())
        .mapToLong(Span::firstCut)
        .filter(at -> clusterId == other.clusterId && at <= throughCut)
        .filter(at ->
            spanAt(at) instanceof Span ours
                && other.spanAt(at) instanceof Span theirs
                && ours.bootNonce != theirs.bootNonce)
        .min();
  }

  private @Nullable Span spanAt(long at) {
    for (Span span : spans.reversed()) {
      if (span.firstCut <= at) {
        return span.bootNonce == UNKNOWN ? null : span;
      }
    }
    return null;
  }
}
