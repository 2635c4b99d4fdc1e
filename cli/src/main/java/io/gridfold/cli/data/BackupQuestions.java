package io.gridfold.cli.data;

import io.gridfold.cli.repository.BackupRun;
import io.gridfold.cli.repository.Manifest;
import io.gridfold.cli.repository.Series;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Puts a backup's questions into words.
 *
 * @param confirmation fails unless the user agrees
 * @param keepMillis this backup's, or 0
 */
record BackupQuestions(Consumer<String> confirmation, long keepMillis)
    implements BackupRun.Operator {
  @Override
  public void confirmShorterKeep(Manifest last, List<Series> losses) {
    String names =
        last.series().stream().map(Series::name).distinct().collect(Collectors.joining(", "));
    confirmation.accept(
        "The repository keeps %s for %s. From now on that would be %s, and older readings would be deleted from it.%s"
            .formatted(
                names.isEmpty() ? "readings" : names,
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
