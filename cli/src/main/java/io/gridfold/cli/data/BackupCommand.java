package io.gridfold.cli.data;

import io.gridfold.client.Download;
import io.gridfold.client.Gridfold;
import io.gridfold.input.BackupReader;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Saves the cluster's backup stream, and checks it on the way. */
@Command(name = "backup", description = "Save every dataset at one cut, while the cluster runs.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields
public final class BackupCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      description = "Appears only when whole; .gz compresses; - is standard output.")
  private Path file;

  @Mixin private ClusterOptions cluster;

  private String summary = "";

  @Override
  public Integer call() throws IOException {
    Gridfold client = cluster.connect();
    Saver.save(() -> client.download("/v1/backup"), file, this::copy);
    Progress.say("Backed up " + summary + ".");
    return 0;
  }

  private void copy(Download in, OutputStream out) throws IOException {
    var rows = new AtomicLong();
    try (var progress = new Progress(rows::get, () -> Double.NaN)) {
      var reader = new BackupReader(new BufferedInputStream(new Tee(in, out)));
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
