package io.gridfold.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class PoolTest {
  private static int niceOn(Executor executor) throws Exception {
    var stat = new FutureTask<>(() -> Files.readString(Path.of("/proc/thread-self/stat")));
    executor.execute(stat);
    return Integer.parseInt(stat.get().replaceFirst(".*\\) ", "").split(" ", -1)[16]);
  }

  @Test
  void aThreadNeverGetsLessNice() throws Exception {
    var pool = new Pool("patient", 1, () -> Nice.set(19), new PrometheusMeters());
    pool.execute(() -> Nice.set(5));
    assertEquals(19, niceOn(pool));
  }

  @Test
  void onlyThePoolsOwnThreadsAreNicer() throws Exception {
    int before = niceOn(Runnable::run);
    var meters = new PrometheusMeters();
    var urgent = new Pool("urgent", 1, () -> {}, meters);
    var patient = new Pool("patient", 1, () -> Nice.set(19), meters);
    assertEquals(19, niceOn(patient));
    assertEquals(before, niceOn(task -> patient.execute(() -> urgent.execute(task))));
    assertEquals(before, niceOn(Runnable::run));
  }
}
