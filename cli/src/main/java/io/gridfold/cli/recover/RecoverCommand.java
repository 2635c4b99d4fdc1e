package io.gridfold.cli.recover;

import io.gridfold.api.Service;
import io.gridfold.cli.data.Confirmation;
import io.gridfold.env.AtomicFile;
import io.gridfold.env.Disk;
import io.gridfold.env.Loss;
import io.gridfold.env.NodeId;
import io.gridfold.input.export.BackupWriter;
import io.gridfold.node.salvage.Salvage;
import io.gridfold.runtime.FileDisk;
import io.gridfold.runtime.FolderLock;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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
      "Save what is left of a cluster that has lost its ledger or its only copy of a file.",
      "It reads stopped nodes' folders, and writes a file for 'gridfold restore'.",
      "If anything is damaged or may be missing, it still writes the file, and exits with 1."
    })
public final class RecoverCommand implements Callable<Integer> {
  private static final String WARNING =
      """
      The result may differ from what the cluster held:
        - Readings that only the missing disks held are lost. With three nodes and one folder,
          those are the writes since shortly before its node stopped. With more nodes, whole
          tiles may be missing. All that is missing is named below, as far as the ledger in
          these folders can tell. Give every folder that is left.
        - Writes that were never acknowledged may be included, some of them in part.
        - Datasets that were made or deleted, and retention that was set, in the last moments
          may be as they were before. Without a current ledger, dropped readings may be back.
        - If a reading's tile or the current ledger is missing, nothing may show which of its
          writes came first. It then has the tags of any one of them.
      After the restore, send your feed again from some minutes before these folders' nodes
      stopped. Repeats count once.\
      """;

  @Parameters(arity = "1..*", paramLabel = "FOLDER", description = "A surviving node's --dir.")
  private List<Path> folders = new ArrayList<>();

  @Option(names = "--output", required = true, paramLabel = "FILE", description = "The backup.")
  private Path output = Path.of("");

  @Mixin private Confirmation confirmation = new Confirmation();

  private final List<Closeable> locks = new ArrayList<>();
  private final Map<String, Long> rowsByDataset = new TreeMap<>();
  private final Map<String, NodeId> owners = new HashMap<>();
  private final List<Loss> losses = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    if (Files.exists(output)) {
      throw new IOException(output + " exists already. Give another --output");
    }
    var salvage = new Salvage(open(), owners);
    Service.Catalog catalog = salvage.catalog();
    System.out.printf(
        "These folders know of the datasets %s.%n",
        catalog.datasets().stream().map(Service.DatasetInfo::name).toList());
    confirmation.require(WARNING);
    write(salvage);
    salvage.unseen().ifPresent(losses::add);
    rowsByDataset.forEach(
        (dataset, rows) -> System.out.printf("%s: %d readings, repeats included%n", dataset, rows));
    for (Loss loss : losses) {
      String rows = loss.rows() > 0 ? loss.rows() + " readings" : "an unknown number of readings";
      System.out.printf("Left out: %s, since %s%n", rows, loss.what());
    }
    System.out.printf(
        "Start a new cluster on empty folders, bootstrap it, and run: gridfold restore %s%n",
        output);
    for (Closeable lock : locks) {
      lock.close();
    }
    if (!losses.isEmpty()) {
      throw new IOException(shortfall());
    }
    return 0;
  }

  private String shortfall() {
    return ("%s holds all that is sound, but damage or lost disks left out %d counted readings, and %d parts whose"
            + " readings cannot be counted. Other nodes' folders may hold copies of them")
        .formatted(
            output,
            losses.stream().mapToLong(Loss::rows).sum(),
            losses.stream().filter(loss -> loss.rows() == 0).count());
  }

  private Map<String, Disk> open() throws IOException {
    var real = new LinkedHashSet<Path>();
    for (Path folder : folders) {
      if (!Files.isDirectory(folder)) {
        throw new IOException(folder + " is not a folder");
      }
      real.add(folder.toRealPath());
    }
    var disks = new LinkedHashMap<String, Disk>();
    for (Path folder : real) {
      FolderLock.nodeOf(folder).ifPresent(node -> owners.put(folder.toString(), node));
      locks.add(FolderLock.toRead(folder));
      disks.put(folder.toString(), new FailingDisk(new FileDisk(folder)));
    }
    return disks;
  }

  private void write(Salvage salvage) {
    var writer = new BackupWriter(salvage.catalog());
    var target = new FileDisk(output.toAbsolutePath().resolveSibling(""));
    String name = String.valueOf(output.getFileName());
    try (var out = new AtomicFile(target, name, name + ".part")) {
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
      out.commit();
    }
  }
}
