package io.gridfold.node;

import io.gridfold.api.Changes;
import io.gridfold.api.LostReadings;
import io.gridfold.api.Refusal;
import io.gridfold.api.RestoreStep;
import io.gridfold.api.Sending;
import io.gridfold.api.Service.Written;
import io.gridfold.env.Env;
import io.gridfold.ledger.LeaderMessage.AdminCommand;
import io.gridfold.ledger.LeaderMessage.AdminCommand.Kind;
import io.gridfold.reading.ErasureRule;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries the changes of a client that has seen an admin cut from any thread to the main loop. */
sealed class NodeChanges implements Changes permits NodeService {
  static final String STARTING = "this node is starting";

  final Env env;

  /** Empty until the node has read its folder. */
  final AtomicReference<@Nullable RunningNode> running;

  private final Sending sending;

  NodeChanges(Env env, AtomicReference<@Nullable RunningNode> running, Sending sending) {
    this.env = env;
    this.running = running;
    this.sending = sending;
  }

  @Override
  public CompletableFuture<Written> write(
      String dataset, Tags tags, String measurements, Rows rows) {
    return write(List.of(new Part(dataset, tags, measurements, rows))).getFirst();
  }

  @Override
  public List<CompletableFuture<Written>> write(List<Part> parts) {
    var done = parts.stream().map(_ -> new CompletableFuture<Written>()).toList();
    if (!parts.isEmpty()) {
      onLoop(done, node -> node.roles.writes.write(parts, sending, done));
    }
    return done;
  }

  @Override
  public CompletableFuture<Long> declare(String dataset, Tags tags, long retentionMillis) {
    return command(Kind.DECLARE, dataset, retentionMillis, tags.text());
  }

  @Override
  public CompletableFuture<Long> declare(String dataset, Measurements measurements) {
    return command(Kind.DECLARE_MEASUREMENTS, dataset, 0, measurements.text());
  }

  @Override
  public CompletableFuture<Long> createForLines(String dataset, String measurements) {
    return onLoop((node, done) ->
        node.roles.commands.createIfMissing(dataset, measurements, List.of(), sending, done));
  }

  @Override
  public CompletableFuture<Long> create(String dataset, long retentionMillis) {
    return command(Kind.CREATE, dataset, retentionMillis, "");
  }

  @Override
  public CompletableFuture<Long> restore(String dataset, RestoreStep step, long retentionMillis) {
    Kind kind = step.creates() ? Kind.BEGIN_RESTORE : Kind.REPORT_RESTORE;
    return command(kind, dataset, retentionMillis, step.text());
  }

  @Override
  public CompletableFuture<Long> setRetention(
      String dataset, long retentionMillis, String counted) {
    return command(Kind.RETAIN, dataset, retentionMillis, counted);
  }

  @Override
  public CompletableFuture<Long> delete(String dataset) {
    return command(Kind.DELETE, dataset, 0, "");
  }

  @Override
  public CompletableFuture<Long> erase(String dataset, String erasure, ErasureRule rule) {
    return command(new AdminCommand(Kind.ERASE, dataset, 0, erasure, List.of(), 0, rule));
  }

  @Override
  public CompletableFuture<Long> lift(String dataset, String erasure) {
    return command(Kind.LIFT, dataset, 0, erasure);
  }

  @Override
  public CompletableFuture<Long> drain(String node) {
    return command(Kind.DRAIN, node, 0, "");
  }

  @Override
  public CompletableFuture<Long> cancelDrain(String node) {
    return command(Kind.CANCEL_DRAIN, node, 0, "");
  }

  @Override
  public CompletableFuture<LostReadings> acceptLoss(long id) {
    return onLoop((node, done) -> node.roles.commands.acceptLoss(id, sending, done));
  }

  private CompletableFuture<Long> command(Kind kind, String name, long millis, String text) {
    return command(new AdminCommand(kind, name, millis, text, List.of(), 0));
  }

  private CompletableFuture<Long> command(AdminCommand command) {
    return onLoop((node, done) -> node.roles.commands.run(command, sending, done));
  }

  <T> CompletableFuture<T> onLoop(BiConsumer<RunningNode, CompletableFuture<T>> call) {
    var done = new CompletableFuture<T>();
    onLoop(List.of(done), node -> call.accept(node, done));
    return done;
  }

  private void onLoop(List<? extends CompletableFuture<?>> done, Consumer<RunningNode> call) {
    env.loop()
        .execute(() -> {
          if (running.get() instanceof RunningNode node) {
            call.accept(node);
          } else {
            var refusal = new Refusal(Refusal.Reason.UNAVAILABLE, STARTING);
            done.forEach(each -> each.completeExceptionally(refusal));
          }
        });
  }
}
