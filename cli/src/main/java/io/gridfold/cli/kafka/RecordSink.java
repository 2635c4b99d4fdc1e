package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Progress;
import io.gridfold.cli.data.ReadOptions;
import io.gridfold.cli.data.Uploader;
import io.gridfold.cli.data.ValueCounts;
import io.gridfold.input.row.Parsed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;

/** Stores records' readings, sets bad records aside, and counts both. One thread uses it. */
final class RecordSink {
  private static final int BAD_RECORDS_PER_REPORT = 100;

  /** Enough to keep all writes in flight. It bounds the memory, and the time between commits. */
  private static final int BATCH_BYTES = 8 << 20;

  /** What a record weighs beside its value. */
  private static final int RECORD_BYTES = 64;

  /** So many records with no value for a dataset are no chance. */
  private static final int VALUELESS_RECORDS = 10_000;

  /** The records that wait for a first value may fill this share of the heap. */
  private static final int HEAP_PER_HELD = 8;

  private static final String UNREAD =
      "the record has no value, and lacks the key of its sensor, time or position too. If it is"
          + " meant to have no reading, name every dataset in --may-lack";

  private final BatchStore store;
  private final SeenValues seen;
  private final ValueCounts values;
  private final DeadLetters deadLetters;
  private final BadRecordRatio badRatio;
  private final List<ConsumerRecord<byte[], byte[]>> unread = new ArrayList<>();

  private final long startMillis = System.currentTimeMillis();
  private long batchBytes;
  private int heldRecords;
  private long heldBytes;
  private long stored;
  private long expired;
  private long erased;
  private long passedOver;
  private long records;
  private long goodRecords;
  private long badRecords;
  private long recordsAtReport;
  private long badRecordsAtReport;

  RecordSink(BatchStore store, DeadLetters deadLetters, BadRecordRatio badRatio) {
    this.store = store;
    seen = store.holdings().values();
    values = new ValueCounts(store.form().datasets());
    this.deadLetters = deadLetters;
    this.badRatio = badRatio;
  }

  /** Holds the records until the next flush. */
  void add(ConsumerRecords<byte[], byte[]> polled) {
    for (ConsumerRecord<byte[], byte[]> record : polled) {
      records++;
      batchBytes += bytesOf(record);
      if (record.value() != null) {
        unread.add(record);
      }
    }
  }

  /** Whether any record was added since the last flush. */
  boolean hasBatch() {
    return batchBytes > 0;
  }

  boolean isFull() {
    return batchBytes >= BATCH_BYTES;
  }

  private static long bytesOf(ConsumerRecord<?, ?> record) {
    return (long) RECORD_BYTES
        + Math.max(0, record.serializedValueSize())
        + Math.max(0, record.serializedKeySize());
  }

  /** Returns once the cluster has acknowledged the good rows, unless it {@link #holdsRecords}. */
  void flush() throws IOException {
    long added = batchBytes;
    batchBytes = 0;
    store.preview(unread.subList(heldRecords, unread.size()));
    // A misspelt name would give zeros, which no later run could correct.
    if (seen.storesZeros && seen.hasDoubts()) {
      if (heldRecords == 0 && !unread.isEmpty()) {
        Progress.say("nothing is stored until a record has a value for " + seen.doubted());
      }
      heldRecords = unread.size();
      heldBytes += added;
      if (heldBytes > Runtime.getRuntime().maxMemory() / HEAP_PER_HELD) {
        throw seen.failure();
      }
      return;
    }
    for (int from = 0, until = 0; from < unread.size(); from = until) {
      for (long bytes = 0; until < unread.size() && bytes < 2L * BATCH_BYTES; until++) {
        bytes += bytesOf(unread.get(until));
      }
      store(unread.subList(from, until));
    }
    unread.clear();
    heldRecords = 0;
    heldBytes = 0;
  }

  /** Whether it keeps records unstored until one has a value. None may be committed then. */
  boolean holdsRecords() {
    return heldRecords > 0;
  }

  SeenValues seen() {
    return seen;
  }

  private void store(List<ConsumerRecord<byte[], byte[]>> taken) {
    BatchStore.Stored batch = store.store(taken);
    List<RecordWriter.Outcome> outcomes = batch.outcomes();
    long storedNow = outcomes.stream().mapToLong(RecordWriter.Outcome::stored).sum();
    stored += storedNow;
    long erasedNow = outcomes.stream().mapToLong(RecordWriter.Outcome::erased).sum();
    erased += erasedNow;
    expired += outcomes.stream().mapToLong(RecordWriter.Outcome::expired).sum();
    int[] rows = new int[outcomes.size()];
    for (int at = 0; at < taken.size(); at++) {
      Parsed parsed = batch.records().get(at);
      var refusals = new ArrayList<String>(0);
      for (int share = 0; share < rows.length; share++) {
        int from = rows[share];
        rows[share] += parsed.shares().get(share).rows().size();
        refusals.addAll(outcomes.get(share).refusals(from, rows[share]));
      }
      passedOver += parsed.passedOver();
      countValues(parsed);
      count(taken.get(at), batch.reader(), parsed, refusals, storedNow + erasedNow == 0);
    }
  }

  /** Returns once the bad records so far are on disk. */
  void keepBadRecords() throws IOException {
    deadLetters.keep();
  }

  /** Returns once no move of their file can lose those that were kept. */
  void secureBadRecords() throws IOException {
    deadLetters.outwaitMove();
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
    if (!values.fault().isEmpty()) {
      Progress.say("warning: " + values.fault());
    }
    if (badRecords > 0) {
      Progress.say("The bad records are kept in " + deadLetters.file() + ".");
    }
    System.out.println("Ingested " + counts() + ".");
  }

  private void countValues(Parsed record) {
    values.add(record);
    if (record.goodRows() > 0 && ++goodRecords == VALUELESS_RECORDS && !values.fault().isEmpty()) {
      Progress.say("warning: in " + Progress.count(goodRecords, "record") + ", " + values.fault());
    }
  }

  private void count(
      ConsumerRecord<byte[], byte[]> record,
      RecordReader reader,
      Parsed parsed,
      List<String> refusals,
      boolean allExpired) {
    long goodRows = parsed.readings() - refusals.size();
    long badRows = parsed.rejected() + refusals.size();
    boolean mostlyBad = badRows > goodRows;
    if (!mostlyBad && goodRows > 0) {
      if (allExpired) {
        badRatio.expired(record.timestamp() >= startMillis);
      } else {
        badRatio.good();
      }
    }
    boolean isUnread = false;
    if (badRows == 0 && goodRows == 0 && parsed.goodRows() > 0) {
      badRatio.valueless(seen.lacksField(parsed));
      isUnread =
          !reader.isEmptyReport(parsed) && store.form().mayLack().size() < parsed.shares().size();
    }
    // An event of another kind has no bad row, but is kept too.
    if (parsed.errors().isEmpty() && refusals.isEmpty() && !isUnread) {
      return;
    }
    String cause =
        ReadOptions.withFlags(
                parsed.errors().isEmpty()
                    ? (isUnread ? UNREAD : refusals.getFirst())
                    : parsed.errors().getFirst().message())
            // The option would take the first reading of each record that has no title.
            .replace(
                "if it is a title, give",
                "only if every record has such a title above its readings, give");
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
    return Progress.count(stored, "reading")
        + " from "
        + Progress.count(records, "record")
        + "; "
        + Progress.count(badRecords, "bad record")
        + Uploader.unstoredNote(expired, erased)
        + values.note()
        + (passedOver == 0 ? "" : "; " + ReadOptions.passedOver(passedOver));
  }
}
