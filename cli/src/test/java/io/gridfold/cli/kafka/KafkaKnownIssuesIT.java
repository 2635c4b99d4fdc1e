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
  void wrappedRecordsAreStoredOrKept() throws Exception {
    createTopic("wrapped");
    send("wrapped", records(200, n -> n % 10 >= 8 ? Samples.json(n) : wrapped(n)));
    var _ = toEnd(live, "wrapped", "--missing=skip");
    Path letters = dir.resolve("gridfold-wrapped.rejected.ndjson");
    long kept = Files.exists(letters) ? Files.readAllLines(letters).size() : 0;
    long stored = live.totals(0, "wrapped").get("count").asLong();
    expectBroken(0, Math.max(0, committed(group("wrapped")) - stored - kept));
  }

  @Test
  void aShortRunCommitsNothingUnderAMisspeltName() throws Exception {
    createTopic("short");
    send("short", 0, 2);
    toEnd(live, "short").succeeded();
    send("short", 2, 20);
    var _ = toEnd(live, "short", "--missing=skip", "--value=valeu");
    expectBroken(2, committed(group("short")));
  }

  @Test
  void aLullOfAbsentValuesIsCommitted() throws Exception {
    createTopic("lull");
    send("lull", 0, 500);
    toEnd(live, "lull", "--missing=skip").succeeded();
    send("lull", records(150, n -> Samples.json(n).replaceFirst(",\"value\":\\d+", "")));
    var _ = toEnd(live, "lull", "--missing=skip");
    Samples.assertHolds(500, live, 0, "lull");
    expectBroken(650, committed(group("lull")));
  }

  private static String wrapped(int n) {
    return "{\"time\":1767600000000,\"payload\":" + Samples.json(n) + "}";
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
