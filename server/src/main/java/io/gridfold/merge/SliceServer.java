package io.gridfold.merge;

import io.gridfold.env.NodeId;
import io.gridfold.env.Turn;
import io.gridfold.intake.Chunk;
import io.gridfold.intake.log.IntakeLog;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tiling;
import io.gridfold.merge.MergeMessage.Pull;
import io.gridfold.merge.MergeMessage.Pulled;
import io.gridfold.merge.MergeMessage.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/**
 * Answers tile replicas that read their rows from the buffer themselves. Called on the main loop.
 */
public final class SliceServer {

  private record Job(NodeId from, ChunkKey first, List<Shape> shapes) {}

  private final Context context;
  private final IntakeLog log;
  private final Set<Job> running = ConcurrentHashMap.newKeySet();

  public SliceServer(Context context, IntakeLog log) {
    this.context = context;
    this.log = log;
  }

  public void onPull(NodeId from, Pull pull) {
    // A puller that has waited too long asks again, which must not make a busy node busier.
    var job = new Job(from, pull.chunks().getFirst(), pull.shapes());
    if (!running.add(job)) {
      context.send(from, new Pulled(pull.call(), 0));
      return;
    }
    var reader = log.reader(pull.chunks());
    Executor pool = pull.urgent() ? context.env().foreground() : context.env().catchUp();
    pool.execute(() -> {
      var tilings = new TreeMap<Integer, Tiling>();
      pull.shapes().stream()
          .collect(Collectors.groupingBy(Shape::dataset))
          .forEach((dataset, shapes) -> tilings.put(dataset, new Tiling(shapes)));
      Map<ChunkKey, Chunk> chunks = reader.get();
      var slices = new ArrayList<Slice>();
      chunks.forEach((key, chunk) -> {
        Turn.giveWay();
        Map<Integer, List<byte[]>> rows = Slicer.slice(chunk, tilings, _ -> true);
        pull.shapes()
            .forEach(shape ->
                slices.add(
                    new Slice(key, shape.tile(), rows.getOrDefault(shape.tile(), List.of()))));
      });
      if (!slices.isEmpty()) {
        // The boxes are the puller's own, so it needs no newer map to use them.
        context.send(from, new Slices(0, slices));
      }
      context.send(from, new Pulled(pull.call(), chunks.size()));
      running.remove(job);
    });
  }
}
