package io.gridfold.cli.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchIT {
  @Test
  void aNodeThatEndsUnaskedFailsTheRun(@TempDir Path dir) throws Exception {
    String line =
        "bench --scale 0.002 --preload 0 --warm-up 0 --duration 10m --nodes 1 --memory 512m --port "
            + Gridfold.freePorts(5);
    ProcessBuilder command = Gridfold.command((Object[]) line.split(" ", -1));
    command.environment().put("GRIDFOLD_JAVA_OPTS", "-Djava.io.tmpdir=" + dir);
    Path log = dir.resolve("bench.out");
    Process bench = Gridfold.start(command, log);
    try {
      Gridfold.await("the load", () -> Files.readString(log).contains("dataset kestrel-"));
      bench.children().flatMap(ProcessHandle::children).forEach(ProcessHandle::destroyForcibly);
      Gridfold.await("the end", () -> !bench.isAlive());
    } finally {
      bench.descendants().forEach(ProcessHandle::destroyForcibly);
      bench.destroyForcibly();
    }
    String output = Files.readString(log);
    assertEquals(1, bench.exitValue(), output);
    Matcher exit =
        Pattern.compile("node-0 ended unasked, with status 137\\. (\\S+)").matcher(output);
    assertTrue(exit.find() && Files.size(Path.of(exit.group(1))) > 0, output);
  }

  @Test
  void answersStayRightWhileEachNodeIsPausedInTurn() throws Exception {
    String line =
        "bench --scale 0.002 --preload 2m --rows 50 --queries 50 --warm-up 0 --settle 0"
            + " --duration 2s --drill pause --down-time 1s --memory 512m --port "
            + Gridfold.freePorts(13);
    String output = Gridfold.run((Object[]) line.split(" ", -1)).succeeded();
    assertTrue(
        output.matches("(?s).*pause 2: .*ready .*: [1-9]\\d* exact, .* 0 wrong\\s*"), output);
  }

  @Test
  void phasesStrikeNodesForEachClientAndAnswersStayRight() throws Exception {
    String line =
        "bench --scale 0.002 --preload 2m --rows 50 --queries 50 --warm-up 0 --self-warm-up 0"
            + " --phases 1s:10-100,1s:50:3:pause,1s:resume,1s:burst,1s:power-off,1s:start"
            + " --clients queuing,shedding --check 5 --nodes 1 --memory 512m --port "
            + Gridfold.freePorts(5);
    String output = Gridfold.run((Object[]) line.split(" ", -1)).succeeded();
    assertTrue(
        output.matches(
            "(?s).*resume: .*node 0 listens .*a burst of 3000.*shedding 1s:power-off: .*no reply"
                + ".*: [1-9]\\d* exact, .* 0 wrong\\s*"),
        output);
  }

  @Test
  void aStormIntoSeveralDatasetsWithARetentionGetsRightAnswers() throws Exception {
    String line =
        "bench --scale 0.002 --preload 2m --queries 50 --warm-up 0 --duration 0 --datasets 5"
            + " --retention 30m --drill storm --storm-time 1s --drill-time 500ms"
            + " --nodes 1 --memory 512m --storm-writes 8 --port "
            + Gridfold.freePorts(5);
    String output = Gridfold.run((Object[]) line.split(" ", -1)).succeeded();
    assertTrue(
        output.matches(
            "(?s).*192000 late rows all stored.*folders_a_copy.*: [1-9]\\d* exact, .* wrong=0\\s*"),
        output);
  }

  @Test
  void answersStayRightWhileCarsAreErased() throws Exception {
    String line =
        "bench --scale 0.002 --preload 4m --rows 50 --queries 50 --warm-up 0 --settle 0 --duration 0"
            + " --drill erase --erased-cars 2000 --drill-time 2s --set checkpoint=2s"
            + " --nodes 1 --memory 512m --port "
            + Gridfold.freePorts(5);
    String output = Gridfold.run((Object[]) line.split(" ", -1)).succeeded();
    assertTrue(output.matches("(?s).*done after .*: [1-9]\\d* exact, .* 0 wrong\\s*"), output);
  }

  @Test
  void aTaggedFleetGetsRightAnswersInEveryDirection() throws Exception {
    String line =
        "bench --where --scale 0.01 --preload 3m --rows 200 --queries 100 --warm-up 0 --settle 0"
            + " --duration 2s --drill polygons,moving --drill-time 500ms"
            + " --nodes 1 --memory 1g --port "
            + Gridfold.freePorts(5);
    String output = Gridfold.run((Object[]) line.split(" ", -1)).succeeded();
    assertTrue(output.matches("(?s).*: [1-9]\\d+ exact, .* 0 wrong\\s*"), output);
  }

  @Test
  void regionsAndFiltersGetRightAnswers() throws Exception {
    String line =
        "bench --scale 0.002 --preload 2m --rows 50 --queries 50 --warm-up 0 --settle 0 --duration 0"
            + " --drill polygons,circles,corridors,moving,districts,pages --pages 9 --drill-time 500ms"
            + " --nodes 1 --memory 512m --port "
            + Gridfold.freePorts(5);
    String output = Gridfold.run((Object[]) line.split(" ", -1)).succeeded();
    assertTrue(
        output.matches(
            "(?s).*1 replies of 200 regions.*9 pages got 9 frames.*: [1-9]\\d* exact, .* 0 wrong\\s*"),
        output);
  }
}
