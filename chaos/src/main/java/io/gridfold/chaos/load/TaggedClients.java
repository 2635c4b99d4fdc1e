package io.gridfold.chaos.load;

import io.gridfold.chaos.fleet.Box;
import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Query;
import io.gridfold.chaos.history.Query.Kind;
import java.util.SplittableRandom;

/**
 * The clients of a dataset that gets tags once it has some readings, which therefore have null for
 * both. Any thread may call it.
 */
final class TaggedClients {
  private static final String DATASET = "chaos-tagged";
  private static final Query ALL = Query.of(Kind.AGGREGATE, DATASET, Box.WORLD, 0, Query.OPEN);

  private final Writers writers;
  private final Readers readers;
  private final Operator operator;
  private final Questions questions;
  private final History history;
  private volatile boolean declared;

  TaggedClients(
      Writers writers, Readers readers, Operator operator, Questions questions, History history) {
    this.writers = writers;
    this.readers = readers;
    this.operator = operator;
    this.questions = questions;
    this.history = history;
  }

  /** It waits for the dataset, since the checker lets only a write create one. */
  void declare(Target node) {
    if (!declared && readers.ask(node, ALL).ok() && operator.declareTags(node, DATASET)) {
      declared = true;
    }
  }

  void write(SplittableRandom random) {
    writers.writeTraffic(DATASET, random.nextInt(1, 80), declared, random);
  }

  void read(Target node, SplittableRandom random) {
    long recentMs = history.nowMs() - 15_000;
    switch (random.nextInt(8)) {
      case 0, 1 ->
          readers.export(node, Query.of(Kind.EXPORT, DATASET, Fleet.BEACONS, recentMs, Query.OPEN));
      case 2 -> {
        Query export = Query.of(Kind.EXPORT, DATASET, Box.WORLD, recentMs, Query.OPEN);
        readers.export(node, random.nextBoolean() ? export : filtered(export, random));
      }
      case 3, 4 -> readers.ask(node, filtered(ALL, random));
      default -> {
        Query query = questions.draw(DATASET, false, null, history.nowMs(), random);
        readers.ask(
            node,
            filtered(random.nextBoolean() ? query : Narrowings.one(query, false, random), random));
      }
    }
  }

  private Query filtered(Query query, SplittableRandom random) {
    return declared ? Narrowings.byTags(query, random) : query;
  }
}
