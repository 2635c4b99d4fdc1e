package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Packer;
import io.gridfold.cli.data.Progress;
import io.gridfold.cli.data.ReadOptions;
import io.gridfold.cli.data.Uploader;
import io.gridfold.input.Parsed;
import java.io.IOException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;

/** Stores records' readings, sets bad records aside, and counts both. One thread uses it. */
final class RecordSink {
  private static final int BAD_RECORDS_PER_REPORT = 100;

  private final Uploader uploader;
  private final Packer packer;
  private final String dataset;
  private final RecordReader reader;
  private final DeadLetters deadLetters;
  private final BadRecordRatio badRatio;
  private long records;
  private long badRecords;
  private long recordsAtReport;
  private long badRecordsAtReport;

  RecordSink(
      Uploader uploader,
      String dataset,
      RecordReader reader,
      DeadLetters deadLetters,
      BadRecordRatio badRatio) {
    this.uploader = uploader;
    this.packer = new Packer(uploader);
    this.dataset = dataset;
    this.reader = reader;
    this.deadLetters = deadLetters;
    this.badRatio = badRatio;
  }

  /** Returns once the cluster has acknowledged the good rows. */
  void store(ConsumerRecords<byte[], byte[]> polled) {
    long nowMillis = System.currentTimeMillis();
    polled.forEach(record -> store(record, nowMillis));
    packer.flush();
  }

  /** Returns once the bad records so far are on disk. */
  void keepBadRecords() throws IOException {
    deadLetters.keep();
  }

  int unkeptBytes() {
    return deadLetters.waitingBytes();
  }

  /** Prints the counts if they have changed. */
  void report() {
    if (records > recordsAtReport) {
      Progress.say(counts());
      recordsAtReport = records;
      badRecordsAtReport = badRecords;
    }
  }

  /** Says where the bad records are, and how much was stored. */
  void summarize() {
    if (badRecords > 0) {
      Progress.say("The bad records are kept in " + deadLetters.file() + ".");
    }
    System.out.println("Ingested " + counts() + ".");
  }

  private void store(ConsumerRecord<byte[], byte[]> record, long nowMillis) {
    records++;
    if (record.value() == null) {
      return;
    }
    Parsed parsed = reader.read(record.value(), nowMillis);
    packer.add(dataset, parsed.rows());
    boolean mostlyBad = parsed.rejected() > parsed.rows().size();
    if (!mostlyBad && parsed.rows().size() > 0) {
      badRatio.good();
    }
    if (parsed.rejected() == 0) {
      return;
    }
    String cause = ReadOptions.withFlags(parsed.errors().getFirst().message());
    deadLetters.add(record, cause);
    if (mostlyBad) {
      badRatio.bad(cause);
    }
    if (++badRecords - badRecordsAtReport <= BAD_RECORDS_PER_REPORT) {
      Progress.say(
          "bad record at %s-%d offset %d: %s"
              .formatted(record.topic(), record.partition(), record.offset(), cause));
    }
  }

  private String counts() {
    return Progress.count(uploader.acknowledgedRows(), "reading")
        + " from "
        + Progress.count(records, "record")
        + "; "
        + Progress.count(badRecords, "bad record")
        + uploader.expiredNote();
  }
}
