package io.gridfold.sim.world;

import io.gridfold.sim.world.Cost.Code;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/**
 * A process's compiler. Only code that runs gets compiled, by one thread that competes for the
 * cores, and its busiest methods come first, so most of the gain comes early. The world owns it.
 */
final class Compiler {
  private static final long STEP_NANOS = 20_000_000;

  private final class Part {
    final Code code;
    double doneNanos;
    double wantedNanos;
    double slowdown;

    Part(Code code, double doneShare) {
      this.code = code;
      compile(code == Code.KERNEL ? partNanos : doneShare * partNanos);
      wantedNanos = doneNanos;
    }

    void compile(double nanos) {
      doneNanos = Math.min(partNanos, doneNanos + nanos);
      double left = 1 - doneNanos / partNanos;
      double last = code == Code.KERNEL ? 1 : lastFactor;
      slowdown = last * StrictMath.pow(code.coldFactor / last, left * left);
    }

    double queuedNanos() {
      return doneNanos < partNanos ? wantedNanos - doneNanos : 0;
    }
  }

  private final NodeThreads threads;
  private final Map<Code, Part> parts = new EnumMap<>(Code.class);
  private final double partNanos;
  private final double lastFactor;
  private boolean busy;
  private Runnable onIdle = () -> {};

  Compiler(NodeThreads threads, Cost.Launch launch) {
    this.threads = threads;
    lastFactor = launch.lastFactor();
    double allNanos = (double) launch.allCompilingNanos();
    partNanos = allNanos / (Code.values().length - 1);
    for (Code code : Code.values()) {
      parts.put(
          code,
          new Part(
              code, threads.hardware.startsCold ? (double) launch.compilingNanos() / allNanos : 1));
    }
  }

  /** Runs code, and says how long that takes as it is compiled now. */
  long run(Code code, double warmNanos) {
    Part part = Objects.requireNonNull(parts.get(code));
    double nanos = warmNanos * part.slowdown;
    part.wantedNanos += nanos * Cost.COMPILING_FOR_RUNNING;
    if (threads.hardware.compilesInstantly && part.queuedNanos() >= STEP_NANOS) {
      part.compile(partNanos);
    } else if (!busy && part.queuedNanos() >= STEP_NANOS) {
      compileNext();
    }
    return (long) nanos;
  }

  /** The task may run more than once. */
  void compileAll(Runnable then) {
    onIdle = then;
    parts.values().forEach(part -> part.wantedNanos = partNanos);
    if (!busy) {
      compileNext();
    }
  }

  private void compileNext() {
    Part part = Collections.max(parts.values(), Comparator.comparingDouble(Part::queuedNanos));
    busy = part.queuedNanos() >= STEP_NANOS;
    if (busy) {
      threads.compute(
          0,
          STEP_NANOS,
          () -> {
            part.compile(STEP_NANOS);
            compileNext();
          });
    } else {
      onIdle.run();
    }
  }
}
