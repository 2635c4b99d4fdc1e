package io.gridfold.client;

import io.gridfold.client.RejectedReadingsException.Rejection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Stores a batch's good readings, and works out which ones were not stored. Immutable. */
record BatchSender(Gridfold cluster, String dataset) {
  private static final String EXPIRED = "it is past the dataset's retention";

  List<Rejection> send(List<Reading> batch) {
    var rejections = new ArrayList<Rejection>();
    var bad = new BitSet();
    long expired = 0;
    // A reply lists 100 bad rows at most, so the rest of the batch goes again to learn the others.
    for (int from = 0; from < batch.size(); ) {
      WriteResult result = cluster.write(dataset, batch.subList(from, batch.size()), "skip");
      expired = from == 0 ? result.expired() : expired;
      for (WriteResult.BadRow error : result.errors()) {
        int index = from + (int) error.line() - 1;
        bad.set(index);
        rejections.add(new Rejection(batch.get(index), error.message()));
      }
      from = result.rejected() > result.errors().size() ? bad.length() : batch.size();
    }
    // A reply only counts the expired rows. One horizon decided them all, so they are the oldest.
    if (expired > 0) {
      IntStream.range(0, batch.size())
          .filter(index -> !bad.get(index))
          .mapToObj(batch::get)
          .sorted(Comparator.comparing(Reading::time))
          .limit(expired)
          .forEach(reading -> rejections.add(new Rejection(reading, EXPIRED)));
    }
    return rejections;
  }
}
