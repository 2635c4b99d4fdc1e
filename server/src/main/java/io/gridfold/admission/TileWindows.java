package io.gridfold.admission;

import io.gridfold.env.Tuning;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the small queries that a gateway has open at other nodes. A refusal by a replica costs two
 * main loops nearly as much as an answer, so the gateway must refuse a flood itself. From an
 * asker's first refusal on, each tile has a <em>window</em> of open queries, which grows with each
 * prompt answer and shrinks with any other. So a slow tile costs no other tile a query. Owned by
 * the main loop.
 */
public final class TileWindows {
  private static final double FIRST = 64;
  private static final double LEAST = 2;
  private static final double MOST = 4_096;
  private static final double GROWTH = 0.1;
  private static final double SHRINKING = 0.9;

  /** An asker's windows end once nothing has been refused for so long. */
  private static final long CALM_NANOS = Tuning.SECONDS;

  /** One tile's queries. */
  public static final class Window {
    private double size = FIRST;
    private int open;

    /** Ends a query, whose replicas had a line of so long. */
    public void leave(long waitNanos) {
      open--;
      size =
          waitNanos > QueryGate.TARGET_NANOS
              ? Math.max(LEAST, size * SHRINKING)
              : Math.min(MOST, size + GROWTH);
    }

    /** Begins a query, if there is room. */
    public boolean enter() {
      boolean room = open < size;
      open += room ? 1 : 0;
      return room;
    }
  }

  private static final class Flood {
    final Map<Integer, Window> windows = new HashMap<>();
    long refusedAtNanos;
  }

  private final Map<Asker, Flood> floods = new HashMap<>();

  /** Notes a query that was refused for overload, by anyone. */
  public void onRefused(Asker asker, long nowNanos) {
    floods.computeIfAbsent(asker, _ -> new Flood()).refusedAtNanos = nowNanos;
  }

  /** Null while the asker's queries need no bound. */
  public @Nullable Window of(Asker asker, int tile, long nowNanos) {
    if (floods.isEmpty()) {
      return null;
    }
    floods.values().removeIf(flood -> nowNanos - flood.refusedAtNanos > CALM_NANOS);
    return floods.get(asker) instanceof Flood flood
        ? flood.windows.computeIfAbsent(tile, _ -> new Window())
        : null;
  }
}
