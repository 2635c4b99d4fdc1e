package io.gridfold.ledger;

import io.gridfold.api.Refusal;
import io.gridfold.api.Refusal.Reason;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.LeaderMessage.Wish;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks the leader for a client's change to the map until the map shows it. Owned by the main loop.
 */
public final class Wishes {
  private static final long REPEAT_NANOS = 100 * Tuning.MILLIS;

  /** {@code datasetId} is the dataset that had the name when the wish was made, or 0. */
  private record Pending(Wish wish, int datasetId, CompletableFuture<Long> done) {}

  private final Context context;
  private final List<Pending> pending = new ArrayList<>();
  private final Pacer sender;

  public Wishes(Context context) {
    this.context = context;
    sender = new Pacer(context.loop(), () -> REPEAT_NANOS, this::repeat);
    context.view().onAdvance(() -> pending.removeIf(this::settle));
  }

  /** Why the map cannot grant a wish, or null if it can. */
  public static @Nullable Refusal obstacle(Wish wish, ClusterMap map) {
    return switch (wish.kind()) {
      case CREATE ->
          map.dataset(wish.name()) == null && map.datasets().size() >= Dataset.MAX_COUNT
              ? new Refusal(
                  Reason.INVALID,
                  "the cluster already holds "
                      + Dataset.MAX_COUNT
                      + " datasets, which is its limit")
              : null;
      case RETAIN, DELETE ->
          map.dataset(wish.name()) == null ? Refusals.noDataset(wish.name()) : null;
      case DRAIN -> drainObstacle(new NodeId(wish.name()), map);
    };
  }

  private static @Nullable Refusal drainObstacle(NodeId id, ClusterMap map) {
    if (map.node(id) == null) {
      return new Refusal(Reason.NOT_FOUND, "there is no node named " + id);
    }
    long staying =
        map.nodes().stream().filter(node -> !node.isLeaving() && !node.id().equals(id)).count();
    return staying >= 3
        ? null
        : new Refusal(
            Reason.INVALID,
            "draining "
                + id
                + " would leave "
                + staying
                + " nodes, and three copies need 3; add a node first");
  }

  /** Ends the future with the confirmed cut at which the map first showed the change. */
  public void wish(
      Wish.Kind kind, String name, long retentionMillis, CompletableFuture<Long> done) {
    context
        .loop()
        .schedule(Tuning.REQUEST_NANOS, () -> done.completeExceptionally(Refusals.noMajority()));
    context
        .freshness()
        .fresh(_ -> {
          var wish = new Wish(kind, name, retentionMillis, 0);
          Dataset dataset = context.map().dataset(name);
          var made = new Pending(wish, dataset == null ? 0 : dataset.id(), done);
          if (!settle(made)) {
            pending.add(made);
            send(wish);
            sender.later();
          }
        });
  }

  private boolean settle(Pending made) {
    long cut = context.view().cut();
    if (made.done.isDone()) {
      return true;
    }
    if (isGranted(made)) {
      if (made.wish.kind() == Wish.Kind.DELETE && context.map().dataset(made.wish.name()) != null) {
        // A snapshot skipped both the deletion and a write after it, so its cut is not known.
        made.done.completeExceptionally(
            new Refusal(
                Reason.UNAVAILABLE,
                "dataset "
                    + made.wish.name()
                    + " was deleted, and a write has since created it anew"));
        return true;
      }
      context.freshness().confirm(cut, () -> made.done.complete(cut));
      return true;
    }
    Refusal refusal = obstacle(made.wish, context.map());
    if (refusal != null) {
      context.freshness().confirm(cut, () -> made.done.completeExceptionally(refusal));
    }
    return refusal != null;
  }

  private boolean isGranted(Pending made) {
    ClusterMap map = context.map();
    Dataset dataset = map.dataset(made.wish.name());
    return switch (made.wish.kind()) {
      case CREATE -> dataset != null;
      case RETAIN -> dataset != null && dataset.retentionMillis() == made.wish.retentionMillis();
      case DELETE -> made.datasetId != 0 && map.dataset(made.datasetId) == null;
      case DRAIN ->
          map.node(new NodeId(made.wish.name())) instanceof NodeInfo node && node.draining();
    };
  }

  private void repeat() {
    pending.removeIf(made -> made.done.isDone());
    for (Pending made : pending) {
      send(made.wish);
      sender.later();
    }
  }

  private void send(Wish wish) {
    NodeId leader = context.view().leader();
    if (leader != null) {
      context.send(
          leader, new Wish(wish.kind(), wish.name(), wish.retentionMillis(), context.view().cut()));
    }
  }
}
