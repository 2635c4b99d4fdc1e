package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.Gridfold.Result;
import io.gridfold.cli.fixture.SecuredNode;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The ingest under a token that is narrowed or slow. */
class KafkaTokenIT extends KafkaFixture {
  private SecuredNode node;

  @BeforeAll
  void startSecured() throws Exception {
    node =
        new SecuredNode(
            dir.resolve("secured"),
            "town write --area 13,52,14,53",
            "elsewhere write --datasets other",
            "slow write --rate 1/s");
  }

  @AfterAll
  void stopSecured() {
    if (node != null) {
      node.close();
    }
  }

  @Test
  void aRecordOutsideTheTokensAreaIsBadButAWrongTokenEndsTheRun() throws Exception {
    createTopic("town");
    send("town", 0, 10);
    send("town", List.of(Samples.json(100).replace(":52.", ":2.").getBytes(UTF_8)));
    send("town", 10, 20);
    var kept = dir.resolve("gridfold-town.rejected.ndjson");
    assertEquals(1, withToken("elsewhere", "town", "--keep-going").status());
    assertFalse(Files.exists(kept));
    assertEquals(
        "Ingested 20 readings from 21 records; 1 bad record.\n",
        withToken("town", "town").succeeded());
    assertTrue(Files.readString(kept).contains("\"partition\":0,\"offset\":5,"));
  }

  /** The token may write 10,000 readings a second. */
  @Test
  void aBatchThatOutlastsTheGroupsPatienceIsNotReadForEver() throws Exception {
    createTopic("slow");
    send(
        "slow",
        IntStream.range(0, 60)
            .mapToObj(n -> Samples.csv(1000 * n, 1000 * n + 1000).getBytes(UTF_8))
            .toList());
    Result result = withToken("slow", "slow", properties("slow", "max.poll.interval.ms=1000"));
    result.succeeded();
    assertTrue(result.err().contains("not committed yet"), result.err());
    var client = node.asAdmin(io.gridfold.client.Gridfold.at(List.of(node.url()))).build();
    assertEquals(
        60_000,
        client.request("GET", "/v1/datasets/slow/aggregate", null).at("/windows/0/count").asInt());
  }

  private Result withToken(String token, String name, String... more) throws Exception {
    ProcessBuilder ingest = ingest(live, name, more);
    ingest.command().removeIf(word -> word.startsWith("--url="));
    ingest.command().addAll(node.options(token));
    ingest.command().add("--exit-at-end");
    return Gridfold.run(ingest, "");
  }
}
