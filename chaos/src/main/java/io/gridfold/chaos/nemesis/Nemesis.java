package io.gridfold.chaos.nemesis;

import io.gridfold.chaos.load.Operator;
import io.gridfold.chaos.load.Pause;
import io.gridfold.chaos.load.Target;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Plays faults one after another, and lets the cluster heal between them. The seed fixes their
 * order and lengths; who leads at a given moment, and so who is hit, depends on the run.
 */
public final class Nemesis {
  private final Stage stage;
  private final SplittableRandom random;

  public Nemesis(LocalCluster cluster, Operator operator, PrintWriter out) {
    stage = new Stage(cluster, operator, out);
    random = new SplittableRandom(operator.history().start().seed()).split();
  }

  /** Starts the nodes, founds their cluster, and says whether it formed. */
  public boolean form() throws IOException {
    stage.cluster.start();
    Target founder = stage.cluster.members.getFirst().target;
    // If this fails, so does the healing, which records it.
    var _ = Pause.until(Stage.HEAL_LIMIT, () -> stage.operator.api().bootstrap(founder));
    return stage.heal();
  }

  /**
   * Plays the faults in a random order, over and over, until {@code duration} has passed. It says
   * whether the cluster healed each time, and stops at the first time that it did not.
   */
  public boolean play(List<Fault> faults, Duration duration) throws IOException {
    long endMicros = stage.history.nowMicros() + duration.toNanos() / 1_000;
    List<Fault> deck = new ArrayList<>();
    boolean healed = true;
    while (healed && stage.history.nowMicros() < endMicros) {
      stage.begin("calm", random.split());
      stage.oweService(stage.allBut());
      stage.waitSeconds(1, 3);
      deck.removeIf(fault -> !fault.isPossibleOn(stage.cluster));
      if (deck.isEmpty()) {
        deck.addAll(faults);
        deck.removeIf(fault -> !fault.isPossibleOn(stage.cluster));
      }
      if (!deck.isEmpty()) {
        healed = play(deck.remove(random.nextInt(deck.size())));
      }
    }
    stage.oweService(List.of());
    return healed;
  }

  /** Kills every node and starts them again, so that the read-back comes from their disks. */
  public boolean restartAll() throws IOException {
    return play(Fault.KILL_ALL);
  }

  private boolean play(Fault fault) throws IOException {
    stage.begin(fault.toString(), random.split());
    fault.play(stage);
    return stage.heal();
  }
}
