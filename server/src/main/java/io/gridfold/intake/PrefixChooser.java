package io.gridfold.intake;

import io.gridfold.ledger.Context;
import io.gridfold.ledger.StreamInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Draws an open stream at random, passing over silent and slow ones. Owned by the main loop. */
final class PrefixChooser {
  private final Context context;
  private final Set<Integer> slow = new HashSet<>();
  private List<StreamInfo> open = List.of();
  private long listedAtCut;

  PrefixChooser(Context context) {
    this.context = context;
  }

  void passOver(StreamInfo stream, long nanos) {
    if (slow.add(stream.id())) {
      context.loop().schedule(nanos, () -> slow.remove(stream.id()));
    }
  }

  /** Null if no stream is open. */
  @Nullable StreamInfo choose() {
    if (listedAtCut != context.map().changedAt()) {
      listedAtCut = context.map().changedAt();
      open = context.map().openStreams().toList();
    }
    if (open.isEmpty()) {
      return null;
    }
    StreamInfo drawn = draw(open);
    if (rank(drawn) == 0) {
      return drawn;
    }
    var byRank =
        open.stream().collect(Collectors.groupingBy(this::rank, TreeMap::new, Collectors.toList()));
    return draw(byRank.firstEntry().getValue());
  }

  private StreamInfo draw(List<StreamInfo> streams) {
    return streams.get(context.env().random().nextInt(streams.size()));
  }

  private int rank(StreamInfo stream) {
    return context.peers().isSilent(stream.writer()) ? 2 : slow.contains(stream.id()) ? 1 : 0;
  }
}
