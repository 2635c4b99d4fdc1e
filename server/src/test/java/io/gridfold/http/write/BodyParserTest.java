package io.gridfold.http.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.http.client.Client;
import io.gridfold.http.client.MemoryBudget;
import io.gridfold.http.exchange.ServerState;
import io.gridfold.http.text.HttpError;
import io.gridfold.input.Inputs;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.Parsed;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BodyParserTest {
  /** The collector gives an array of half a region a whole one, which no lease counts. */
  @ParameterizedTest
  @ValueSource(ints = {8, 40, 64})
  void aLargeBodysBatchesTakeNoRegionsOfTheirOwn(int sensorBytes) {
    String row = "x".repeat(sensorBytes) + ",1799136000000,1,1,2\n";
    byte[] body = ("sensor,time,lat,lon,value\n" + row.repeat(30_000)).getBytes(UTF_8);
    BodyParser parser = parser(InputFormat.CSV, false, 64 << 20);
    List<Parsed> batches = batches(parser, body, parser.estimate(body, body.length));
    assertEquals(30_000, batches.stream().mapToInt(batch -> batch.rows().size()).sum());
    for (Parsed batch : batches) {
      assertTrue(batch.rows().sensorBytes().length + 16 <= 512 << 10);
    }
  }

  @Test
  void aGzipBodyThatOutgrowsItsWordBeginsAgainWithItsTrueSize() throws IOException {
    var body = new ByteArrayOutputStream();
    for (String member : List.of(rows(40_000), "\n")) {
      try (var out = new GZIPOutputStream(body)) {
        out.write(member.getBytes(UTF_8));
      }
    }
    byte[] bytes = body.toByteArray();
    long size = rows(40_000).length() + 1L;
    BodyParser parser = parser(InputFormat.CSV, true, 64 << 20);
    var truer = new BodyParser.Estimate(size, size);
    assertEquals(
        truer, parser.parse(bytes, bytes.length, parser.estimate(bytes, bytes.length), () -> 0));
    assertEquals(40_000, Parsed.join(batches(parser, bytes, truer)).readings());
  }

  @Test
  void slowWorkLeavesTheLoopAndThenTheFeedsPoolAndIsRefusedInTheEnd() {
    byte[] body = rows(4_000).getBytes(UTF_8);
    BodyParser parser = parser(InputFormat.CSV, false, 64 << 20);
    var clock = new AtomicLong();
    LongSupplier slow = () -> clock.addAndGet(TimeUnit.SECONDS.toNanos(40));
    var first = parser.estimate(body, body.length);
    var second = (BodyParser.Estimate) parser.parse(body, body.length, first, slow);
    assertEquals((128 << 10) + 1, second.workBytes());
    var third = (BodyParser.Estimate) parser.parse(body, body.length, second, slow);
    assertEquals(new BodyParser.Estimate(body.length, ServerState.BULK_BYTES + 1), third);
    var refusal = assertThrows(HttpError.class, () -> parser.parse(body, body.length, third, slow));
    assertEquals(HttpError.Code.TOO_LARGE, refusal.code);
  }

  @Test
  void workEndsWithItsRequestThoughItGivesNoRow() {
    byte[] body = "{}\n".repeat(100_000).getBytes(UTF_8);
    BodyParser parser = parser(InputFormat.NDJSON, false, 64 << 20, "missing=skip");
    var checks = new AtomicLong();
    parser.lease().close();
    var estimate = parser.estimate(body, body.length);
    assertThrows(
        HttpError.class, () -> parser.parse(body, body.length, estimate, checks::incrementAndGet));
    assertEquals(1, checks.get());
  }

  @Test
  void rowsThatWaitForTheirOuterObjectAreLeased() {
    byte[] body = ("{\"r\":[" + "{\"value\":1},".repeat(100_000) + "{}]}").getBytes(UTF_8);
    BodyParser parser = parser(InputFormat.JSON, false, 8 << 20, "rows=r");
    var refusal =
        assertThrows(
            HttpError.class, () -> batches(parser, body, parser.estimate(body, body.length)));
    assertEquals(HttpError.Code.TOO_LARGE, refusal.code);
  }

  private static String rows(int count) {
    return "sensor,time,lat,lon,value\n" + "a,1799136000000,1,1,2\n".repeat(count);
  }

  private static BodyParser parser(InputFormat format, boolean gzip, int bytes, String... options) {
    MemoryBudget.Lease lease = new MemoryBudget(bytes).new Lease(new Client(null, null, null));
    return new BodyParser(format, Inputs.options(options), null, gzip, lease, 1799136000000L);
  }

  private static List<Parsed> batches(BodyParser parser, byte[] body, BodyParser.Estimate size) {
    return ((BodyParser.Done) parser.parse(body, body.length, size, () -> 0)).batches();
  }
}
