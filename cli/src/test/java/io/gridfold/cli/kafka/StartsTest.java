package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartsTest {
  /** Epoch 0 was read up to 3,000 and epoch 1 from there, but the new log has epoch 0 to 5,000. */
  @Test
  void aCutLogMayDifferBelowTheOffsetThatKafkaNames(@TempDir Path dir) throws IOException {
    var notes = new OffsetNotes(dir, Group.byDefault("cars", "c"), "k", List.of());
    Position next =
        new Starts(notes, new Gaps(), _ -> false)
            .recover(
                new TopicPartition("cars", 0),
                new Position(7000, Optional.of(1), "id", false, LogOffset.ZERO),
                new OffsetAndMetadata(5000, Optional.of(0), ""),
                new LogOffset(100, Optional.of(0)));
    assertEquals(100, next.offset());
  }
}
