package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.abort;

import io.gridfold.cli.data.Samples;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each is expected to fail, so it counts as skipped. It fails once its promise holds. */
class KafkaKnownIssuesIT extends KafkaFixture {
  @Test
  void aValueThatIsRenamedAmidARunIsStoredOrKept() throws Exception {
    createTopic("renamed");
    send("renamed", 0, 10);
    send("renamed", records(200, n -> Samples.json(10 + n).replace("value", "kmh")));
    var _ = toEnd(live, "renamed", "--missing=skip");
    Path letters = dir.resolve("gridfold-renamed.rejected.ndjson");
    long kept = Files.exists(letters) ? Files.readAllLines(letters).size() : 0;
    long stored = live.totals(0, "renamed").get("count").asLong();
    expectBroken(0, Math.max(0, committed(group("renamed")) - stored - kept));
  }

  private static List<byte[]> records(int count, IntFunction<String> json) {
    return IntStream.range(0, count).mapToObj(n -> json.apply(n).getBytes(UTF_8)).toList();
  }

  private static void expectBroken(long promised, long found) {
    var broken =
        assertThrows(
            AssertionError.class, () -> assertEquals(promised, found), "the known issue is gone");
    abort("A known issue: " + broken.getMessage());
  }
}
