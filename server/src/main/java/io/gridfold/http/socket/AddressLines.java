package io.gridfold.http.socket;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * New connections that wait for their handshakes, in one line for each address. The lines take
 * turns. The listener's event loop owns it, but any thread may vouch.
 */
public final class AddressLines<T> {
  /** As many as the kernel's backlog usually holds. */
  public static final int MOST = 4096;

  /** A line may be this long until it has had a turn, and the time to show a token. */
  static final int SURE_LINE = 128;

  /** In this time a crowd that has tokens shows one. */
  public static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final class Line {
    final Optional<InetAddress> address;
    final long sinceNanos;
    final ArrayDeque<T> waiting = new ArrayDeque<>(1);
    volatile boolean vouched;
    boolean hadTurn;
    long firstTurnNanos;

    Line(Optional<InetAddress> address, long sinceNanos) {
      this.address = address;
      this.sinceNanos = sinceNanos;
    }
  }

  private final Map<Optional<InetAddress>, Line> lines = new ConcurrentHashMap<>();
  private final ArrayDeque<Line> turns = new ArrayDeque<>();
  private int size;

  /**
   * Takes a connection, unless it is part of a flood: the room is half full, and its address has
   * long had a crowd here of which none has shown a token.
   */
  public boolean offer(@Nullable InetAddress address, T connection, long nowNanos) {
    Line line = lines.computeIfAbsent(Optional.ofNullable(address), key -> new Line(key, nowNanos));
    if (size >= MOST / 2
        && line.waiting.size() >= allowed(line, nowNanos)
        && nowNanos - line.sinceNanos > PATIENCE_NANOS
        && !line.vouched) {
      return false;
    }
    if (line.waiting.isEmpty()) {
      turns.add(line);
    }
    line.waiting.add(connection);
    size++;
    return true;
  }

  /** Many lines share that half, since a full room leaves everybody in the kernel's backlog. */
  private int allowed(Line line, long nowNanos) {
    return line.hadTurn && nowNanos - line.firstTurnNanos > PATIENCE_NANOS
        ? Math.clamp(MOST / 2 / lines.size(), 2, SURE_LINE)
        : SURE_LINE;
  }

  /** A token has come from this address, so those in its present line are never turned away. */
  public void vouchFor(@Nullable InetAddress address) {
    if (lines.get(Optional.ofNullable(address)) instanceof Line line) {
      line.vouched = true;
    }
  }

  /** The next in turn. There must be one. */
  public T take(long nowNanos) {
    Line line = turns.remove();
    if (!line.hadTurn) {
      line.hadTurn = true;
      line.firstTurnNanos = nowNanos;
    }
    T next = line.waiting.remove();
    if (line.waiting.isEmpty()) {
      lines.remove(line.address);
    } else {
      turns.add(line);
    }
    size--;
    return next;
  }

  public int size() {
    return size;
  }
}
