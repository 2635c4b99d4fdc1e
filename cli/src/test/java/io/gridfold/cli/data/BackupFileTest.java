package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import io.gridfold.api.Erasure;
import io.gridfold.api.Service;
import io.gridfold.input.export.BackupReader;
import io.gridfold.input.export.BackupWriter;
import io.gridfold.reading.Box;
import io.gridfold.reading.ErasureRule;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Unrestored;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** A single file that a later backup replaces, from a made-up node. */
class BackupFileTest {
  @TempDir Path dir;
  private Path file;
  private volatile byte[] writtenMeanwhile;

  @BeforeEach
  void backUpAtCutTen() throws IOException {
    file = Files.write(dir.resolve("nightly.backup"), stream(10, 0));
  }

  @Test
  void oneFromBeforeAnAcceptedLossStays() throws IOException {
    String said = assertThrows(IOException.class, () -> backUp(stream(20, 11))).getMessage();
    assertTrue(said.contains("whose loss was accepted"), said);
    assertArrayEquals(stream(10, 0), Files.readAllBytes(file));
    Files.write(file, stream(11, 11));
    backUp(stream(20, 11));
    assertArrayEquals(stream(20, 11), Files.readAllBytes(file));
  }

  /** The file's dataset keeps 900 ms, and has the horizon 100. */
  @ParameterizedTest
  @CsvSource({
    "900, 200, 0, '', false",
    "2000, 0, 100, '', false",
    "50, 1000, 0, '', true",
    "900, 200, 1000, '', true",
    "900, 200, 0, 'from,file1.10=0-9', true",
    "900, 200, 0, 'from,file1.9=0-9', false"
  })
  void soDoesOneFromBeforeAChangedRetentionOrThatIsBeingRestored(
      long retention, long horizon, long fallen, String marks, boolean stays) throws IOException {
    byte[] old = stream(10, new Service.DatasetInfo("speed", 900, 100));
    byte[] next =
        stream(
            20,
            new Service.DatasetInfo(
                "speed",
                retention,
                horizon,
                Tags.NONE,
                fallen == 0 ? Map.of() : Map.of(5, fallen),
                Unrestored.parse(marks),
                0,
                ""));
    Files.write(file, old);
    if (stays) {
      String said = assertThrows(IOException.class, () -> backUp(next)).getMessage();
      assertTrue(said.contains("--overwrite"), said);
    } else {
      backUp(next);
    }
    assertArrayEquals(stays ? old : next, Files.readAllBytes(file));
  }

  @Test
  void oneThatAQuickerRunWroteStays() throws IOException {
    writtenMeanwhile = stream(30, 0);
    backUp(stream(20, 0));
    try (var files = Files.list(dir)) {
      List<Path> kept = files.filter(one -> !one.equals(file)).toList();
      assertEquals(1, kept.size());
      assertArrayEquals(stream(30, 0), Files.readAllBytes(kept.getFirst()));
    }
  }

  @Test
  void aRestoreLoadsOnlyTheOneThatItChecked() throws IOException {
    var saved = new FileReadings(file, new RestoreChoice());
    saved.plan(catalog -> new RestorePlan(catalog, Map.of(), false, true, 0));
    backUp(stream(20, 0));
    String said =
        assertThrows(IOException.class, () -> saved.load(null, null, null, null)).getMessage();
    assertTrue(said.contains("was replaced"), said);
  }

  @Test
  void erasuresThatNoClusterCanHoldFailTheCheck() throws IOException {
    var erasures = new ArrayList<Erasure>();
    for (int at = 1; at <= Erasure.MOST_IN_A_CLUSTER + 1; at++) {
      var rule = ErasureRule.of(List.of(Box.ALL.during(0, at)), 0, 0, List.of("car"));
      erasures.add(new Erasure("e" + at, rule, at, 0, 0, 0));
    }
    var catalog = new Service.Catalog(10, List.of(new Service.DatasetInfo("x", 0, 0)));
    Files.write(file, stream(catalog.with(Map.of("x", erasures))));
    var check = CommandLine.populateCommand(new RestoreCommand(), file.toString(), "--dry-run");
    String said = assertThrows(IllegalStateException.class, check::call).getMessage();
    assertTrue(said.contains("10,001 erasures"), said);
  }

  /** As that of 'recover', the catalog has neither ids nor writers. */
  @Test
  void aRecoveredOneKeepsUnfinishedRestoresAndQuantities() throws IOException {
    var marks = Unrestored.parse("a=100-200;b=300-400");
    for (var dataset :
        List.of(
            new Service.DatasetInfo("x", 0, 0, Tags.NONE, Map.of(), marks, 0, ""),
            new Service.DatasetInfo("x", 0, 0, Tags.NONE, Map.of(), Unrestored.NONE, 0, "speed"))) {
      var recovered = new Service.Catalog(10, List.of(dataset));
      Files.write(file, stream(recovered));
      RestorePlan plan =
          new FileReadings(file, new RestoreChoice())
              .plan(catalog -> new RestorePlan(catalog, Map.of(), false, true, 0));
      assertEquals(Map.of("x", dataset.unrestored()), plan.unrestored);
      assertEquals(Map.of("x", dataset.quantity()), plan.quantities);
      try (var in = Files.newInputStream(file)) {
        assertEquals(Map.of(), new BackupReader(in).catalog().ids());
      }
    }
  }

  @Test
  void twoRecoveredOnesOfOneCutAndSizeAreToldApart() throws IOException {
    assertEquals(contentOfRecovered("speed"), contentOfRecovered("speed"));
    long bytes = Files.size(file);
    assertNotEquals(contentOfRecovered("speed"), contentOfRecovered("noise"));
    assertEquals(bytes, Files.size(file));
  }

  private String contentOfRecovered(String quantity) throws IOException {
    var dataset =
        new Service.DatasetInfo("x", 0, 0, Tags.NONE, Map.of(), Unrestored.NONE, 0, quantity);
    Files.write(file, stream(new Service.Catalog(10, List.of(dataset))));
    var saved = new FileReadings(file, new RestoreChoice());
    saved.plan(catalog -> new RestorePlan(catalog, Map.of(), false, true, 0));
    return saved.contentOf("x");
  }

  private static byte[] stream(long cut, long lostAt) {
    var dataset =
        new Service.DatasetInfo(
            "speed", 0, 0, Tags.parse("class:car"), Map.of(), Unrestored.NONE, lostAt, "");
    return stream(cut, dataset);
  }

  private static byte[] stream(long cut, Service.DatasetInfo dataset) {
    return stream(new Service.Catalog(cut, List.of(dataset), Map.of("speed", 1), Map.of(1L, 7L)));
  }

  private static byte[] stream(Service.Catalog catalog) {
    var writer = new BackupWriter(catalog);
    var out = new ByteArrayOutputStream();
    out.writeBytes(writer.start());
    out.writeBytes(writer.end());
    return out.toByteArray();
  }

  private void backUp(byte[] stream) throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          if (writtenMeanwhile != null) {
            Files.write(file, writtenMeanwhile);
            writtenMeanwhile = null;
          }
          exchange.sendResponseHeaders(200, stream.length);
          try (var out = exchange.getResponseBody()) {
            out.write(stream);
          }
        });
    node.start();
    try {
      CommandLine.populateCommand(
              new BackupCommand(),
              file.toString(),
              "--url=http://127.0.0.1:" + node.getAddress().getPort())
          .call();
    } finally {
      node.stop(0);
    }
  }
}
