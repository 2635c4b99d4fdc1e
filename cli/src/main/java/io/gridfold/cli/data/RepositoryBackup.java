package io.gridfold.cli.data;

import io.gridfold.cli.repository.BackupRun;
import io.gridfold.cli.repository.Manifest;
import io.gridfold.cli.repository.Repository;
import io.gridfold.cli.repository.StoreOptions;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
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
      names = "--full",
      description = "Fetch all that the cluster holds, as after damage to the repository.")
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
      askBeforeShortening(run.base(), keepMillis);
      BackupRun.Outcome outcome;
      try (var progress = new Progress(run::fetchedRows, () -> Double.NaN)) {
        outcome = run.run(parts, keepMillis, full);
        Progress.say(
            "Backed up cut %d to %s: added %s for %s."
                .formatted(
                    outcome.manifest().cut(),
                    repository,
                    Progress.count(outcome.addedBytes(), "byte"),
                    progress.summary()));
      } catch (IOException | GridfoldException e) {
        throw new IOException(
            e.getMessage() + "\nThis backup was not finished. The earlier ones are unharmed.", e);
      }
      try {
        run.cleanUp();
      } catch (IOException e) {
        Progress.say("Nothing more was deleted from the repository: " + e.getMessage());
      }
      outcome.missing().forEach(object -> Progress.say(object + ", is missing or cut short"));
      if (!outcome.missing().isEmpty()) {
        throw new IOException(
            "the repository has lost older readings. Back up with --full to replace those that the cluster still holds");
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

  private void askBeforeShortening(Manifest last, long keepMillis) {
    List<String> shortened = last.shortenedBy(keepMillis);
    if (!shortened.isEmpty()) {
      confirmation.require(
          "The repository keeps %s for %s. From now on that would be %s, and older readings would be deleted from it."
              .formatted(
                  String.join(", ", shortened),
                  last.keepMillis() == Long.MAX_VALUE
                      ? Retention.FOREVER
                      : new Retention(last.keepMillis()),
                  keep == null
                      ? "their retention, since --keep is not given"
                      : new Retention(keepMillis)));
    }
  }
}
