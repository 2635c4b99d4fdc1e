package io.gridfold.consensus;

import io.gridfold.consensus.Consensus.Options;
import io.gridfold.consensus.ConsensusMessage.BootAnswer;
import io.gridfold.env.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes one start safe on an old or empty disk. Owned by the consensus loop.
 *
 * <p>The member may have forgotten votes and entries, but each of them is also known to the
 * candidate or to another holder of the entry. So it asks all the other electors where they stand.
 * Until they have answered it is unsettled: it learns what is committed, but it casts no vote and
 * its copy does not count. Once settled, it takes their highest term, and votes neither in that
 * term nor for a log behind the best of theirs.
 */
final class Guard {
  private final Options options;
  private final long boot;
  private final Map<NodeId, BootAnswer> answers = new HashMap<>();

  /** Where the logs of the other voters ended, once settled. */
  private final Map<NodeId, Position> floors = new HashMap<>();

  /** The peers that have said since this start that they are not blank. */
  private final Set<NodeId> begun = new HashSet<>();

  /** Null until they are known. */
  private @Nullable List<NodeId> seeds;

  private Group known;
  private boolean blank;
  private boolean founding;
  private boolean settled;
  private int floorTerm;

  Guard(Options options, long boot, Group known, boolean blank) {
    this.options = options;
    this.boot = boot;
    this.known = known;
    this.blank = blank;
  }

  long boot() {
    return boot;
  }

  /** The newest members known to be committed. */
  Group known() {
    return known;
  }

  boolean blank() {
    return blank;
  }

  boolean settled() {
    return settled;
  }

  /** No leader of a term before this one may count on the member. */
  int floorTerm() {
    return floorTerm;
  }

  void found() {
    founding = true;
  }

  void setSeeds(List<NodeId> names) {
    seeds = names;
  }

  void forget(NodeId peer) {
    answers.remove(peer);
  }

  /** Whether a log has been begun, or may be. Blank members alone may have lost one. */
  boolean isFounded() {
    return !blank || founding || answers.values().stream().anyMatch(answer -> !answer.blank());
  }

  void learn(Group committed) {
    if (committed.index() > known.index()) {
      known = committed;
    }
  }

  void hear(NodeId from, BootAnswer answer) {
    learn(answer.known());
    if (answer.boot() != boot) {
      return;
    }
    if (!answer.blank()) {
      begun.add(from);
    }
    if (!settled) {
      answers.put(from, answer);
      floorTerm = Math.max(floorTerm, answer.term());
    } else if (!blank) {
      // Any answer since the start will do, and a log that has since been lost can never be
      // matched.
      floors.computeIfPresent(from, (_, end) -> answer.last().behind(end) ? answer.last() : end);
    }
  }

  /**
   * Settles if it now can.
   *
   * @param last the end of this member's log
   * @param latest the members at that end
   * @param waited any newer members have had time to speak up
   */
  void review(Position last, Group latest, boolean waited) {
    if (!settled
        && known.has(options.self())
        && isFounded()
        && (seeds != null || !known.isAlone(options.self()))
        && awaited(latest).isEmpty()
        && blankMajority(last).isEmpty()
        && (waited || !lacksWitness())) {
      settled = true;
      for (NodeId elector : electors(latest)) {
        BootAnswer answer = answers.get(elector);
        // A learner's copy commits nothing, and may be longer than that of anyone who can lead.
        if (answer != null
            && (known.voters().contains(elector) || answer.latest().voters().contains(elector))) {
          floors.put(elector, answer.last());
        }
      }
      answers.clear();
    }
    if (settled && reachesFloor(last)) {
      blank = false;
    }
  }

  /** Whether this member may back a candidate, itself included, whose log ends there. */
  boolean mayVote(int term, Position last) {
    return settled && term > floorTerm && reachesFloor(last);
  }

  /**
   * Whether the very first election may be held. It waits until no founder is blank, so that from
   * then on a blank voter is always a lost disk, and one lost disk never makes a blank majority.
   */
  boolean mayFound() {
    return known.voters().stream()
        .allMatch(node ->
            node.equals(options.self()) || begun.contains(node) || options.absent().contains(node));
  }

  private boolean reachesFloor(Position last) {
    return floors.values().stream().noneMatch(last::behind);
  }

  /**
   * The committed electors or a sole voter's seeds, and those of any change that one of them has
   * begun.
   */
  Set<NodeId> electors(Group latest) {
    var asked = new TreeSet<>(known.electors());
    if (seeds != null && known.isAlone(options.self())) {
      asked.addAll(seeds);
    }
    var electors = new TreeSet<>(asked);
    if (latest.index() > known.index()) {
      electors.addAll(latest.electors());
    }
    for (NodeId elector : asked) {
      BootAnswer answer = answers.get(elector);
      if (answer != null && answer.latest().index() > known.index()) {
        electors.addAll(answer.latest().electors());
      }
    }
    electors.remove(options.self());
    return electors;
  }

  /** The electors that have yet to answer. */
  List<NodeId> awaited(Group latest) {
    return electors(latest).stream()
        .filter(node -> !answers.containsKey(node) && !options.absent().contains(node))
        .toList();
  }

  /**
   * The voters that lost their logs, if they are a majority and the group has a history: what only
   * they held is gone. On a first start there is no history until all have settled.
   */
  List<NodeId> blankMajority(Position last) {
    boolean history =
        last.index() > 0 || answers.values().stream().anyMatch(a -> a.last().index() > 0);
    List<NodeId> lost = known.voters().stream().filter(this::isBlank).toList();
    return history && blank && known.isAnyMajority(lost::contains) ? lost : List.of();
  }

  /**
   * Whether a voter that would have to tell of newer members has lost its log. It may have left the
   * group long ago, and this disk be as old; then only those who have seen the newer members can
   * say so. That takes two disks at fault at once, so no promise rests on waiting for them.
   */
  boolean lacksWitness() {
    return !blank && known.voters().stream().anyMatch(this::isBlank);
  }

  private boolean isBlank(NodeId node) {
    BootAnswer answer = answers.get(node);
    return node.equals(options.self()) ? blank : answer != null && answer.blank();
  }
}
