package io.gridfold.cli.data;

import io.gridfold.cli.repository.BackupRun;
import io.gridfold.cli.repository.Repository;
import io.gridfold.cli.repository.StoreOptions;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code backup --to}, as a picocli mixin. */
final class RepositoryBackup {
  private static final int MOST_PARTS = 64;

  @Option(
      names = "--to",
      paramLabel = "REPOSITORY",
      description = "In place of FILE: add what is new to s3://BUCKET/PREFIX, or to a folder.")
  private @Nullable String target;

  @Option(
      names = "--keep",
      paramLabel = "AGE",
      description =
          "Keep readings there for longer than their retention: such as 400d, or forever.")
  private @Nullable String keep;

  @Option(
      names = "--purge",
      paramLabel = "DATASET",
      description = "Drop what --keep holds of a deleted dataset.")
  private Set<String> purged = new TreeSet<>();

  @Option(
      names = "--full",
      description =
          "Check every object, give up the damaged ones, and fetch all that the cluster holds.")
  private boolean full;

  @Option(
      names = "--parallel",
      paramLabel = "N",
      description = "Parts that are fetched at once, up to 64. Default: 6.")
  private int parts = 6;

  @Mixin private Confirmation confirmation = new Confirmation();
  @Mixin private StoreOptions store = new StoreOptions();

  boolean isAsked() {
    return target != null;
  }

  void run(ClusterOptions cluster) throws IOException {
    if (parts < 1 || parts > MOST_PARTS) {
      throw new IllegalArgumentException(
          "--parallel must be 1 to " + MOST_PARTS + ", not " + parts);
    }
    long keepMillis = keepMillis();
    try (Repository repository = store.open(Objects.requireNonNull(target))) {
      Gridfold client = cluster.connect();
      // A wrong URL should not be retried for minutes.
      client.download("/healthz").close();
      var run =
          new BackupRun(
              repository,
              query -> client.download("/v1/backup?" + query),
              client.clusterId().orElseThrow(),
              Progress::say);
      BackupRun.Outcome outcome;
      try (var progress = new Progress(run::fetchedRows, () -> Double.NaN)) {
        outcome =
            run.run(
                new BackupRun.Order(parts, keepMillis, full, purged),
                new BackupQuestions(
                    warning -> progress.pausedFor(() -> confirmation.require(warning)),
                    keepMillis));
        Progress.say(
            "Backed up cut %d to %s, as backup %d: added %s for %s."
                .formatted(
                    outcome.manifest().cut(),
                    repository,
                    outcome.manifest().number(),
                    Progress.count(outcome.addedBytes(), "byte"),
                    progress.summary()));
      } catch (IOException | GridfoldException e) {
        throw new IOException(
            e.getMessage() + "\nThis backup was not finished. The earlier ones are unharmed.", e);
      }
      if (!outcome.manifest().damaged().isEmpty()) {
        throw new IOException(
            "this backup is not whole, since the cluster cannot replace the objects named above. No earlier backup was deleted."
                + " Put them back, or back up with --full to give them up");
      }
    }
  }

  private long keepMillis() {
    if (keep == null) {
      return 0;
    }
    Retention age = Retention.parse(keep);
    return age.isForever() ? Long.MAX_VALUE : age.millis();
  }
}
