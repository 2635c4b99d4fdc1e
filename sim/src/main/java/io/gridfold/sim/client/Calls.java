package io.gridfold.sim.client;

import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes calls to nodes and holds them to what every call promises: an end within 5 seconds, no
 * failure but a refusal, no success while cut off, and all successes from one cluster. The world
 * owns it.
 */
final class Calls implements Member.Watcher {
  private static final long LIMIT_NANOS = 5 * SECONDS;

  /**
   * A node that is short of cores may be late. Its clients count that as a miss, and the run goes
   * on.
   */
  private static final long STARVED_LIMIT_NANOS = 30 * SECONDS;

  private final World world;
  private long started;
  private @Nullable String clusterId;

  /** Until then a lone founder is a majority by itself. */
  private boolean hasSeveralVoters;

  Calls(Cluster cluster) {
    world = cluster.world();
    hasSeveralVoters = cluster.replicas() > 1;
    cluster.watch(this);
  }

  @Override
  public void onLedger(LedgerView view) {
    hasSeveralVoters |= view.map().header().voters().current().size() > 1;
  }

  /** A new request's name in the trace and in failures. */
  String name(String what, Member node) {
    return "#" + ++started + " " + what + " via " + node;
  }

  /**
   * Calls a node. Exactly one of the two outcomes follows, in an event of its own. A node that is
   * down, or that stays paused, counts as unavailable.
   */
  <T> void make(
      String name,
      Member node,
      boolean needsMajority,
      Function<Service, CompletableFuture<T>> request,
      Consumer<T> onAnswer,
      Consumer<Refusal> onRefusal) {
    var call = new Call<T>(name, node.host(), needsMajority, onAnswer, onRefusal);
    Optional<Service> service = node.service();
    if (service.isEmpty()) {
      call.giveUp();
      return;
    }
    world.trace(() -> "CALL " + name);
    world.after(world.hasLimitedCores() ? STARVED_LIMIT_NANOS : LIMIT_NANOS, call::expire);
    node.host()
        .run(() -> {
          CompletableFuture<T> reply = request.apply(service.get());
          var _ = reply.thenRun(() -> checkCluster(name, service.get().clusterId()));
          var _ = reply.whenComplete(call::end);
        });
  }

  private void checkCluster(String name, @Nullable String answeredBy) {
    clusterId = clusterId == null ? answeredBy : clusterId;
    if (answeredBy == null || !answeredBy.equals(clusterId)) {
      world.fail(
          Invariant.ONE_CLUSTER.broken(
              name + " was served by " + answeredBy + ", not " + clusterId));
    }
  }

  private final class Call<T> {
    private final String name;
    private final Host host;
    private final Consumer<T> onAnswer;
    private final Consumer<Refusal> onRefusal;
    private final long process;
    private final long pausesEnded;
    private final long cutOffAtOpening;
    private boolean ended;

    Call(
        String name,
        Host host,
        boolean needsMajority,
        Consumer<T> onAnswer,
        Consumer<Refusal> onRefusal) {
      this.name = name;
      this.host = host;
      this.onAnswer = onAnswer;
      this.onRefusal = onRefusal;
      process = host.starts();
      pausesEnded = host.pauses() - (host.isPaused() ? 1 : 0);
      boolean cutOff = needsMajority && hasSeveralVoters && world.network().isMuted(host);
      cutOffAtOpening = cutOff ? world.network().openings() : -1;
    }

    private boolean isProcessAlive() {
      return host.isUp() && host.starts() == process;
    }

    void end(T answer, @Nullable Throwable thrown) {
      if (ended || !isProcessAlive()) {
        return;
      }
      Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
      if (cause instanceof Refusal refusal) {
        refuse(refusal);
      } else if (thrown != null) {
        world.fail(
            new AssertionError(Invariant.ENDS_IN_TIME + ": " + name + " threw " + cause, cause));
      } else if (cutOffAtOpening == world.network().openings()) {
        world.fail(Invariant.P4_CUT_OFF_REFUSES.broken(name + " succeeded"));
      } else {
        ended = true;
        world.after(0, () -> onAnswer.accept(answer));
      }
    }

    void refuse(Refusal refusal) {
      ended = true;
      world.trace(() -> "REFUSED " + name + ": " + refusal.reason() + " " + refusal.getMessage());
      world.after(0, () -> onRefusal.accept(refusal));
    }

    void giveUp() {
      refuse(new Refusal(Refusal.Reason.UNAVAILABLE, "no reply"));
    }

    void expire() {
      if (ended) {
        return;
      }
      if (isProcessAlive() && host.pauses() == pausesEnded) {
        throw Invariant.ENDS_IN_TIME.broken(name + " has not ended");
      }
      giveUp();
    }
  }
}
