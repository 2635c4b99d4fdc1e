package io.gridfold.identity;

import io.gridfold.env.Message;
import io.gridfold.identity.IdentityMessage.ThisIs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The processes that go by one name, as one node hears them over rounds of questions. Time is
 * counted in rounds, so that the asker's own pause blames nobody.
 */
final class Contest {
  /** A process that has not answered for so many rounds is taken for dead. */
  private static final int SILENT_ROUNDS = 4;

  private static final int FORGET_ROUNDS = 20;
  private static final int MOST_HELD = 16;

  /** One process. */
  static final class Entrant {
    final long process;

    /** What it has sent while it did not have the name. */
    final List<Message> held = new ArrayList<>();

    private final long firstRound;
    private long heardInRound;
    private @Nullable ThisIs answer;

    private Entrant(long process, long round) {
      this.process = process;
      firstRound = round;
      heardInRound = round;
    }
  }

  /** A process that runs, and what it last said. */
  record Running(Entrant entrant, ThisIs answer) {}

  /** The ledger's choice comes first, then whoever started first. All nodes agree on this. */
  private static final Comparator<Running> BEST_FIRST =
      Comparator.comparingLong((Running one) -> -one.answer.incarnation())
          .thenComparingLong(one -> one.answer.startedMillis())
          .thenComparingLong(one -> one.entrant.process);

  private final Map<Long, Entrant> entrants = new LinkedHashMap<>();
  private long round;

  /** No earlier contest of this node may have used these rounds' numbers. */
  Contest(long firstRound) {
    round = firstRound;
  }

  long round() {
    return round;
  }

  Entrant enter(long process) {
    return entrants.computeIfAbsent(process, _ -> new Entrant(process, round));
  }

  void hold(long process, Message message) {
    List<Message> held = enter(process).held;
    if (held.size() < MOST_HELD && message.bulkBytes() == 0) {
      held.add(message);
    }
  }

  void onAnswer(long process, ThisIs answer) {
    if (entrants.get(process) instanceof Entrant entrant
        && answer.round() >= entrant.firstRound
        && answer.round() <= round) {
      entrant.answer = answer;
      entrant.heardInRound = round;
    }
  }

  /** Begins the next round, and gives the processes to ask in it. */
  List<Long> nextRound(long holder) {
    round++;
    enter(holder);
    entrants
        .values()
        .removeIf(one -> one.process != holder && round - one.heardInRound > FORGET_ROUNDS);
    return List.copyOf(entrants.keySet());
  }

  boolean isSilent(long process) {
    return round - enter(process).heardInRound >= SILENT_ROUNDS;
  }

  /** Those who answer, the one with the best right to the name first. */
  List<Running> running() {
    var running = new ArrayList<Running>();
    for (Entrant entrant : entrants.values()) {
      if (entrant.answer != null && !isSilent(entrant.process)) {
        running.add(new Running(entrant, entrant.answer));
      }
    }
    running.sort(BEST_FIRST);
    return running;
  }

  /** Whether the first has answered a question that was put after the second had appeared. */
  static boolean overlap(Running one, Running other) {
    return one.answer.round() > other.entrant.firstRound;
  }
}
