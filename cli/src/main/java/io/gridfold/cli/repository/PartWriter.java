package io.gridfold.cli.repository;

import io.gridfold.api.Export;
import io.gridfold.reading.Hours;
import io.gridfold.reading.Rows;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Divides one part's stream among objects, by dataset and hour. One thread uses it. */
final class PartWriter implements Closeable {
  private static final int PAGES_PACKED_AT_ONCE = 4;

  private static final long MOST_GATHERED_BYTES = 32 << 20;

  private record Place(String dataset, long hour) {}

  private record Packed(Place place, byte[] frame, int rows, long latestMillis) {}

  private final ObjectStore store;
  private final int backup;
  private final ClusterState state;
  private final ArrayDeque<Future<List<Packed>>> packing = new ArrayDeque<>();

  /** The one that was added to last comes last. */
  private final SequencedMap<Place, ObjectWriter> open = new LinkedHashMap<>();

  private final Map<Integer, List<HourObject>> finished = new TreeMap<>();
  private long gatheredBytes;

  PartWriter(ObjectStore store, int backup, ClusterState state) {
    this.store = store;
    this.backup = backup;
    this.state = state;
  }

  void add(Export.Page page) throws IOException {
    if (page.rows().size() > 0) {
      packing.add(Tasks.start(() -> pack(page)));
      writeUntil(PAGES_PACKED_AT_ONCE - 1);
    }
  }

  /** Gives the objects, by their datasets' ids, once all are durable. */
  Map<Integer, List<HourObject>> finish() throws IOException {
    writeUntil(0);
    while (!open.isEmpty()) {
      finishObject(open.firstEntry().getKey());
    }
    var all = new TreeMap<>(finished);
    finished.clear();
    return all;
  }

  private static List<Packed> pack(Export.Page page) {
    Rows rows = page.rows();
    var byHour = new TreeMap<Long, IntStream.Builder>();
    for (int row = 0; row < rows.size(); ) {
      long hour = Hours.hourOf(rows.timeMillis()[row]);
      IntStream.Builder numbers = byHour.computeIfAbsent(hour, _ -> IntStream.builder());
      while (row < rows.size() && Hours.hourOf(rows.timeMillis()[row]) == hour) {
        numbers.add(row++);
      }
    }
    var frames = new ArrayList<Packed>();
    byHour.forEach((hour, numbers) -> {
      int[] chosen = numbers.build().toArray();
      frames.add(
          new Packed(
              new Place(page.dataset(), hour),
              Frames.pack(rows, chosen),
              chosen.length,
              IntStream.of(chosen).mapToLong(row -> rows.timeMillis()[row]).max().orElseThrow()));
    });
    return frames;
  }

  private void writeUntil(int pagesLeft) throws IOException {
    while (packing.size() > pagesLeft) {
      for (Packed packed : Tasks.resultOf(packing.remove())) {
        write(packed);
      }
    }
  }

  private void write(Packed packed) throws IOException {
    Place place = packed.place;
    ObjectWriter object =
        open.get(place) instanceof ObjectWriter begun
            ? begun
            : new ObjectWriter(store, backup, place.dataset, place.hour);
    open.putLast(place, object);
    gatheredBytes -= object.gatheredBytes();
    object.add(packed.frame, packed.rows, packed.latestMillis);
    gatheredBytes += object.gatheredBytes();
    if (object.isFull()) {
      finishObject(place);
    }
    while (gatheredBytes > MOST_GATHERED_BYTES) {
      finishObject(open.firstEntry().getKey());
    }
  }

  private void finishObject(Place place) throws IOException {
    try (ObjectWriter object = Objects.requireNonNull(open.remove(place))) {
      gatheredBytes -= object.gatheredBytes();
      Sighting dataset = state.sight(Objects.requireNonNull(state.named(place.dataset)));
      finished
          .computeIfAbsent(dataset.id(), _ -> new ArrayList<>())
          .add(object.finish(dataset.at().cut(), dataset.lastFall()));
    }
  }

  /** Deletes the objects of a part that was not finished, which no run can use. */
  @Override
  public void close() throws IOException {
    open.values().forEach(ObjectWriter::close);
    for (HourObject object : finished.values().stream().flatMap(List::stream).toList()) {
      store.delete(object.key());
    }
  }
}
