package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.binary.Records;
import io.gridfold.cli.binary.RegistryStub;
import io.gridfold.cli.binary.Written;
import io.gridfold.cli.data.Samples;
import io.gridfold.cli.data.Uploader;
import io.gridfold.cli.fixture.Gridfold;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** A group's offsets hold only for the history that has stored their rows. */
class KafkaHistoryIT extends KafkaFixture {
  @Test
  void offsetsOutliveARestartButNotOlderFolders() throws Exception {
    createTopic("cars");
    send("cars", 0, 10);
    toEnd(live, "cars").succeeded();
    Path folder = Path.of(live.node(0).dir());
    Path copy = dir.resolve("copy");
    live.kill(0);
    run("cp", "-a", folder.toString(), copy.toString());
    live.restart(0);

    Process running = follow("cars");
    send("cars", 10, 20);
    Gridfold.await("the commit", () -> committed(group("cars")) == 20);
    live.kill(0);
    Files.move(folder, dir.resolve("newer"));
    Files.move(copy, folder);
    Files.createFile(folder.resolve("ledger/trusted"));
    live.restart(0);

    send("cars", 20, 30);
    Gridfold.await("its end", () -> !running.isAlive() || committed(group("cars")) > 20);
    assertEquals(20, committed(group("cars")));
    assertEquals(1, running.waitFor());
    assertTrue(log("cars").contains("no longer has what was stored"), log("cars"));
    assertFails("another history", toEnd(live, "cars"));
    toEnd(live, "cars", "--group=anew").succeeded();
    Samples.assertHolds(30, live, 0, "cars");
  }

  @Test
  void aBatchIsWrittenAgainIfTheFoldersMayHaveBeenPutBackAmidIt() throws Exception {
    createTopic("amid");
    live.write(0, "amid", Samples.csv(0, 1));
    Path folder = Path.of(live.node(0).dir());
    Path copy = dir.resolve("before");
    // The first record fills several requests, and the second then waits for its schema.
    int rows = 3 * Uploader.BATCH_ROWS;
    try (var registry = new RegistryStub();
        var producer =
            new KafkaProducer<>(
                Map.<String, Object>of(
                    "bootstrap.servers",
                    broker.address(),
                    "linger.ms",
                    60_000,
                    "batch.size",
                    1 << 23,
                    "max.request.size",
                    1 << 23,
                    "compression.type",
                    "gzip"),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
      String car = Written.schema("sensor:string time:long lat:double lon:double value:double");
      var schema = Map.of("schema", "{\"type\":\"array\",\"items\":" + car + "}");
      registry.put("/schemas/ids/1", schema);
      Process running = follow("amid", "--format=avro", "--schema-registry=" + registry.url());
      var _ = producer.send(new ProducerRecord<>("amid", 0, null, snapshot(1, "a", 1)));
      producer.flush();
      Gridfold.await("the first commit", () -> committed(group("amid")) == 1);
      live.kill(0);
      run("cp", "-a", folder.toString(), copy.toString());
      live.restart(0);

      var _ = producer.send(new ProducerRecord<>("amid", 0, null, snapshot(1, "b", rows)));
      var _ = producer.send(new ProducerRecord<>("amid", 0, null, snapshot(2, "c", 1)));
      producer.flush();
      Gridfold.await("a part of the batch", () -> count("amid") > 2);
      live.kill(0);
      Files.move(folder, dir.resolve("after"));
      Files.move(copy, folder);
      Files.createFile(folder.resolve("ledger/trusted"));
      live.restart(0);
      registry.put("/schemas/ids/2", schema);
      Gridfold.await("the commit", () -> !running.isAlive() || committed(group("amid")) == 3);
      assertEquals(rows + 3, count("amid"), log("amid"));
    }
  }

  private int count(String dataset) throws Exception {
    return live.totals(0, dataset).get("count").asInt();
  }

  private static byte[] snapshot(int schema, String sensor, long rows) throws Exception {
    var bytes = new ByteArrayOutputStream();
    bytes.write(Written.avro(rows));
    for (long row = 0; row < rows; row++) {
      bytes.write(Written.avro(sensor, 1_767_600_000_000L + row, 1.0, 2.0, 3.0));
    }
    bytes.write(Written.avro(0L));
    return Records.withId(schema, bytes.toByteArray());
  }

  private static void run(String... command) throws Exception {
    Process process = new ProcessBuilder(command).inheritIO().start();
    assertTrue(process.waitFor(1, TimeUnit.MINUTES));
    assertEquals(0, process.exitValue());
  }
}
