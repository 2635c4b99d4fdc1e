package io.gridfold.sim.client;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.check.History;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.World;
import java.util.List;

/**
 * A random mix of every request, through random nodes. One dataset only grows, one gets retentions,
 * and one is also deleted. In some runs the retentions change often, and old batches are sent
 * again. The world owns it.
 */
public final class Workload {
  private static final List<Long> RETENTIONS_MILLIS =
      List.of(0L, 0L, 100L, 1_000L, 3_000L, 10_000L, 86_400_000L);

  private final Cluster cluster;
  private final World world;
  private final Client client;
  private final Sensors sensors;
  private final Questions questions;
  private final Selections selections;
  private final Frames frames;
  private final Dataset kept;
  private final Dataset expiring;
  private final Dataset deleted;
  private final boolean oneDataset;
  private final long gapNanos;
  private boolean stopped;

  public Workload(Cluster cluster, Client client, History history) {
    this.cluster = cluster;
    this.client = client;
    world = cluster.world();
    sensors = new Sensors(world);
    questions = new Questions(world);
    selections = new Selections(world.seed());
    frames = new Frames(world.seed());
    kept = history.dataset("kept");
    expiring = history.dataset("expiring");
    deleted = history.dataset("deleted");
    oneDataset = world.chance(0.4);
    gapNanos = world.pick(List.of(60L, 100L, 200L)) * MILLIS;
    tick();
    if (!oneDataset && world.chance(0.5)) {
      every(world.pick(List.of(150L, 400L, 900L)) * MILLIS, this::changeARetention);
    }
  }

  public void backUpOften() {
    every(700 * MILLIS, new IncrementalBackup(cluster, client, kept)::run);
  }

  public void stop() {
    stopped = true;
  }

  private void tick() {
    if (!stopped) {
      act(anyDataset());
      // Bursts make requests share chunks, cuts and rounds.
      world.after(world.random().nextLong(world.chance(0.3) ? 2 * MILLIS : gapNanos), this::tick);
    }
  }

  Dataset anyDataset() {
    return oneDataset || world.chance(0.5) ? kept : world.pick(List.of(expiring, deleted));
  }

  /** Runs the action after each period, until this is stopped. */
  void every(long periodNanos, Runnable action) {
    world.after(
        periodNanos,
        () -> {
          if (!stopped) {
            action.run();
            every(periodNanos, action);
          }
        });
  }

  private void act(Dataset dataset) {
    Member node = anyNode();
    int draw = world.random().nextInt(100);
    if (draw < 45) {
      write(node, newBatch(dataset), 2);
    } else if (draw < 80) {
      ask(node, dataset);
    } else if (draw < 83) {
      List<Box> boxes = world.chance(0.3) ? List.of(Box.ALL) : questions.boxes(dataset);
      client.export(node, dataset, boxes, selections.forExport(boxes, dataset), Outcome.IGNORE);
    } else if (draw < 85) {
      client.exportAll(node, Outcome.IGNORE);
    } else if (draw < 87) {
      client.abandon(node, dataset, questions.next(dataset), world.random().nextLong(5 * MILLIS));
    } else if (draw < 93 || dataset.equals(kept)) {
      client.listDatasets(node);
    } else if (draw < 96 && dataset.equals(deleted)) {
      client.delete(node, dataset);
    } else {
      client.setRetention(node, dataset, world.pick(RETENTIONS_MILLIS));
    }
  }

  /** Writes race with the change, so that their rows are dropped, refused and let in again. */
  private void changeARetention() {
    client.setRetention(anyNode(), expiring, world.pick(RETENTIONS_MILLIS));
    write(anyNode(), newBatch(expiring), 2);
    write(anyNode(), world.pick(expiring.batches()), 1);
    world.after(world.random().nextLong(100 * MILLIS), () -> ask(anyNode(), expiring));
  }

  private Batch newBatch(Dataset dataset) {
    int rows = world.random().nextInt(1, world.chance(0.05) ? 50 : 8);
    return dataset.newBatch(sensors.next(dataset, rows));
  }

  /** A batch for the dataset that only grows. */
  public Batch newBatch() {
    return newBatch(kept);
  }

  void write(Dataset dataset, List<Reading> rows) {
    write(anyNode(), dataset.newBatch(rows), 2);
  }

  private void write(Member node, Batch batch, int retries) {
    client.write(
        node,
        batch,
        acknowledged -> {
          if (stopped) {
            return;
          }
          if (acknowledged && world.chance(0.3)) {
            ask(anyNode(), batch.dataset());
          }
          if (retries > 0 && world.chance(acknowledged ? 0.05 : 0.6)) {
            world.after(
                world.random().nextLong(300 * MILLIS), () -> write(anyNode(), batch, retries - 1));
          }
        });
  }

  private void ask(Member node, Dataset dataset) {
    List<Buckets> parts =
        world.chance(0.1)
            ? List.of(questions.next(dataset), questions.next(dataset))
            : List.of(questions.next(dataset));
    ask(node, dataset, frames.besides(selections.besides(parts, dataset), world.nowMillis()));
  }

  void ask(Dataset dataset, List<Buckets> parts) {
    ask(anyNode(), dataset, parts);
  }

  private void ask(Member node, Dataset dataset, List<Buckets> parts) {
    client.aggregate(
        node,
        dataset,
        parts,
        world.chance(0.7) ? Scrutiny.WITNESS : Scrutiny.SCAN,
        _ -> {},
        Outcome.IGNORE);
  }

  private Member anyNode() {
    return world.pick(cluster.members());
  }
}
