package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Declaration;
import io.gridfold.cli.data.Target;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.input.row.Parsed;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Stores a batch of records in some known datasets, with all the tags that they have declared by
 * then. Its lists have an element for each dataset. One thread uses it.
 */
record BatchStore(List<Target> targets, RecordForm form, List<RecordWriter> writers)
    implements AutoCloseable {
  /** Each record as it was read, and what became of all their rows in each dataset. */
  record Stored(List<Parsed> records, List<RecordWriter.Outcome> outcomes) {}

  BatchStore(List<Target> targets, RecordForm form, Gridfold cluster) {
    this(
        targets,
        form,
        form.datasets().stream().map(name -> new RecordWriter(cluster, name)).toList());
  }

  Stored store(List<ConsumerRecord<byte[], byte[]>> records) {
    // Asked after the records came, so that no name which was declared before them is called bad.
    targets.forEach(Target::refresh);
    while (true) {
      List<Declaration> declared = targets.stream().map(Target::declaration).toList();
      try {
        Stored stored = store(records, declared);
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
        if (!madeOne) {
          return stored;
        }
      } catch (GridfoldException refusal) {
        writers.forEach(RecordWriter::abandon);
        if (targets.stream().filter(Target::refresh).toList().isEmpty()) {
          throw refusal;
        }
      }
    }
  }

  private Stored store(List<ConsumerRecord<byte[], byte[]>> records, List<Declaration> declared) {
    RecordReader reader = form.reader(targets);
    long nowMillis = System.currentTimeMillis();
    for (int at = 0; at < writers.size(); at++) {
      writers.get(at).writeFor(declared.get(at));
    }
    var all = new ArrayList<Parsed>(records.size());
    for (ConsumerRecord<byte[], byte[]> record : records) {
      Parsed read = reader.read(record.value(), nowMillis);
      Parsed taken =
          unlessRefused(form.hasSensorInKey() ? KeySensor.give(record.key(), read) : read);
      all.add(taken);
      for (int at = 0; at < writers.size(); at++) {
        writers.get(at).add(taken.shares().get(at).rows());
      }
    }
    writers.forEach(RecordWriter::sendRest);
    return new Stored(all, writers.stream().map(RecordWriter::flush).toList());
  }

  /** A measurement that one dataset does not take makes the record bad for all. */
  private Parsed unlessRefused(Parsed record) {
    for (int at = 0; at < writers.size(); at++) {
      Optional<String> cause = writers.get(at).refusalOf(record.shares().get(at).quantity());
      if (cause.isPresent()) {
        return Parsed.bad(
            writers.size(),
            record.rejected() + record.goodRows(),
            new Parsed.BadRow(1, cause.get()));
      }
    }
    return record;
  }

  @Override
  public void close() {
    writers.forEach(RecordWriter::close);
  }
}
