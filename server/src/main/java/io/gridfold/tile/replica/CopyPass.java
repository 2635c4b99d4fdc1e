package io.gridfold.tile.replica;

import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.ledger.Context;
import io.gridfold.peer.BulkCalls;
import io.gridfold.tile.TileMessage.AskBytes;
import io.gridfold.tile.TileMessage.CopyOffer;
import io.gridfold.tile.TileMessage.FileBytes;
import io.gridfold.tile.TileMessage.FileSize;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the files of one offer into a folder. It asks for several steps at once and writes them
 * in order, so the peer's disk, the link and this disk all work at the same time. Owned by the main
 * loop.
 */
final class CopyPass {
  private static final int TRIES = 4;

  /**
   * Syncing as it goes keeps a copy from piling up writes that the buffer's syncs would wait for.
   */
  private static final int STEPS_PER_SYNC = 4;

  /** A link that takes longer over a step is full, and more steps would only queue on it. */
  private static final long PROMPT_NANOS = BulkCalls.LEAST_NANOS / 4;

  /** Hears of the pass. It ends once, and has then let go of the folder. */
  interface Listener {
    boolean isWanted();

    void onWritten(int bytes);

    /** One file is written and synced. */
    default void onFetched(FileSize file) {}

    void onWhole();

    void onBroken(String why);

    default void onDiskFull() {
      onBroken("the disk is full");
    }

    /** Such files are counted apart, and leave the page cache. Any thread may ask. */
    default boolean isOfAnOldHour() {
      return false;
    }
  }

  /** A peer's offer. */
  record Source(NodeId node, CopyOffer offer) {}

  private static final class Step {
    final int file;
    final long offset;
    final int length;
    int tries;
    long askedAtNanos;
    byte @Nullable [] bytes;

    Step(int file, long offset, int length) {
      this.file = file;
      this.offset = offset;
      this.length = length;
    }
  }

  private final Context context;
  private final CopyPace pace;
  private final Source source;
  private final String folder;
  private final double pacedShare;
  private final Listener listener;
  private final Pacer renewer;

  /** At the standard tuning, a {@link Disk#HUGE_PAGE_BYTES huge page}. */
  private final int stepBytes;

  private final ArrayDeque<Step> unasked = new ArrayDeque<>();
  private final ArrayDeque<Step> unwritten = new ArrayDeque<>();
  private boolean prompt;
  private boolean writing;

  /** Tells the listener why the pass has failed, if it has. */
  private @Nullable Runnable failure;

  /** Used by one task at a time. */
  private Disk.@Nullable Output output;

  CopyPass(
      Context context,
      CopyPace pace,
      Source source,
      String folder,
      double pacedShare,
      Listener listener) {
    this.context = context;
    this.pace = pace;
    this.source = source;
    this.folder = folder;
    this.pacedShare = pacedShare;
    this.listener = listener;
    stepBytes = 2 * context.tuning().pageBytes();
    renewer = new Pacer(context.loop(), () -> CopyServer.OFFER_NANOS / 3, this::keepOffer);
  }

  /** Fetches all files but those that the folder has. */
  void start(Set<String> present) {
    for (int file = 0; file < source.offer.files().size(); file++) {
      FileSize size = source.offer.files().get(file);
      for (long at = 0;
          at < Math.max(1, size.bytes()) && !present.contains(size.name());
          at += stepBytes) {
        unasked.add(new Step(file, at, (int) Math.min(stepBytes, size.bytes() - at)));
      }
    }
    pace.onBegin();
    renewer.later();
    goOn();
  }

  /** A request for no bytes keeps the offer alive while steps wait for their turn. */
  private void keepOffer() {
    if (failure == null && !unwritten.isEmpty()) {
      context.send(source.node, new AskBytes(0, source.offer.call(), 0, 0, 0));
      renewer.later();
    }
  }

  private void goOn() {
    int most = prompt ? pace.stepsEach() : 1;
    while (failure == null && unwritten.size() < most && !unasked.isEmpty()) {
      unwritten.add(unasked.remove());
      ask(unwritten.getLast());
    }
    if (writing) {
      return;
    }
    if (failure instanceof Runnable tell) {
      pace.onEnd();
      context.loop().offload(context.env().catchUp(), this::closeFile, _ -> tell.run());
    } else if (!(unwritten.peek() instanceof Step next)) {
      pace.onEnd();
      listener.onWhole();
    } else if (next.bytes instanceof byte[] bytes) {
      writing = true;
      context.loop().offload(context.env().catchUp(), () -> write(next, bytes), this::onWritten);
    }
  }

  private void ask(Step step) {
    step.tries++;
    pace.take(step.length, pacedShare, listener.isOfAnOldHour(), () -> call(step));
  }

  private void call(Step step) {
    step.askedAtNanos = context.nowNanos();
    pace.calls.call(
        source.node,
        call -> new AskBytes(call, source.offer.call(), step.file, step.offset, step.length),
        FileBytes.class,
        reply -> onReply(step, reply));
  }

  private void onReply(Step step, @Nullable FileBytes reply) {
    if (failure != null) {
      return;
    }
    prompt = context.nowNanos() - step.askedAtNanos < PROMPT_NANOS;
    if (reply == null && step.tries < TRIES && listener.isWanted()) {
      ask(step);
    } else if (reply == null || reply.bytes().length != step.length || !listener.isWanted()) {
      failure = () -> listener.onBroken("the copy from " + source.node + " broke off");
    } else {
      step.bytes = reply.bytes();
    }
    goOn();
  }

  private void onWritten(boolean hadRoom) {
    writing = false;
    if (hadRoom) {
      Step step = unwritten.remove();
      listener.onWritten(step.length);
      FileSize file = source.offer.files().get(step.file);
      if (step.offset + step.length == file.bytes()) {
        listener.onFetched(file);
      }
    } else {
      failure = listener::onDiskFull;
    }
    goOn();
  }

  /** Says whether there was room. Blocks on the disk. */
  private boolean write(Step step, byte[] bytes) {
    FileSize file = source.offer.files().get(step.file);
    boolean last = step.offset + step.length == file.bytes();
    try {
      output = output != null ? output : context.env().disk().create(folder + "/" + file.name());
      output.append(ByteBuffer.wrap(bytes));
      if (last || (step.offset / stepBytes + 1) % STEPS_PER_SYNC == 0) {
        output.sync();
      }
    } catch (DiskFullException _) {
      return false;
    }
    if (last && listener.isOfAnOldHour()) {
      context.env().disk().evict(folder + "/" + file.name(), 0, file.bytes());
    }
    return !last || closeFile();
  }

  private boolean closeFile() {
    if (output != null) {
      output.close();
      output = null;
    }
    return true;
  }
}
