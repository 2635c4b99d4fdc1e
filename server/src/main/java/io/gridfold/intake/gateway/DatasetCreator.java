package io.gridfold.intake.gateway;

import io.gridfold.api.Refusal;
import io.gridfold.api.Refusal.Reason;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.AdminCommands;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.LeaderMessage.AdminCommand.Place;
import io.gridfold.ledger.LeaderMessage.FirstPlaces;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Holds the writes to a dataset that does not exist, while it is created, and those to an empty one
 * while it gets its first layer. Owned by the main loop.
 */
final class DatasetCreator {
  /** Past this, the writes go to the lone tile, well before their clients give up. */
  private static final long LAYER_NANOS = 1_500 * Tuning.MILLIS;

  private static final long LOOK_NANOS = 20 * Tuning.MILLIS;

  private final Context context;
  private final AdminCommands commands;
  private final Consumer<Write> tryAgain;
  private final Map<String, List<Write>> awaitingDataset = new HashMap<>();
  private final Map<Integer, List<Write>> awaitingLayer = new HashMap<>();

  /** The datasets whose writes never wait for a layer again. */
  private final BitSet begun = new BitSet();

  DatasetCreator(Context context, AdminCommands commands, Consumer<Write> tryAgain) {
    this.context = context;
    this.commands = commands;
    this.tryAgain = tryAgain;
  }

  void createFor(Write write) {
    String name = write.dataset();
    if (!write.mayBeAdded() && commands.isAheadOfDeletion(name, write.sending())) {
      context
          .freshness()
          .fresh(_ -> commands.whenReached(write.sending(), () -> refuseIfStillAhead(write)));
      return;
    }
    List<Write> waiting = awaitingDataset.computeIfAbsent(name, _ -> new ArrayList<>());
    waiting.add(write);
    if (waiting.size() > 1) {
      return;
    }
    if (FirstWrites.hasManyNodes(context) && FirstWrites.canDraw(context, write)) {
      context.loop().schedule(FirstWrites.GATHER_NANOS, () -> create(write, waiting));
    } else {
      create(write, waiting);
    }
  }

  private void create(Write first, List<Write> waiting) {
    String name = first.dataset();
    var created = new CompletableFuture<Long>();
    Runnable retry =
        () -> {
          awaitingDataset.remove(name);
          release(waiting);
        };
    context
        .loop()
        .after(
            created,
            _ -> retry.run(),
            failure -> {
              if (failure instanceof Refusal refusal && refusal.reason() == Reason.INVALID) {
                waiting.forEach(other -> other.done().completeExceptionally(refusal));
              }
              retry.run();
            });
    commands.createIfMissing(
        name, first.measurements(), FirstWrites.places(context, waiting), first.sending(), created);
  }

  private void refuseIfStillAhead(Write write) {
    if (commands.isAheadOfDeletion(write.dataset(), write.sending())) {
      write.done().completeExceptionally(AdminCommands.aheadOfDeletion());
    } else {
      release(List.of(write));
    }
  }

  /** Says whether it has taken the write, to give it back once the dataset has a layer. */
  boolean holdsForLayer(int dataset, Write write) {
    if (!begun.get(dataset) && FirstWrites.canDraw(context, write)) {
      begun.set(dataset);
      if (FirstPlaces.areWanted(dataset, context)) {
        var gathered = new ArrayList<Write>();
        awaitingLayer.put(dataset, gathered);
        long deadlineNanos = context.nowNanos() + LAYER_NANOS;
        context
            .loop()
            .schedule(
                FirstWrites.GATHER_NANOS, () -> askForLayer(dataset, gathered, deadlineNanos));
      }
    }
    return awaitingLayer.get(dataset) instanceof List<Write> waiting && waiting.add(write);
  }

  private void askForLayer(int dataset, List<Write> gathered, long deadlineNanos) {
    List<Place> places = FirstWrites.places(context, gathered);
    boolean asks = places.size() > FirstPlaces.FOR_A_TILE && places.stream().distinct().count() > 1;
    if (asks) {
      context.sendToLeader(new FirstPlaces(dataset, places));
    }
    awaitLayer(dataset, asks ? deadlineNanos : context.nowNanos());
  }

  private void awaitLayer(int dataset, long deadlineNanos) {
    if (FirstPlaces.areWanted(dataset, context) && context.nowNanos() - deadlineNanos < 0) {
      context.loop().schedule(LOOK_NANOS, () -> awaitLayer(dataset, deadlineNanos));
    } else {
      release(Objects.requireNonNull(awaitingLayer.remove(dataset)));
    }
  }

  private void release(List<Write> waiting) {
    waiting.stream().filter(write -> !write.done().isDone()).forEach(tryAgain);
  }
}
