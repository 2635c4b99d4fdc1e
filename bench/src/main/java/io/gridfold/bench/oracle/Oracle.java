package io.gridfold.bench.oracle;

import io.gridfold.bench.workload.Box;
import io.gridfold.bench.workload.Car;
import io.gridfold.bench.workload.Fleet;
import io.gridfold.bench.workload.Reading;
import io.gridfold.bench.workload.World;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Recomputes answers from the generator. It goes through the cars once, on all cores, and makes a
 * car's readings only if it can reach a box and only once for all the boxes that it reaches.
 */
public final class Oracle {
  private static final int SHARES = 64;

  private final World world;
  private final List<Receipts> fleets;
  private final List<Erased> erasures;

  public Oracle(World world, List<Receipts> fleets) {
    this(world, fleets, List.of());
  }

  public Oracle(World world, List<Receipts> fleets, List<Erased> erasures) {
    this.erasures = erasures;
    this.world = world;
    this.fleets = fleets;
  }

  public Verdict check(List<Answer> answers) {
    List<Answer> fitting = answers.stream().filter(Answer::fitsQuery).toList();
    Verdict misfits =
        answers.stream()
            .filter(answer -> !answer.fitsQuery())
            .map(answer -> Verdict.wrong("not the windows that were asked for: " + answer))
            .reduce(Verdict.NONE, Verdict::plus);
    Expectation[] expected =
        IntStream.range(0, SHARES)
            .parallel()
            .mapToObj(share -> scanShare(share, fitting))
            .reduce(Oracle::merge)
            .orElseThrow();
    return misfits.plus(
        Arrays.stream(expected).parallel().map(Oracle::judge).reduce(Verdict.NONE, Verdict::plus));
  }

  private Expectation[] scanShare(int share, List<Answer> answers) {
    Expectation[] expected = answers.stream().map(Expectation::new).toArray(Expectation[]::new);
    for (Receipts receipts : fleets) {
      Fleet fleet = receipts.fleet();
      Expectation[] asked =
          Arrays.stream(expected)
              .filter(each -> each.answer().query().dataset() == fleet.dataset())
              .toArray(Expectation[]::new);
      Box[] boxes =
          Arrays.stream(asked).map(each -> each.answer().query().box()).toArray(Box[]::new);
      var byTick = new Reading[Math.toIntExact(fleet.ticksWithin(receipts.sentSlots(), 0) + 1)];
      for (int index = share; index < fleet.cars(); index += SHARES) {
        Car car = fleet.car(world, index);
        List<Box> reach = car.reach();
        Box usual = reach.getFirst();
        Box other = reach.getLast();
        Arrays.fill(byTick, null);
        for (int i = 0; i < boxes.length; i++) {
          if (boxes[i].overlaps(usual) || boxes[i].overlaps(other)) {
            scanCar(receipts, car, index, byTick, asked[i]);
          }
        }
      }
    }
    return expected;
  }

  private void scanCar(
      Receipts receipts, Car car, int index, Reading[] byTick, Expectation expected) {
    Fleet fleet = receipts.fleet();
    Answer answer = expected.answer();
    Box box = answer.query().box();
    long sentTicks = fleet.ticksWithin(receipts.sentSlots(), index);
    int first = Math.clamp(fleet.tickAt(answer.fromMillis()), 0, byTick.length);
    long end =
        Math.min(fleet.tickAt(answer.toMillis()) + fleet.mostTicksLate(world) + 1, sentTicks);
    for (int tick = first; tick < end; tick++) {
      Reading reading = byTick[tick];
      if (reading == null) {
        reading = fleet.reading(car, tick, index);
        byTick[tick] = reading;
      }
      if (box.contains(reading.latE7(), reading.lonE7()) && !isErased(reading, answer.cut())) {
        expected.add(reading, receipts, fleet.slot(tick, index));
      }
    }
  }

  private boolean isErased(Reading reading, long cut) {
    return !erasures.isEmpty() && erasures.stream().anyMatch(one -> one.takes(reading, cut));
  }

  private static Expectation[] merge(Expectation[] into, Expectation[] other) {
    for (int i = 0; i < into.length; i++) {
      into[i].absorb(other[i]);
    }
    return into;
  }

  private static Verdict judge(Expectation expected) {
    Answer answer = expected.answer();
    List<Totals> got = answer.totals();
    List<Totals> certain = expected.certain();
    List<List<Totals>> doubtful = expected.doubtful();
    return switch (Subsets.explain(got, certain, doubtful)) {
      case EXACT -> Verdict.EXACT;
      case WITHIN_BOUNDS -> Verdict.WITHIN_BOUNDS;
      case WRONG -> {
        int k = Arrays.mismatch(got.toArray(), certain.toArray());
        yield Verdict.wrong(
            "%s%s from %d to %d%s at cut %d: got %s, expected %s and any of %d doubtful requests"
                .formatted(
                    answer.query().scope(),
                    answer.query().body(),
                    answer.windows().get(k).fromMillis(),
                    answer.windows().get(k).toMillis(),
                    answer.query().heatMap() ? ", cell " + k : "",
                    answer.cut(),
                    got.get(k),
                    certain.get(k),
                    doubtful.size()));
      }
    };
  }
}
