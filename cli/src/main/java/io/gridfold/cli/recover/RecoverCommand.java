package io.gridfold.cli.recover;

import io.gridfold.api.Service;
import io.gridfold.cli.admin.Confirmation;
import io.gridfold.cli.node.Thresholds;
import io.gridfold.env.Disk;
import io.gridfold.env.Env;
import io.gridfold.input.Backup;
import io.gridfold.input.BackupWriter;
import io.gridfold.node.Salvage;
import io.gridfold.runtime.FileDisk;
import io.gridfold.runtime.FolderLock;
import io.gridfold.runtime.RealEnv;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reads stopped nodes' folders, without changing their data, and writes a backup. */
@Command(
    name = "recover",
    description = {
      "Save what is left of a cluster that has lost its ledger's majority for good.",
      "It reads stopped nodes' folders, and writes a file for 'gridfold restore'."
    })
public final class RecoverCommand implements Callable<Integer> {
  private static final String WARNING =
      """
      The result may differ from what the cluster held:
        - Readings that only the missing disks held are lost. With three nodes and one folder,
          those are the last moments' writes. With more nodes, whole tiles may be missing,
          and nothing here can tell. Give every folder that is left.
        - Writes that were never acknowledged may be included, some of them in part.
        - Datasets that were made or deleted, and retention that was set, in the last moments
          may be as they were before.
      Send the last minutes of your feed again after the restore. Repeats count once.\
      """;

  @Parameters(arity = "1..*", paramLabel = "FOLDER", description = "A surviving node's --dir.")
  private List<Path> folders = new ArrayList<>();

  @Option(names = "--output", required = true, paramLabel = "FILE", description = "The backup.")
  private Path output = Path.of("");

  @Mixin private Confirmation confirmation = new Confirmation();

  private final List<FolderLock> locks = new ArrayList<>();
  private final Map<String, Long> rowsByDataset = new TreeMap<>();
  private final Set<String> losses = new LinkedHashSet<>();

  @Override
  public Integer call() throws IOException {
    if (Files.exists(output)) {
      throw new IOException(output + " exists already. Give another --output");
    }
    var settings = Thresholds.of(Runtime.getRuntime().maxMemory(), Map.of()).store();
    var salvage = new Salvage(open(), settings);
    Service.Catalog catalog = salvage.catalog();
    System.out.printf(
        "These folders know of the datasets %s.%n",
        catalog.datasets().stream().map(Service.DatasetInfo::name).toList());
    confirmation.require(WARNING);
    write(salvage);
    rowsByDataset.forEach(
        (dataset, rows) -> System.out.printf("%s: %d readings, repeats included%n", dataset, rows));
    losses.forEach(loss -> System.out.println("Left out: " + loss));
    System.out.printf(
        "Start a new cluster on empty folders, and run: gridfold restore %s%n", output);
    for (FolderLock lock : locks) {
      lock.close();
    }
    return 0;
  }

  private List<Env> open() throws IOException {
    var real = new LinkedHashSet<Path>();
    for (Path folder : folders) {
      if (!Files.isDirectory(folder)) {
        throw new IOException(folder + " is not a folder");
      }
      real.add(folder.toRealPath());
    }
    var disks = new ArrayList<Disk>();
    for (Path folder : real) {
      locks.add(new FolderLock(folder));
      disks.add(new UntouchedDisk(new FileDisk(folder)));
    }
    return RealEnv.offline(disks);
  }

  private void write(Salvage salvage) {
    Service.Catalog catalog = salvage.catalog();
    var datasets =
        catalog.datasets().stream()
            .map(info ->
                new Backup.Dataset(info.name(), info.retentionMillis(), info.horizonMillis()))
            .toList();
    var writer = new BackupWriter(new Backup.Catalog(catalog.cut(), datasets));
    var target = new FileDisk(output.toAbsolutePath().resolveSibling(""));
    String name = String.valueOf(output.getFileName());
    try (Disk.Output out = target.create(name + ".part")) {
      out.append(ByteBuffer.wrap(writer.start()));
      salvage.read(
          page -> {
            rowsByDataset.merge(page.dataset(), (long) page.rows().size(), Long::sum);
            if (page.rows().size() > 0) {
              out.append(ByteBuffer.wrap(writer.page(page.dataset(), page.rows())));
            }
          },
          losses::add);
      out.append(ByteBuffer.wrap(writer.end()));
      out.sync();
      target.rename(name + ".part", name);
      target.syncFolder("");
    } finally {
      target.delete(name + ".part");
    }
  }
}
