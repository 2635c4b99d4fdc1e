package io.gridfold.env;

import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and counts damage to the files that are no tile's. Any thread may call it. */
public final class DamageReports {
  private static final Logger LOG = LoggerFactory.getLogger(DamageReports.class);

  private final LongConsumer counter;

  public DamageReports(Meters meters) {
    counter =
        meters.counter(
            "gridfold_damaged_files_total",
            "Times that the ledger's log, the buffer or the identity was found damaged.");
  }

  public void report(DamagedFileException damage, String remedy) {
    LOG.warn("{}; {}", damage.getMessage(), remedy);
    counter.accept(1);
  }
}
