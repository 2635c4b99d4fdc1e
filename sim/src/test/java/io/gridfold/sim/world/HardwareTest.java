package io.gridfold.sim.world;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.CoreLoad.Backlogs;
import io.gridfold.env.Env;
import io.gridfold.env.Work;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HardwareTest {
  private final World world = new World(1);

  @AutoClose
  private final Hardware hardware = new Hardware(world, new Hardware.Spec(1, 2, 2, false, 1));

  private final List<Long> endedMillis = new ArrayList<>();

  @Test
  void nodesShareTheirMachinesCoresAndAThreadGetsOneAtMost() {
    Env a = start("a");
    Env b = start("b");
    work(a, a.foreground(), 100);
    work(a, a.foreground(), 100);
    work(b, b.foreground(), 100);
    work(b, b.foreground(), 300);
    world.runFor(SECONDS);
    assertEquals(List.of(200L, 200L, 200L, 400L), endedMillis);
  }

  @Test
  void theFeedComesBeforeQueriesInTheKernel() {
    Env env = start("a");
    for (int i = 0; i < 2; i++) {
      work(env, env.foreground(), 100);
      work(env, env.heavy(), 100);
    }
    world.runFor(SECONDS);
    assertEquals(List.of(132L, 132L, 200L, 200L), endedMillis);
  }

  @Test
  void aBuildGivesWayToWaitingSearchesUnlessItIsOverdue() {
    Env env = start("a");
    for (int i = 0; i < 20_000; i++) {
      env.queryLoops().queue(() -> spend(1));
    }
    env.queryLoops().load().setBacklogs(new Backlogs(0, 1));
    work(env, env.background(), 100);
    world.runFor(SECONDS);
    env.queryLoops().load().setBacklogs(new Backlogs(0, 0));
    work(env, env.background(), 100);
    world.runFor(5 * SECONDS);
    assertEquals(150.0, (double) endedMillis.getFirst(), 3);
    assertTrue(endedMillis.get(1) > 1_700, endedMillis::toString);
  }

  @Test
  void aPausedProcessFinishesNothingAndACrashedOneNever() {
    Env a = start("a");
    Env b = start("b");
    work(a, a.background(), 100);
    work(b, b.background(), 100);
    world.runFor(50 * MILLIS);
    world.hosts().getFirst().pause();
    world.hosts().getLast().crash();
    world.runFor(SECONDS);
    world.hosts().getFirst().resume();
    world.runFor(SECONDS);
    assertEquals(1, endedMillis.size());
    assertEquals(1_100.0, (double) endedMillis.getFirst(), 3);
  }

  @Test
  void coldCodeIsSlowUntilItHasRunForAWhile() {
    hardware.setColdStarts(true);
    Env env = start("a");
    for (int i = 0; i < 100; i++) {
      work(env, env.consensusLoop(), 100);
    }
    world.runFor(60 * SECONDS);
    assertTrue(endedMillis.getFirst() > Cost.Launch.LARGE.nanos() / 2 / MILLIS);
    assertTrue(endedMillis.get(1) - endedMillis.get(0) > 200);
    assertEquals(100.0, (double) (endedMillis.get(99) - endedMillis.get(98)), 1);
  }

  private Env start(String name) {
    var started = new ArrayList<Env>();
    world.addHost(name).start(started::add);
    return started.getFirst();
  }

  private void work(Env env, Executor executor, long millis) {
    executor.execute(() -> {
      spend(millis);
      env.loop().execute(() -> endedMillis.add(world.nowNanos() / MILLIS));
    });
  }

  private static void spend(long millis) {
    Work.ROW_BUILT.count((long) (millis * MILLIS / Cost.ROW_BUILT.nanos(1)));
  }
}
