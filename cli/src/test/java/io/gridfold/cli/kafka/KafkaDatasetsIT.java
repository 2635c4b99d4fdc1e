package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.data.Trucks;
import io.gridfold.cli.fixture.Gate;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.Gridfold.Result;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** What an ingest commits is in one dataset, with that dataset's tags. */
class KafkaDatasetsIT extends KafkaFixture {
  @Test
  void aDatasetThatIsMadeAgainInheritsNoOffsets() throws Exception {
    var trucks = topicOfTrucks("remade");
    toEnd(live, "remade").succeeded();
    trucks.delete("remade");
    assertFails("has been deleted", toEnd(live, "remade"));
    trucks.declare("remade", Trucks.TAGS);
    assertFails("has been deleted", toEnd(live, "remade"));
    toEnd(live, "remade", "--group=again").succeeded();
    trucks.assertHolds(20, "remade");
  }

  @Test
  void olderOffsetsGetTheirDatasetsIdThoughNoRecordComes() throws Exception {
    var trucks = topicOfTrucks("quiet");
    trucks.declare("quiet", Trucks.TAGS);
    String topic =
        "topic "
            + admin.describeTopics(List.of("quiet")).allTopicNames().get().get("quiet").topicId()
            + " for ";
    var offsets =
        Map.of(
            new TopicPartition("quiet", 0),
            new OffsetAndMetadata(1, topic),
            new TopicPartition("quiet", 1),
            new OffsetAndMetadata(0, topic));
    admin.alterConsumerGroupOffsets(group("quiet"), offsets).all().get();
    assertFails("--adopt-offsets", toEnd(live, "quiet"));
    toEnd(live, "quiet", "--adopt-offsets").succeeded();
    toEnd(live, "quiet").succeeded();
    trucks.delete("quiet");
    trucks.declare("quiet", Trucks.TAGS);
    assertFails("has been deleted", toEnd(live, "quiet"));
    assertFails("has been deleted", toEnd(live, "quiet", "--adopt-offsets"));
  }

  @Test
  void aRunningIngestStopsWhenItsDatasetIsDeleted() throws Exception {
    var trucks = topicOfTrucks("deleted");
    trucks.declare("deleted", Trucks.TAGS);
    Process ingest = follow("deleted");
    Gridfold.await("the first commit", () -> committed(group("deleted")) == 1);
    trucks.delete("deleted");
    send("deleted", List.of(Trucks.csv(30).getBytes(UTF_8)));
    Gridfold.await("its end", () -> !ingest.isAlive() || committed(group("deleted")) > 1);
    assertEquals(1, committed(group("deleted")));
    assertEquals(1, ingest.exitValue());
    trucks.assertMissing("deleted");
  }

  @Test
  void aBatchThatADeletionOvertakesIsNotCommitted() throws Exception {
    var trucks = topicOfTrucks("late");
    trucks.declare("late", Trucks.TAGS);
    assertFails("was deleted", toEndWithStepBeforeWrite("late", () -> trucks.delete("late")));
    assertEquals(0, committed(group("late")));
    trucks.assertMissing("late");
  }

  @Test
  void aBatchThatADeclarationOvertakesIsReadAgain() throws Exception {
    var trucks = topicOfTrucks("grown");
    assertEquals(
        "Ingested 20 readings from 1 record; 0 bad records.\n",
        toEndWithStepBeforeWrite("grown", () -> trucks.declare("grown", Trucks.TAGS)).succeeded());
    trucks.assertHolds(20, "grown");
  }

  @Test
  void aRecordWithoutANamedKeyIsBad() throws Exception {
    var trucks = new Trucks(live);
    trucks.declare("named", Trucks.TAGS);
    createTopic("named");
    String tags = ",\"class\":\"truck\",\"gps\":{\"bearing\":273}}";
    for (int count : new int[] {1, 40}) {
      send(
          "named",
          IntStream.range(0, count)
              .mapToObj(n -> Samples.json(n).replace("}", tags).getBytes(UTF_8))
              .toList());
      assertFails("\"bearing\"", toEnd(live, "named", "--tag=heading=bearing"));
      assertEquals(0, committed(group("named")));
      Samples.assertHolds(0, live, 0, "named");
    }
    toEnd(live, "named", "--tag=heading=gps.bearing").succeeded();
    trucks.assertHolds(40, "named");
  }

  @Test
  void aReportWithATitleAndAHeaderNeedsNoRow() throws Exception {
    topicOfTrucks("night");
    send("night", List.of(("Speeds of depot North\n" + Trucks.csv(0)).getBytes(UTF_8)));
    String said = toEnd(live, "night").succeeded();
    assertTrue(said.contains("2 records; 0 bad records"), said);
  }

  @Test
  void olderOffsetsDoNotOutliveTheirDataset() throws Exception {
    var trucks = olderGroupOfDeleted("older");
    assertFails("name no dataset", toEnd(live, "older"));
    trucks.declare("older", Trucks.TAGS);
    assertFails("name no dataset", toEnd(live, "older"));
    toEnd(live, "older", "--group=anew").succeeded();
    assertEquals(25, live.totals(0, "older").get("count").asInt());
  }

  @Test
  void norIfTheNewOneHasOtherReadings() throws Exception {
    olderGroupOfDeleted("refilled")
        .client()
        .request("PUT", "/v1/datasets/refilled?retention=15000d", null);
    live.write(0, "refilled", Samples.csv(0, 1));
    assertFails("name no dataset", toEnd(live, "refilled"));
  }

  @Test
  void norIfKafkaHasDeletedTheirRecords() throws Exception {
    olderGroupOfDeleted("trimmed");
    live.write(0, "trimmed", Samples.csv(0, 1));
    deleteBefore("trimmed", 1);
    assertFails("name no dataset", toEnd(live, "trimmed"));
    Samples.assertHolds(1, live, 0, "trimmed");
  }

  @Test
  void offsetsThatAreSetByHandMustBeAdoptedUnlessTheySkipNothing() throws Exception {
    createTopic("manual");
    send("manual", 100, 110);
    send("manual", 0, 30);
    setOffsets("manual", group("manual"), 5);
    assertFails("--adopt-offsets", toEnd(live, "manual"));
    new Trucks(live).assertMissing("manual");
    toEnd(live, "manual", "--adopt-offsets").succeeded();
    Samples.assertHolds(30, live, 0, "manual");

    setOffsets("manual", group("manual"), 0);
    toEnd(live, "manual").succeeded();
    assertEquals(40, live.totals(0, "manual").get("count").asInt());
  }

  @Test
  void adoptingMarksAlsoThePartitionsOfOtherMembers() throws Exception {
    topicOfTrucks("idle");
    send("idle", 100, 110);
    toEnd(live, "idle").succeeded();
    makeOlder("idle");
    try (var other = member(group("idle"), "idle")) {
      var _ = follow("idle", "--adopt-offsets");
      Gridfold.await(
          "both marks",
          () -> {
            var _ = other.poll(Duration.ofMillis(50));
            return offsets("idle").values().stream().noneMatch(Group::namesNoDataset);
          });
      Gridfold.await(
          "the other member to have a partition",
          () -> other.poll(Duration.ofMillis(50)).isEmpty() && other.assignment().size() == 1);
    }
    assertEquals(11, committed(group("idle")));
  }

  private Trucks olderGroupOfDeleted(String name) throws Exception {
    var trucks = topicOfTrucks(name);
    toEnd(live, name).succeeded();
    makeOlder(name);
    trucks.delete(name);
    send(name, 100, 105);
    return trucks;
  }

  private Map<TopicPartition, OffsetAndMetadata> offsets(String name) throws Exception {
    return admin.listConsumerGroupOffsets(group(name)).partitionsToOffsetAndMetadata().get();
  }

  private void makeOlder(String name) throws Exception {
    var offsets = new HashMap<>(offsets(name));
    offsets.replaceAll((_, at) ->
        new OffsetAndMetadata(
            at.offset(), at.leaderEpoch(), at.metadata().replaceFirst("id \\d+ of ", "")));
    admin.alterConsumerGroupOffsets(group(name), offsets).all().get();
  }

  @Test
  void aGroupThatHasHadOnlyBadRecordsGoesOnWithNoDataset() throws Exception {
    createTopic("junk");
    send("junk", List.of("junk".getBytes(UTF_8)));
    toEnd(live, "junk", "--keep-going").succeeded();
    send("junk", 0, 5);
    toEnd(live, "junk").succeeded();
    Samples.assertHolds(5, live, 0, "junk");
  }

  @Test
  void aRecordThatIsAnExportNeedsItsTagsDeclared() throws Exception {
    var trucks = new Trucks(live);
    trucks.declare("source", Trucks.TAGS);
    live.write(0, "source", Trucks.csv(40));
    createTopic("copy");
    send("copy", List.of(live.get(0, "/v1/datasets/source/readings").body().getBytes(UTF_8)));
    assertFails("has not declared", toEnd(live, "copy"));
    trucks.declare("copy", Trucks.TAGS);
    toEnd(live, "copy").succeeded();
    trucks.assertHolds(40, "copy");
  }

  @Test
  void oneRecordOfAFeedThatLooksLikeAnExportIsNotLeftBehind() throws Exception {
    createTopic("alike");
    String row =
        "{\"sensor\":\"a\",\"time\":\"2026-01-05T08:00:00.250MICROSZ\",\"lat\":1,\"lon\":2,\"value\":N,\"battery\":80}";
    send(
        "alike",
        IntStream.range(0, 30)
            .mapToObj(n ->
                row.replace("MICROS", n == 20 ? "" : "001").replace("N", "" + n).getBytes(UTF_8))
            .toList());
    assertFails("give --drop-tags", toEnd(live, "alike"));
    toEnd(live, "alike", "--drop-tags").succeeded();
    Samples.assertHolds(30, live, 0, "alike");
  }

  @Test
  void aFeedThatTurnsExpiredIsNotCommitted() throws Exception {
    Process ingest = followAfterGoodRecords("turned");
    String old = Samples.json(0).replace("1700000000000", "\"1970-01-20T00:00:00Z\"");
    send("turned", Collections.nCopies(10, old.getBytes(UTF_8)));
    Gridfold.await("the first few", () -> log("turned").contains("110 records"));
    send("turned", Collections.nCopies(10_000, old.getBytes(UTF_8)));
    Gridfold.await("its end", () -> !ingest.isAlive() || committed(group("turned")) > 100);
    assertEquals(100, committed(group("turned")));
    assertEquals(1, ingest.exitValue());
    assertTrue(log("turned").contains("--time-unit"));
  }

  @Test
  void aFeedThatIsWhollyErasedIsCommittedAndLeavesNoDeadLetter() throws Exception {
    Process ingest = followAfterGoodRecords("erased");
    String rule = "--to=2025-01-01T00:00:00Z";
    Gridfold.run("erase", "erased", "case", "--sensor=car-0", rule, "--yes", "--url", live.url(0))
        .succeeded();
    send("erased", Collections.nCopies(10_000, Samples.json(500).getBytes(UTF_8)));
    Gridfold.await("its end", () -> !ingest.isAlive() || committed(group("erased")) == 10_100);
    assertTrue(ingest.isAlive(), log("erased"));
    assertTrue(live.totals(0, "erased").get("max").asInt() < 500);
    assertFalse(Files.exists(dir.resolve("gridfold-erased.rejected.ndjson")));
  }

  @Test
  void aBurstOfLargeBadRecordsDoesNotEndAWorkingIngest() throws Exception {
    Process ingest = followAfterGoodRecords("burst");
    send("burst", Collections.nCopies(300, "x".repeat(100_000).getBytes(UTF_8)));
    Gridfold.await("the burst", () -> !ingest.isAlive() || log("burst").contains("300 bad"));
    assertTrue(ingest.isAlive());
    send("burst", 100, 200);
    Gridfold.await("the last commit", () -> committed(group("burst")) == 500);
    try (var kept = Files.lines(dir.resolve("gridfold-burst.rejected.ndjson"))) {
      assertEquals(300, kept.count());
    }
  }

  private Process followAfterGoodRecords(String name) throws Exception {
    new Trucks(live).client().request("PUT", "/v1/datasets/" + name + "?retention=15000d", null);
    createTopic(name);
    send(name, 0, 100);
    Process ingest = follow(name);
    Gridfold.await("the first commit", () -> committed(group(name)) == 100);
    return ingest;
  }

  private Trucks topicOfTrucks(String name) throws Exception {
    createTopic(name);
    send(name, List.of(Trucks.csv(20).getBytes(UTF_8)));
    return new Trucks(live);
  }

  private Result toEndWithStepBeforeWrite(String name, Runnable step) throws Exception {
    try (var gate = Gate.before("POST", live.url(0), step)) {
      ProcessBuilder ingest = ingest(live, name, "--exit-at-end");
      ingest.command().replaceAll(word -> word.startsWith("--url=") ? "--url=" + gate.url() : word);
      return Gridfold.run(ingest, "");
    }
  }
}
