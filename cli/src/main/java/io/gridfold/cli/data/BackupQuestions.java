package io.gridfold.cli.data;

import io.gridfold.cli.repository.BackupRun;
import io.gridfold.cli.repository.Manifest;
import io.gridfold.cli.repository.NamesakeLoss;
import io.gridfold.cli.repository.Series;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Puts a backup's questions into words.
 *
 * @param confirmation fails unless the user agrees
 * @param saysYes whether the user has agreed to everything in advance
 * @param keepMillis this backup's, or 0
 */
record BackupQuestions(Consumer<String> confirmation, boolean saysYes, long keepMillis)
    implements BackupRun.Operator {
  @Override
  public void confirmShorterKeep(Manifest last, List<Series> losses) {
    // Nothing goes of a living dataset that has no retention.
    String names =
        last.series().stream()
            .filter(one -> one.deleted() || one.retentionMillis() > 0)
            .map(Series::name)
            .distinct()
            .collect(Collectors.joining(", "));
    confirmation.accept(
        "The repository keeps %s for %s. From now on that would be %s, and older readings would be deleted from it.%s"
            .formatted(
                names.isEmpty() ? "any dataset that is later deleted or given a retention" : names,
                last.keepMillis() == Long.MAX_VALUE
                    ? Retention.FOREVER
                    : new Retention(last.keepMillis()),
                keepMillis == 0
                    ? "their retention, since --keep is not given"
                    : new Retention(keepMillis),
                losses.isEmpty() ? "" : " This backup would drop:" + lines(losses)));
  }

  @Override
  public void confirmPurge(List<Series> losses) {
    confirmation.accept("This purges from the repository:" + lines(losses));
  }

  @Override
  public void confirmGivingUp(List<String> losses) {
    confirmation.accept(
        "This gives up the following. Any readings that only they hold are then lost:"
            + losses.stream().map(one -> "\n  " + one).collect(Collectors.joining()));
  }

  @Override
  public void confirmErasing(List<NamesakeLoss> losses) {
    confirmation.accept(
        "Erasures also reach the deleted datasets that had their dataset's name. This takes from the repository:"
            + losses.stream()
                .map(one ->
                    "\n  %s of the deleted %s (series %s), for %s"
                        .formatted(
                            Progress.count(one.rows(), "reading"),
                            one.series().name(),
                            one.series().id(),
                            RestoredErasures.names(one.erasures())))
                .collect(Collectors.joining())
            + "\nTo spare them, lift those erasures first.");
  }

  @Override
  public boolean believesClocks(Instant repositoryTime, List<Series> losses) {
    Progress.say(
        "The clocks have jumped between two backups, or those were unusually far apart. Without that it would be %s. %s:%s"
            .formatted(
                repositoryTime,
                saysYes
                    ? "By the clocks, this backup drops"
                    : "If the clocks are right, give --yes once. Until then the repository keeps",
                lines(losses)));
    return saysYes;
  }

  private static String lines(List<Series> losses) {
    return losses.stream()
        .map(one ->
            "\n  up to %s of %s%s"
                .formatted(
                    Progress.count(one.mostRows(), "reading"),
                    one.deleted() ? "the deleted " : "",
                    one.name()))
        .collect(Collectors.joining());
  }
}
