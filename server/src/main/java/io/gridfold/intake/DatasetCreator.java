package io.gridfold.intake;

import io.gridfold.api.Refusal;
import io.gridfold.api.Refusal.Reason;
import io.gridfold.env.Loop;
import io.gridfold.ledger.AdminCommands;
import io.gridfold.ledger.LeaderMessage.AdminCommand.Place;
import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Holds the writes to a dataset that does not exist, while it is created. Owned by the main loop.
 */
final class DatasetCreator {
  private static final int MOST_PLACES = 1_024;

  private final Loop loop;
  private final AdminCommands commands;
  private final Consumer<Write> tryAgain;
  private final Map<String, List<Write>> awaitingDataset = new HashMap<>();

  DatasetCreator(Loop loop, AdminCommands commands, Consumer<Write> tryAgain) {
    this.loop = loop;
    this.commands = commands;
    this.tryAgain = tryAgain;
  }

  void createFor(Write write) {
    String name = write.dataset();
    List<Write> waiting = awaitingDataset.computeIfAbsent(name, _ -> new ArrayList<>());
    waiting.add(write);
    if (waiting.size() == 1) {
      var created = new CompletableFuture<Long>();
      Runnable retry =
          () -> {
            awaitingDataset.remove(name);
            waiting.stream().filter(other -> !other.done().isDone()).forEach(tryAgain);
          };
      loop.after(
          created,
          _ -> retry.run(),
          failure -> {
            if (failure instanceof Refusal refusal && refusal.reason() == Reason.INVALID) {
              waiting.forEach(other -> other.done().completeExceptionally(refusal));
            }
            retry.run();
          });
      commands.createIfMissing(name, places(write.rows()), write.seenAdminCut(), created);
    }
  }

  private static List<Place> places(Rows rows) {
    return IntStream.iterate(
            0, row -> row < rows.size(), row -> row + Math.ceilDiv(rows.size(), MOST_PLACES))
        .mapToObj(row -> new Place(rows.lonE7()[row], rows.latE7()[row]))
        .toList();
  }
}
