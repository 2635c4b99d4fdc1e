package io.gridfold.cli.kafka;

import io.gridfold.cli.binary.Origin;
import io.gridfold.cli.binary.SoundRecordException;
import io.gridfold.cli.data.Declaration;
import io.gridfold.cli.data.Target;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.input.row.Parsed;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Stores a batch of records in some known datasets, with all the tags that they have declared by
 * then. Its lists have an element for each dataset. One thread uses it.
 */
record BatchStore(Holdings holdings, RecordForm form, List<RecordWriter> writers)
    implements AutoCloseable {
  /**
   * Each record as it was read, and what became of all their rows in each dataset.
   *
   * @param refusal why a dataset took none of some record's lines, if so
   */
  record Stored(
      RecordReader reader,
      List<Parsed> records,
      List<RecordWriter.Outcome> outcomes,
      @Nullable String refusal) {}

  BatchStore(Holdings holdings, RecordForm form, Gridfold cluster) {
    this(
        holdings,
        form,
        form.datasets().stream().map(name -> new RecordWriter(cluster, name)).toList());
  }

  /** Reads the records that may give false zeros, only to see which values they have. */
  void preview(List<ConsumerRecord<byte[], byte[]>> records) {
    SeenValues seen = holdings.values();
    RecordReader reader = null;
    long nowMillis = System.currentTimeMillis();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (seen.mayGiveFalseZeros(record.topic())) {
        if (reader == null) {
          holdings.targets().forEach(Target::refresh);
          reader = form.reader(holdings.targets(), true);
        }
        seen.add(record.topic(), read(reader, record, nowMillis));
      }
    }
  }

  Stored store(List<ConsumerRecord<byte[], byte[]>> records) {
    List<Target> targets = holdings.targets();
    if (form.keys() instanceof KeySensor keys && !form.keepsGoing()) {
      keys.requireText(records);
    }
    // Asked after the records came, so that no name which was declared before them is called bad.
    targets.forEach(Target::refresh);
    for (boolean offers = true, isFirst = true; ; isFirst = false) {
      List<Declaration> declared = targets.stream().map(Target::declaration).toList();
      holdings.history().begin();
      try {
        Stored stored = store(records, declared, form.reader(targets, offers), isFirst);
        boolean madeOne = false;
        for (int at = 0; at < targets.size(); at++) {
          RecordWriter.Outcome outcome = stored.outcomes.get(at);
          if (!declared.get(at).exists() && outcome.stored() + outcome.expired() > 0) {
            // The offsets will name a dataset, and only a write for that one shows that it has the
            // rows.
            targets.get(at).refreshOnceMade();
            madeOne = true;
          }
        }
        if (stored.refusal != null && offers) {
          // A node refuses a whole record. Read by what the datasets take now, it has bad lines.
          targets.forEach(Target::refresh);
          offers = false;
        } else if (!madeOne) {
          requireJudged(stored, declared);
          if (holdings.history().advance()) {
            return stored;
          }
        }
      } catch (GridfoldException refusal) {
        writers.forEach(RecordWriter::abandon);
        if (targets.stream().filter(Target::refresh).toList().isEmpty()) {
          throw refusal;
        }
      }
    }
  }

  /** Until a dataset exists, nothing says which of a record's measurements is the stray one. */
  private void requireJudged(Stored stored, List<Declaration> declared) {
    if (stored.refusal != null
        && !form.keepsGoing()
        && !declared.stream().allMatch(Declaration::exists)) {
      throw new IllegalStateException(
          "stopped without committing a record, since " + stored.refusal);
    }
  }

  private Stored store(
      List<ConsumerRecord<byte[], byte[]>> records,
      List<Declaration> declared,
      RecordReader reader,
      boolean isFirst) {
    long nowMillis = System.currentTimeMillis();
    for (int at = 0; at < writers.size(); at++) {
      writers.get(at).writeFor(declared.get(at));
    }
    var all = new ArrayList<Parsed>(records.size());
    String refusal = null;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      Parsed read = read(reader, record, nowMillis);
      if (isFirst) {
        holdings.values().add(record.topic(), read);
      }
      if (form.keys() instanceof KeySensor keys) {
        read = keys.give(record.key(), read);
      }
      if (refusalOf(read) instanceof String cause) {
        refusal = cause;
        read =
            Parsed.bad(
                writers.size(), read.rejected() + read.goodRows(), new Parsed.BadRow(1, cause));
      }
      all.add(read);
      for (int at = 0; at < writers.size(); at++) {
        writers.get(at).add(read.shares().get(at).rows());
      }
    }
    writers.forEach(RecordWriter::sendRest);
    return new Stored(reader, all, writers.stream().map(RecordWriter::flush).toList(), refusal);
  }

  private Parsed read(RecordReader reader, ConsumerRecord<byte[], byte[]> record, long nowMillis) {
    try {
      return reader.read(record.value(), new Origin(record.topic(), record.timestamp()), nowMillis);
    } catch (SoundRecordException e) {
      if (form.keepsGoing()) {
        return reader.bad(e.reason());
      }
      throw new IllegalStateException(
          "stopped without committing the record at %s-%d offset %d, which may be sound: %s. To treat such records as bad, give --keep-going"
              .formatted(record.topic(), record.partition(), record.offset(), e.reason()),
          e);
    }
  }

  /** A measurement that one dataset does not take makes the record bad for all. */
  private @Nullable String refusalOf(Parsed record) {
    for (int at = 0; at < writers.size(); at++) {
      Optional<String> cause = writers.get(at).refusalOf(record.shares().get(at).quantity());
      if (cause.isPresent()) {
        return cause.get();
      }
    }
    return null;
  }

  @Override
  public void close() {
    writers.forEach(RecordWriter::close);
  }
}
