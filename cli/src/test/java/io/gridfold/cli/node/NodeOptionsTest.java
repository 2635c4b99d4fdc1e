package io.gridfold.cli.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.client.Gridfold;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.node.Assurances;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class NodeOptionsTest {
  @TempDir Path folder;

  private static void assertRefused(String reason, Executable attempt) {
    String message = assertThrows(IllegalArgumentException.class, attempt).getMessage();
    assertTrue(message.contains(reason), message);
  }

  private static NodeOptions options(String line) {
    return CommandLine.populateCommand(new NodeOptions(), line.split(" "));
  }

  private NodeOptions withFile(String text, String... commandLine) throws IOException {
    Path file = Files.writeString(folder.resolve("node.conf"), text);
    return ConfigFile.merge(file, new CommandLine(new NodeOptions()).parseArgs(commandLine));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--name a --dir d | give --founders",
        "--dir d --seed h:1 | needs --name",
        "--name a:1 --dir d --seed h:1 | but got 'a:1'",
        "--name a --dir d --founders a=h:1,b=h:2 | but got 2",
        "--name a --dir d --seed h:1 --bind 0.0.0.0 --advertise h | needs TLS and tokens",
        "--name a --dir d --seed h:1 --bind :: --advertise h | needs TLS and tokens",
        "--name a --dir d --seed h:1 --bind 0.0.0.0 --insecure | needs --advertise",
        "--name a --dir d --seed h:1 --insecure --security s | not both",
        "--name a --dir d --seed h:1 --absent a | not this one",
        "--name a --dir d --founders a=h:1 --seed h:2 --stay-alone | its only founder",
        "--name a --dir d --founders a=h:1,b=h:2,c=h:3 --stay-alone | its only founder",
        "--name a --dir d --seed h:1 --warm-up 5m | up to 40s",
        "--name a --dir d --seed h:1 --warm-up 5 | but got '5'"
      })
  void aWrongOrUnsafeLineIsRefused(String line, String reason) {
    assertRefused(reason, () -> options(line).check());
  }

  @ParameterizedTest
  @CsvSource({"--seed h:1, 40", "--seed h:1 --warm-up 9s, 9", "--seed h:1 --warm-up off, 0"})
  void aWarmUpLastsAsLongAsItIsTold(String line, long seconds) {
    assertEquals(seconds, options(line).warmUpTime().toSeconds());
  }

  @Test
  void aFileMayGiveTheAssurances() throws IOException {
    var options = withFile("name=a\ndir=d\nfounders=a=h:1\nstay-alone = true\ntrust-disks = false");
    options.check();
    assertEquals(new Assurances(List.of(), false, true), options.toNodeConfig(1, 512).assurances());
  }

  @Test
  void aNodeCountsAllTheCoresThatItSharesThoughItUsesOne() throws IOException {
    var share = options("--name a --dir d --seed h:1").toNodeConfig(1, 512).share();
    assertTrue(share.cores() >= Runtime.getRuntime().availableProcessors(), share::toString);
    assertTrue(share.coreList().matches("[-,0-9]+"), share::toString);
  }

  @Test
  void anIpv6AddressMayHaveItsBrackets() throws IOException {
    var options = options("--name a --dir d --seed h:1 --bind [::1]");
    options.check();
    assertEquals("http://[::1]:8400", options.toNodeConfig(4, 512).url());
    assertEquals("[::1]:7400", options.toNodeConfig(4, 512).address());
  }

  @Test
  void aNodeWithoutAMachineNameGivesItsKernel() throws IOException {
    String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    assertEquals(
        bootId, options("--name a --dir d --seed h:1").toNodeConfig(1, 512).kernel().bootId());
    assertNull(options("--name a --dir d --seed h:1 --machine m").toNodeConfig(1, 512).kernel());
  }

  @Test
  void anUnderscoreInAUrlIsNamed() {
    assertRefused("underscore", () -> Gridfold.at(List.of("http://depot_db_1:8400")));
    assertRefused("brackets", () -> Gridfold.at(List.of("http://::1:8400")));
  }

  @Test
  void foundersAgreeInAnyOrder() throws IOException {
    var config =
        options("--name b --dir d --founders c=h:3,a=[::1]:1,b=h:2 --advertise ::1")
            .toNodeConfig(4, 512);
    assertEquals(
        List.of(new NodeId("a"), new NodeId("b"), new NodeId("c")),
        config.contacts().founderNames());
    assertEquals("http://[::1]:8400", config.url());
  }

  @Test
  void theCommandLineWinsOverAFileAsPeopleSaveIt() throws IOException {
    var options =
        withFile(
            """
            \uFEFFname = a\s

            # ports
            port: 1
            insecure=true
            seed = h:1, g:2
            give-up = 5m
            fan-out = 7
            """
                .replace("\n", "\r\n"),
            "--port=2",
            "--set=fan-out=9");
    assertEquals("a", options.name);
    assertEquals(2, options.port);
    assertTrue(options.insecure);
    assertEquals(
        List.of(new NodeId("h:1"), new NodeId("g:2")),
        options.toNodeConfig(1, 512).contacts().all());
    assertEquals(Map.of("give-up", "5m", "fan-out", "9"), options.thresholds);
  }

  @Test
  void theExampleFileIsValid() throws IOException {
    var options = withFile(Files.readString(Path.of("../deploy/node.conf")));
    options.check();
    assertEquals(3, options.toNodeConfig(1, 512).contacts().founders().size());
  }

  @Test
  void aFilesMistakesAreNamed() {
    assertRefused("unknown key 'prot'", () -> withFile("prot = 1"));
    assertRefused("'--port'", () -> withFile("port = eighty"));
    assertRefused("no quotes", () -> withFile("dir = \"/data\""));
    assertRefused("no comment", () -> withFile("dir = /data # the big disk"));
  }

  @Test
  void thresholdsTakeUnits() {
    var changes = Map.of("give-up", "10s", "buffer-bytes", "2GiB", "leaf-rows", "1_024");
    var thresholds = Thresholds.of(1 << 30, 1 << 27, changes);
    assertEquals(10 * Tuning.SECONDS, thresholds.tuning().giveUpNanos());
    assertEquals(2L << 30, thresholds.tuning().bufferBytes());
    assertEquals(1024, thresholds.store().leafRows());
    assertEquals(Tuning.standard(1 << 30).downNanos(), thresholds.tuning().downNanos());
  }

  @ParameterizedTest
  @CsvSource({
    "give-up, 10, takes a duration",
    "leaf-rows, 0, takes a number",
    "page-bytes, 4g, too large",
    "giveup, 10s, no threshold 'giveup'"
  })
  void aWrongThresholdIsNamed(String key, String value, String reason) {
    assertRefused(reason, () -> Thresholds.of(1 << 30, 1 << 27, Map.of(key, value)));
  }
}
