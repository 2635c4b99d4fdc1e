package io.gridfold.http.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.http.client.Client;
import io.gridfold.http.client.MemoryBudget;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BodyParserTest {
  /** The collector gives an array of half a region a whole one, which no lease counts. */
  @ParameterizedTest
  @ValueSource(ints = {8, 40, 64})
  void aLargeBodysBatchesTakeNoRegionsOfTheirOwn(int sensorBytes) {
    String row = "x".repeat(sensorBytes) + ",1799136000000,1,1,2\n";
    byte[] body = ("sensor,time,lat,lon,value\n" + row.repeat(30_000)).getBytes(UTF_8);
    MemoryBudget.Lease lease = new MemoryBudget(64 << 20).new Lease(new Client(null, null, null));
    List<Parsed> batches =
        new BodyParser(InputFormat.CSV, InputOptions.DEFAULTS, false, lease, 1799136000000L)
            .parse(body, body.length);
    assertEquals(30_000, batches.stream().mapToInt(batch -> batch.rows().size()).sum());
    for (Parsed batch : batches) {
      assertTrue(batch.rows().sensorBytes().length + 16 <= 512 << 10);
    }
  }
}
