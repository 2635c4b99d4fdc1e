package io.gridfold.cli.data;

import io.gridfold.api.Service;
import io.gridfold.cli.repository.Awaited;
import io.gridfold.cli.repository.ClusterState;
import io.gridfold.cli.repository.Moment;
import io.gridfold.client.Download;
import io.gridfold.client.Gridfold;
import io.gridfold.input.export.BackupReader;
import io.gridfold.input.text.BadInputException;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * Saves the cluster's backup stream in a file, and checks it on the way; or adds to a repository.
 */
@Command(
    name = "backup",
    sortOptions = false,
    description = "Save every dataset at one cut, while the cluster runs.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields
public final class BackupCommand implements Callable<Integer> {
  private static final Service.Catalog NOTHING = new Service.Catalog(0, List.of());

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "Appears only when whole; .gz compresses; - is standard output.")
  private Path file;

  @Option(
      names = "--overwrite",
      description = "Replace FILE even if it is no backup, or holds what this cluster lacks.")
  private boolean overwrite;

  @Mixin private RepositoryBackup repository;
  @Mixin private ClusterOptions cluster;
  @Spec private CommandSpec spec;

  private String summary = "";

  /** Whether only one of the old file and the new has its datasets' ids, so that the old stays. */
  private boolean isInDoubt;

  @Override
  public Integer call() throws IOException {
    if ((file == null) != repository.isAsked()) {
      throw new ParameterException(spec.commandLine(), "give either FILE or --to");
    }
    if (repository.isAsked()) {
      repository.run(cluster);
      return 0;
    }
    for (OptionSpec option : Objects.requireNonNull(spec.mixins().get("repository")).options()) {
      if (spec.commandLine().getParseResult().hasMatchedOption(option.longestName())) {
        throw new ParameterException(spec.commandLine(), option.longestName() + " needs --to");
      }
    }
    if (file.startsWith("s3:") || Files.isDirectory(file)) {
      throw new ParameterException(spec.commandLine(), "name a repository with --to");
    }
    FileType type = FileType.of(file);
    if (type.isWellKnown()) {
      throw new IOException(
          "a backup is no .%s file. Name it NAME.backup or NAME.backup.gz, or use 'gridfold export'"
              .formatted(type.suffix()));
    }
    Service.Catalog held = !overwrite && Saver.wouldReplace(file) ? catalogInFile() : NOTHING;
    Gridfold client = cluster.connect();
    // If another run has written the file meanwhile, that may be the newer backup.
    Saver.save(
        () -> client.download("/v1/backup"),
        file,
        (in, out) -> copy(in, out, held),
        () -> isInDoubt || (!overwrite && !catalogInFile().equals(held)));
    Progress.say("Backed up " + summary + ".");
    return 0;
  }

  private Service.Catalog catalogInFile() throws IOException {
    try (var old = new Sources(List.of(file)).open(file)) {
      return new BackupReader(old).catalog();
    } catch (BadInputException e) {
      throw new IOException(
          "%s exists, and %s. Give another name, or --overwrite".formatted(file, e.getMessage()),
          e);
    }
  }

  /** After a loss, a nightly job would otherwise write an empty cluster over the only copy. */
  private void requireSuccessor(Service.Catalog held, Service.Catalog catalog) throws IOException {
    var lost = new TreeSet<>(names(held));
    lost.removeAll(names(catalog));
    if (!lost.isEmpty()) {
      throw new IOException(
          "%s holds %s, which the cluster does not have. Give another name, or --overwrite"
              .formatted(file, String.join(", ", lost)));
    }
    if (held.cut() > catalog.cut()) {
      throw new IOException(
          "%s is another cluster's: it holds cut %d, and this one is at %d. Give another name, or --overwrite"
              .formatted(file, held.cut(), catalog.cut()));
    }
    if (held.ids().isEmpty() || catalog.ids().isEmpty()) {
      isInDoubt = !held.datasets().isEmpty() && held.ids().isEmpty() != catalog.ids().isEmpty();
      return;
    }
    if (!Moment.of(held).leadsTo(catalog)) {
      throw new IOException(
          "%s is another cluster's, or holds writes that this one has lost. Give another name, or --overwrite"
              .formatted(file));
    }
    var remade = new TreeSet<>(names(held));
    remade.removeIf(name -> Objects.equals(held.ids().get(name), catalog.ids().get(name)));
    if (!remade.isEmpty()) {
      throw new IOException(
          "%s holds %s, which has since been deleted and made again. Give another name, or --overwrite"
              .formatted(file, String.join(", ", remade)));
    }
    for (Service.DatasetInfo dataset : catalog.datasets()) {
      if (onlyCopyOf(dataset, held) instanceof String what) {
        throw new IOException(
            "%s may hold the readings of %s %s. If you want them, restore it with --merge first. Then give another name, or --overwrite"
                .formatted(file, dataset.name(), what));
      }
    }
  }

  /** Which of a dataset's readings only an earlier file of its history may have, or null. */
  private static @Nullable String onlyCopyOf(Service.DatasetInfo dataset, Service.Catalog held) {
    if (Awaited.by(dataset.unrestored()).stream().anyMatch(one -> FileReadings.mayBe(one, held))) {
      return "that a restore has yet to load";
    }
    if (!(ClusterState.named(held, dataset.name()) instanceof Service.DatasetInfo saved)) {
      return null;
    }
    if (dataset.lostAt() > held.cut()) {
      return "whose loss was accepted";
    }
    long droppedMillis = ClusterState.droppedBefore(dataset, ClusterState.lastFall(saved));
    boolean isShorter =
        dataset.retentionMillis() > 0
            && (saved.retentionMillis() == 0
                || dataset.retentionMillis() < saved.retentionMillis());
    return droppedMillis > saved.horizonMillis()
            && (isShorter || droppedMillis > dataset.horizonMillis())
        ? "before %s, since its retention has changed"
            .formatted(Instant.ofEpochMilli(droppedMillis))
        : null;
  }

  private static Set<String> names(Service.Catalog catalog) {
    return Set.copyOf(catalog.datasets().stream().map(Service.DatasetInfo::name).toList());
  }

  private void copy(Download in, OutputStream out, Service.Catalog held) throws IOException {
    var rows = new AtomicLong();
    try (var progress = new Progress(rows::get, () -> Double.NaN)) {
      var reader = new BackupReader(new BufferedInputStream(new Tee(in, out)));
      requireSuccessor(held, reader.catalog());
      reader.forEachPage(page -> rows.addAndGet(page.rows().size()));
      summary =
          Progress.count(reader.catalog().datasets().size(), "dataset")
              + " at cut "
              + reader.catalog().cut()
              + ": "
              + progress.summary();
    }
  }

  /** Only a buffered stream reads it, and that reads arrays alone. */
  private static final class Tee extends FilterInputStream {
    private final OutputStream copy;

    Tee(InputStream in, OutputStream copy) {
      super(in);
      this.copy = copy;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int read = in.read(into, offset, length);
      copy.write(into, offset, Math.max(read, 0));
      return read;
    }
  }
}
