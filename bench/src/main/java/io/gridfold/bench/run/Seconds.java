package io.gridfold.bench.run;

import io.gridfold.bench.run.Timeline.Moment;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/** What a phase's single seconds show, as this load machine saw them. */
record Seconds(List<Moment> moments, double fromSeconds) {
  private static final double LEAST_GOOD = 0.99;
  private static final double BACKLOG_SECONDS = 1;
  private static final int HELD_SECONDS = 4;

  /**
   * Those of a timeline's seconds whose middle is in a stretch. The sliver at its end is in none.
   */
  static Seconds between(List<Moment> all, Duration from, Duration to) {
    return new Seconds(
        all.stream()
            .filter(moment -> {
              double middleMillis = 1e3 * (moment.atSeconds() - moment.seconds() / 2);
              return moment.seconds() > 0.1
                  && middleMillis >= from.toMillis()
                  && middleMillis < to.toMillis();
            })
            .toList(),
        from.toMillis() / 1e3);
  }

  private static boolean hasBacklog(Moment moment) {
    return moment.oldestWriteSeconds() > BACKLOG_SECONDS;
  }

  private static boolean isLevel(Moment moment) {
    return moment.good() >= LEAST_GOOD * (double) moment.queries().count()
        && moment.refusedWrites() == 0
        && !hasBacklog(moment);
  }

  /** Nothing if every second was level. */
  String note() {
    return Lines.joined(
        List.of(
            until(Seconds::hasBacklog, "backlog gone", "a backlog is left"),
            until(moment -> !isLevel(moment), "level", "NOT level")));
  }

  private String until(Predicate<Moment> trouble, String over, String lasting) {
    List<Moment> troubled = moments.stream().filter(trouble).toList();
    if (troubled.isEmpty()) {
      return "";
    }
    return trouble.test(moments.getLast())
        ? lasting
        : over + " after " + Math.round(troubled.getLast().atSeconds() - fromSeconds) + " s";
  }

  /** The most good answers that a few level seconds in a row had, which is what a ramp finds. */
  String mostHeld(int parts) {
    double most =
        moments.stream()
            .gather(Gatherers.windowSliding(HELD_SECONDS))
            .filter(some -> some.size() == HELD_SECONDS && some.stream().allMatch(Seconds::isLevel))
            .mapToDouble(some ->
                some.stream().mapToDouble(Moment::good).sum()
                    / some.stream().mapToDouble(Moment::seconds).sum())
            .max()
            .orElse(0);
    return "level at %s q/s for %d s".formatted(Lines.number(most * parts), HELD_SECONDS);
  }
}
