package io.gridfold.intake.stream;

import io.gridfold.admission.Flow;
import io.gridfold.admission.Throttle;
import io.gridfold.admission.WriteMemory;
import io.gridfold.env.FadingMean;
import io.gridfold.env.Tuning;
import io.gridfold.intake.IntakeMessage.Append;
import io.gridfold.intake.stream.WriterReplies.Sender;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.TileSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One flow's batches at a stream's writer. A batch waits here for credit, spends it on entering a
 * chunk, and earns it back once the tiles that it touches have applied it. So under overload rows
 * wait before their cut, where no query and no other flow waits for them. Owned by the main loop.
 */
final class FlowQueue {
  /** A queue that has stood for this long is more than a burst, or a backlog after an election. */
  private static final long OVERLOAD_NANOS = Tuning.SECONDS;

  /** A queue with a longer wait asks for no more batches. */
  private static final long MOST_WAIT_NANOS = 1_500 * Tuning.MILLIS;

  private static final long MOST_COMMIT_NANOS = Tuning.SECONDS;

  /**
   * A longer commit earns no more credit. Or slow disks would get a queue of chunks, from which no
   * write can be withdrawn.
   */
  private static final long MOST_CREDITED_NANOS = 650 * Tuning.MILLIS;

  /** What a request's time leaves for waiting here and being committed. */
  private static final long IN_TIME_NANOS = Tuning.REQUEST_NANOS - 750 * Tuning.MILLIS;

  /** A batch that has come. */
  record Waiting(Sender sender, Append append, long sinceNanos) {}

  /** The credit that one batch has spent. */
  final class Debt {
    private long bytes;
    private TileSet tiles;
    private final long sinceNanos = context.nowNanos();
    private long cut;
    private long cutAtNanos;

    private Debt(Append append) {
      bytes = append.bulkBytes();
      tiles = append.tiles();
    }

    /** Takes on an earlier debt, which is then earned back with this one. */
    private void absorb(Debt earlier) {
      bytes += earlier.bytes;
      if (!Arrays.equals(tiles.runs(), earlier.tiles.runs())) {
        var both = new BitSet();
        tiles.addTo(both);
        earlier.tiles.addTo(both);
        tiles = TileSet.of(both);
      }
    }

    /** Says whether the flow is overloaded. */
    boolean onCommitted(long byCut) {
      cut = byCut;
      cutAtNanos = context.nowNanos();
      memory.add(-bytes);
      uncommitted--;
      committedAtNanos = context.nowNanos();
      commitNanos.add((double) Math.min(committedAtNanos - sinceNanos, MOST_CREDITED_NANOS));
      throttle.setSpanNanos(spanNanos());
      return isOverloaded();
    }
  }

  private final Context context;
  private final Flow flow;
  private final WriteMemory.Share memory;
  private final Throttle throttle;
  private final LateTiles lateTiles;

  /** How far behind its cuts the flow may put a tile. Less urgent flows back off first. */
  private final long lagNanos;

  private final LinkedHashMap<Sender, Waiting> waiting = new LinkedHashMap<>();
  private final ArrayDeque<Debt> debts = new ArrayDeque<>();
  private int uncommitted;
  private long replyNanos;

  /** The newest commit counts for an eighth. */
  private final FadingMean commitNanos = new FadingMean(7.5);

  /** When a batch was last committed, or the first of those that are not was taken. */
  private long committedAtNanos;

  private long reviewedAtNanos;
  private long standingNanos;

  FlowQueue(Context context, Flow flow, WriteMemory.Share memory) {
    this.context = context;
    this.flow = flow;
    this.memory = memory;
    Tuning tuning = context.tuning();
    lagNanos = tuning.behindNanos() / 4 * (flow.isLive() ? 3 : 2);
    long leastBytes = (flow.isLive() ? 2L : 1L) * tuning.pageBytes();
    lateTiles = new LateTiles(tuning);
    throttle = new Throttle(leastBytes, tuning.pageBytes(), lagNanos, context.nowNanos());
    committedAtNanos = context.nowNanos();
  }

  /**
   * How long credit may be away: for the tiles' lag, a commit, and hearing from the tiles. That
   * takes a round trip, and up to a beat at a relay. A second round trip stands for the replica's
   * own hand-overs, which wait for a core as messages do. Without those, nodes that are short of
   * cores would get the least credit, and spend the rest on refusals. The extra quarter lets the
   * credit grow even where all that takes far longer than the tiles do.
   */
  private long spanNanos() {
    long hearingNanos = 2 * replyNanos + context.view().cutGapNanos();
    double awayNanos = Math.min(commitNanos.get() + (double) hearingNanos, MOST_CREDITED_NANOS);
    return lagNanos + (long) (awayNanos * 5 / 4);
  }

  /** Takes a batch, unless there is no memory for it. */
  boolean offer(Sender sender, Append append) {
    boolean room = memory.hasRoom() && memory.stageHasRoomFor(append.bulkBytes(), append.flow());
    if (room) {
      reviewedAtNanos = waiting.isEmpty() ? context.nowNanos() : reviewedAtNanos;
      waiting.put(sender, new Waiting(sender, append, context.nowNanos()));
      memory.add(append.bulkBytes());
    }
    return room;
  }

  boolean holds(Sender sender) {
    return waiting.containsKey(sender);
  }

  /** Whether a batch that came now would probably be stored before its client gave up. */
  boolean hasRoom() {
    long now = context.nowNanos();
    return memory.hasRoom()
        && (uncommitted == 0 || !needsCredit() || now - committedAtNanos < OVERLOAD_NANOS)
        && (waiting.isEmpty() || now - first().sinceNanos < MOST_WAIT_NANOS);
  }

  boolean isOverloaded() {
    return standingNanos > OVERLOAD_NANOS;
  }

  /** Whether it is the tiles that keep batches waiting, as they would at any other writer. */
  boolean awaitsTiles() {
    return !waiting.isEmpty()
        && ((!debts.isEmpty() && debts.element().cut > 0) || throttle.isPacing(context.nowNanos()));
  }

  /** The next batch, if there is credit for it. */
  @Nullable Waiting next() {
    if (waiting.isEmpty()) {
      return null;
    }
    // A busy node's live batches are large, and one too many at each writer makes the tiles late.
    int bytes = flow.isLive() ? first().append.bulkBytes() : 1;
    return throttle.allows(bytes, context.nowNanos()) ? first() : null;
  }

  /** Lets the next batch into a chunk. */
  Debt take() {
    if (!needsCredit()) {
      joinOldDebts();
    }
    var debt = new Debt(removeFirst().append);
    debts.add(debt);
    committedAtNanos = uncommitted++ == 0 ? debt.sinceNanos : committedAtNanos;
    throttle.spend(debt.bytes, context.nowNanos());
    return debt;
  }

  /** Nobody asks the tiles about a light flow, whose debts would outweigh its rows. */
  private void joinOldDebts() {
    while (debts.size() > 1) {
      Debt first = debts.remove();
      Debt second = debts.element();
      if (second.cut == 0 || context.nowNanos() - second.cutAtNanos < Tuning.SECONDS) {
        debts.addFirst(first);
        return;
      }
      second.absorb(first);
    }
  }

  int debtCount() {
    return debts.size();
  }

  /** Whether the tiles should be asked how far they have come, before the credit runs out. */
  boolean needsCredit() {
    return throttle.spentShare(context.nowNanos()) > 0.5 || (isWaiting() && next() == null);
  }

  boolean lacksCredit() {
    return isWaiting() && next() == null;
  }

  boolean isWaiting() {
    return !waiting.isEmpty();
  }

  boolean isIdle() {
    return memory.isEmpty() && context.nowNanos() - committedAtNanos > 2 * Tuning.REQUEST_NANOS;
  }

  void addOwedTiles(BitSet tiles) {
    debts.forEach(debt -> debt.tiles.addTo(tiles));
    lateTiles.addTo(tiles);
  }

  /** Earns back what the tiles have applied, and takes their load. */
  void settle(TileProgress progress) {
    long now = context.nowNanos();
    replyNanos = progress.usualReplyNanos();
    lateTiles.settle(progress, flow.urgency());
    var tiles = new BitSet();
    while (debts.peek() instanceof Debt debt && debt.cut > 0 && isPaid(debt, progress)) {
      debts.remove();
      debt.tiles.addTo(tiles);
      throttle.earn(debt.bytes, now - debt.sinceNanos, now);
    }
    if (!tiles.isEmpty()) {
      throttle.onLoad(progress.load(tiles, flow.urgency()), now);
    }
  }

  /** Whether the tiles have applied a debt, but for a few that then have it in their backlog. */
  private boolean isPaid(Debt debt, TileProgress progress) {
    var tiles = new BitSet();
    debt.tiles.addTo(tiles);
    int mostLate = mostLateTiles(debt, progress);
    BitSet late = progress.lateTiles(tiles, debt.cut, flow.urgency(), mostLate + 1);
    tiles.andNot(late);
    if (late.cardinality() > mostLate
        || ((!flow.urgency().isRecent() || isOverloaded())
            && progress.awaitsOthers(tiles, debt.cut, flow.urgency()))) {
      return false;
    }
    if (!late.isEmpty()) {
      lateTiles.add(late, debt.cut, debt.cutAtNanos, debt.bytes);
    }
    return true;
  }

  /**
   * Only recent rows go on without tiles. In a flood they wait for those that are nearly as quick,
   * or the busiest would fall ever further behind.
   */
  private int mostLateTiles(Debt debt, TileProgress progress) {
    long now = context.nowNanos();
    if (!flow.urgency().isRecent()
        || !lateTiles.hasRoom()
        || now - debt.cutAtNanos < lagNanos / 2
        || (isOverloaded()
            && now - lateTiles.sinceNanos(debt.cutAtNanos) < TileProgress.LEAVE_BEHIND_NANOS)) {
      return 0;
    }
    var owed = new BitSet();
    addOwedTiles(owed);
    return progress.countServing(owed) / LateTiles.ONE_IN;
  }

  /**
   * A writer that hears from no tile knows nothing of the load, and must not speak for it later.
   */
  void onCutOff() {
    standingNanos = 0;
  }

  /** Times the queue, and gives up the batches that have waited too long. */
  void review(WriterReplies replies) {
    long now = context.nowNanos();
    // A ledger that stands still says nothing of the load, and a slow one may yet be replaced.
    if (awaitsTiles()) {
      standingNanos += now - reviewedAtNanos;
    } else if (isWaiting() && now - committedAtNanos < MOST_COMMIT_NANOS) {
      standingNanos += (now - reviewedAtNanos) / 4;
    }
    reviewedAtNanos = now;
    long mostNanos = IN_TIME_NANOS - (long) commitNanos.get();
    while (isWaiting() && now - first().sinceNanos > mostNanos) {
      giveUp(first().sender, replies);
    }
  }

  /** Gives up a batch, if it waits here. */
  void giveUp(Sender sender, WriterReplies replies) {
    if (waiting.remove(sender) instanceof Waiting gone) {
      memory.add(-gone.append.bulkBytes());
      replies.refuse(sender, isOverloaded());
    }
  }

  /** Gives up everything. */
  void close(WriterReplies replies) {
    waiting.keySet().forEach(sender -> replies.refuse(sender, false));
    waiting.clear();
    memory.set(0);
  }

  private Waiting first() {
    return waiting.firstEntry().getValue();
  }

  private Waiting removeFirst() {
    Waiting first = waiting.pollFirstEntry().getValue();
    standingNanos = waiting.isEmpty() ? 0 : standingNanos;
    return first;
  }
}
