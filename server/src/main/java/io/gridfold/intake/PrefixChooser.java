package io.gridfold.intake;

import io.gridfold.env.Backoff;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.StreamInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Draws an open stream at random, passing over silent and slow ones. A slow one gets a single batch
 * now and then, until it commits one in time. Owned by the main loop.
 */
final class PrefixChooser {
  private static final Backoff TRY_AGAIN = new Backoff(Tuning.SECONDS, 10 * Tuning.SECONDS);

  private record Slow(long sinceNanos, long triedAtNanos) {}

  private final Context context;
  private final Map<Integer, Slow> slow = new HashMap<>();
  private List<StreamInfo> open = List.of();
  private long listedAtCut;

  PrefixChooser(Context context) {
    this.context = context;
  }

  void onSlow(StreamInfo stream) {
    slow.putIfAbsent(stream.id(), new Slow(context.nowNanos(), context.nowNanos()));
  }

  /** Takes a commit that no other stream had overtaken. */
  void onPrompt(int stream, long sentAtNanos) {
    if (slow.get(stream) instanceof Slow since && sentAtNanos - since.sinceNanos > 0) {
      slow.remove(stream);
    }
  }

  /** Null if no stream is open. */
  @Nullable StreamInfo choose() {
    if (listedAtCut != context.map().changedAt()) {
      listedAtCut = context.map().changedAt();
      open = context.map().openStreams().toList();
      slow.keySet().removeIf(stream -> !context.map().isOpen(stream));
    }
    if (open.isEmpty()) {
      return null;
    }
    StreamInfo drawn = draw(open);
    if (rank(drawn) > 0) {
      var byRank =
          open.stream()
              .collect(Collectors.groupingBy(this::rank, TreeMap::new, Collectors.toList()));
      drawn = draw(byRank.firstEntry().getValue());
    }
    slow.computeIfPresent(drawn.id(), (_, was) -> new Slow(was.sinceNanos, context.nowNanos()));
    return drawn;
  }

  private StreamInfo draw(List<StreamInfo> streams) {
    return streams.get(context.env().random().nextInt(streams.size()));
  }

  private int rank(StreamInfo stream) {
    long now = context.nowNanos();
    boolean resting =
        slow.get(stream.id()) instanceof Slow was
            && now - was.triedAtNanos < TRY_AGAIN.nanosAfter(now - was.sinceNanos);
    return context.peers().isSilent(stream.writer()) ? 2 : resting ? 1 : 0;
  }
}
