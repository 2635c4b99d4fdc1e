package io.gridfold.ledger;

import io.gridfold.env.CheckedFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.Env;
import java.nio.ByteBuffer;

/**
 * The file that says what had to be added to this node's clock to give the cluster's time. Two
 * voters that both restart with clocks that differ have nothing else to choose by. There is none
 * until the clock has been wrong. Owned by the main loop.
 */
final class ClockCorrection {
  private static final String PATH = "clock";
  private static final long STEP_MILLIS = 500;

  private final Env env;
  private long millis;
  private boolean writing;

  ClockCorrection(Env env) {
    this.env = env;
  }

  void load(Runnable then) {
    env.loop()
        .offload(
            env.io(),
            () -> read(env.disk()),
            found -> {
              millis = found;
              then.run();
            });
  }

  long millis() {
    return millis;
  }

  /** Call it again and again, since it skips a write while one is under way or has no room. */
  void save(long newMillis) {
    if (writing || Math.abs(newMillis - millis) < STEP_MILLIS) {
      return;
    }
    writing = true;
    byte[] body = ByteBuffer.allocate(Long.BYTES).putLong(newMillis).array();
    env.loop()
        .offload(
            env.io(),
            () -> CheckedFile.write(env.disk(), PATH, body),
            hadRoom -> {
              writing = false;
              millis = hadRoom ? newMillis : millis;
            });
  }

  /** A damaged file is written again if the clock is still wrong. */
  private static long read(Disk disk) {
    try {
      return CheckedFile.read(disk, PATH) instanceof byte[] body
          ? ByteBuffer.wrap(body).getLong()
          : 0;
    } catch (DamagedFileException _) {
      return 0;
    }
  }
}
