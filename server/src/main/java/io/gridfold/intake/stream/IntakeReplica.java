package io.gridfold.intake.stream;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.intake.Chunk;
import io.gridfold.intake.IntakeMessage.ChunkStored;
import io.gridfold.intake.IntakeMessage.FetchChunks;
import io.gridfold.intake.IntakeMessage.FetchedChunks;
import io.gridfold.intake.IntakeMessage.StoreChunk;
import io.gridfold.intake.log.DiskReserve;
import io.gridfold.intake.log.IntakeLog;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.ChunkRun;
import io.gridfold.ledger.map.StreamInfo;
import io.gridfold.peer.BulkCalls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * This node as a replica of streams: it stores their chunks, fetches the committed ones that it
 * lacks, and lets go of the trimmed ones. Owned by the main loop.
 */
public final class IntakeReplica {
  private static final long CHECK_NANOS = 200 * Tuning.MILLIS;

  /** {@link #isWhole} covers a chunk after two checks, and so this long after its cut. */
  public static final long NOTICE_NANOS = CHECK_NANOS * 5 / 2;

  private static final int FETCH_CHUNKS = 256;
  private static final int REPORTED_RUNS = 1_024;

  /** How far one stream has been checked. */
  private static final class Check {
    long heldBelow;

    /** The stream's length at the previous check; newer chunks may still be on their way. */
    long dueBelow;

    List<ChunkRun> lacked = List.of();
    boolean fetching;
    int attempts;
  }

  private final Context context;
  private final BulkCalls fetches;
  private final IntakeLog log;
  private final DiskReserve reserve;
  private final BiConsumer<ChunkKey, Chunk> onArrival;
  private final Map<Integer, Check> checks = new HashMap<>();
  private long seenDamage;
  private long tidyings;
  private boolean whole;

  public IntakeReplica(
      Context context, IntakeLog log, DiskReserve reserve, BiConsumer<ChunkKey, Chunk> onArrival) {
    this.context = context;
    fetches = new BulkCalls(context.loop(), context.peers());
    this.log = log;
    this.reserve = reserve;
    this.onArrival = onArrival;
  }

  public void start() {
    check();
    context.tickEvery(CHECK_NANOS, this::check);
    tidy();
    context.loop().every(Tuning.SECONDS, this::tidy);
  }

  private void tidy() {
    if (context.skipsChore(tidyings++)) {
      return;
    }
    log.collect(
        this::isNeeded,
        whole && checks.values().stream().allMatch(check -> check.lacked.isEmpty()));
    log.persistFound();
    log.scrub();
  }

  /**
   * Whether the last check found every chunk that this node should hold and can get, and it has
   * been added to no closed stream since.
   */
  public boolean isWhole() {
    return whole
        && context.map().streams().stream()
            .filter(stream -> !stream.open() && stream.replicas().contains(context.self()))
            .allMatch(stream -> checks.containsKey(stream.id()));
  }

  /**
   * The chunks that the last check did not find, and those that the ledger calls missing and are
   * not here either. So a stream that it has yet to check does not pass for whole.
   */
  public List<ChunkRun> lacked() {
    return Stream.concat(
            checks.values().stream().flatMap(check -> check.lacked.stream()).limit(REPORTED_RUNS),
            context.map().gaps().missing().stream().flatMap(run -> lackedOf(run).stream()))
        .distinct()
        .toList();
  }

  private List<ChunkRun> lackedOf(ChunkRun run) {
    return ChunkRun.of(
        run.stream(),
        LongStream.range(run.from(), run.until())
            .filter(index -> !log.has(new ChunkKey(run.stream(), index))));
  }

  public void onStore(NodeId writer, StoreChunk store) {
    context.feed().rouse();
    if (isNeeded(store.key()) && reserve.allowsMore()) {
      if (!log.has(store.key())) {
        onArrival.accept(store.key(), store.chunk());
      }
      log.append(
          store.key(), store.chunk(), () -> context.send(writer, new ChunkStored(store.key())));
    }
  }

  public void onFetch(NodeId from, FetchChunks fetch) {
    var reader = log.reader(fetch.keys());
    context
        .env()
        .heavy()
        .execute(() ->
            context.send(
                from,
                new FetchedChunks(
                    fetch.call(),
                    reader.get().entrySet().stream()
                        .map(found -> new StoreChunk(found.getKey(), found.getValue()))
                        .toList())));
  }

  /** Whether a chunk is in the buffer, or may yet be. */
  private boolean isNeeded(ChunkKey key) {
    StreamInfo stream = context.map().stream(key.stream());
    if (stream == null) {
      return key.stream() >= context.map().header().nextIds().stream();
    }
    var progress = context.cuts().progress(key.stream());
    return key.index() >= progress.trimmed()
        ? stream.open() || key.index() < progress.length()
        : context.cuts().kept(key.stream()).contains(key.index());
  }

  private void check() {
    if (seenDamage != log.damageCount()) {
      seenDamage = log.damageCount();
      checks.values().forEach(check -> check.heldBelow = 0);
    }
    checks.keySet().removeIf(stream -> context.map().stream(stream) == null);
    whole = true;
    for (StreamInfo stream : context.map().streams()) {
      if (stream.replicas().contains(context.self())) {
        context.feed().rouse();
        long length = context.cuts().progress(stream.id()).length();
        Check check =
            checks.computeIfAbsent(
                stream.id(),
                _ -> {
                  var fresh = new Check();
                  fresh.dueBelow = length;
                  return fresh;
                });
        whole &= repair(stream, check);
        check.dueBelow = length;
      }
    }
  }

  /** Fetches what is lacking, and says whether nothing is. */
  private boolean repair(StreamInfo stream, Check check) {
    check.heldBelow = Math.max(check.heldBelow, context.cuts().progress(stream.id()).trimmed());
    while (check.heldBelow < check.dueBelow
        && log.isDurable(new ChunkKey(stream.id(), check.heldBelow))) {
      check.heldBelow++;
    }
    List<ChunkRun> missing = context.map().gaps().missing();
    List<ChunkKey> unsaved =
        LongStream.concat(
                context.cuts().kept(stream.id()).stream().mapToLong(Long::longValue),
                LongStream.range(check.heldBelow, check.dueBelow))
            .mapToObj(index -> new ChunkKey(stream.id(), index))
            .filter(key -> !log.isDurable(key))
            .toList();
    check.lacked =
        ChunkRun.of(
            stream.id(), unsaved.stream().filter(key -> !log.has(key)).mapToLong(ChunkKey::index));
    var lacking =
        unsaved.stream()
            .filter(key -> !log.has(key) && !ChunkRun.anyHas(missing, key))
            .limit(FETCH_CHUNKS)
            .toList();
    var others = stream.replicas().stream().filter(node -> !node.equals(context.self())).toList();
    if (!lacking.isEmpty() && !check.fetching && !others.isEmpty() && reserve.allowsMore()) {
      check.fetching = true;
      NodeId source = context.bestFirst(others, check.attempts).getFirst();
      long askedAtNanos = context.nowNanos();
      fetches.call(
          source,
          call -> new FetchChunks(call, lacking),
          FetchedChunks.class,
          reply -> {
            check.fetching = false;
            if (reply == null || reply.chunks().isEmpty()) {
              check.attempts++;
              return;
            }
            // The next source may be quicker.
            check.attempts += context.nowNanos() - askedAtNanos > BulkCalls.LEAST_NANOS ? 1 : 0;
            ChunkKey last = reply.chunks().getLast().key();
            reply
                .chunks()
                .forEach(found ->
                    log.append(
                        found.key(),
                        found.chunk(),
                        () -> {
                          if (found.key().equals(last)
                              && context.map().stream(stream.id()) != null) {
                            repair(stream, check);
                          }
                        }));
          });
    }
    return unsaved.stream().allMatch(key -> ChunkRun.anyHas(missing, key));
  }
}
