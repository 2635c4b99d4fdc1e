package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Declaration;
import io.gridfold.cli.data.Target;
import io.gridfold.client.GridfoldException;
import io.gridfold.input.row.Parsed;
import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;

/**
 * Stores a batch of records in one known dataset, with all the tags that it has declared by then.
 * One thread uses it.
 */
record BatchStore(Target target, RecordForm form, RecordWriter writer) {
  /** Each record as it was read, and what became of all their rows. */
  record Stored(List<Parsed> records, RecordWriter.Outcome outcome) {}

  Stored store(List<byte[]> values) {
    // Asked after the records came, so that no name which was declared before them is called bad.
    target.refresh();
    while (true) {
      Declaration declared = target.declaration();
      try {
        Stored stored = store(values, declared);
        if (declared.exists() || stored.outcome.stored() + stored.outcome.expired() == 0) {
          return stored;
        }
        // The offsets will name a dataset, and only a write for that one shows that it has the
        // rows.
        target.refreshOnceMade();
      } catch (GridfoldException refusal) {
        writer.abandon();
        if (!target.refresh()) {
          throw refusal;
        }
      }
    }
  }

  private Stored store(List<byte[]> values, Declaration declared) {
    var reader = form.reader(declared.tags());
    long nowMillis = System.currentTimeMillis();
    writer.writeFor(declared);
    var records = new ArrayList<Parsed>(values.size());
    var refusals = new HashMap<String, Optional<String>>();
    for (byte[] value : values) {
      Parsed read = reader.read(value, nowMillis);
      records.add(
          refusals
              .computeIfAbsent(read.quantity(), writer::refusalOf)
              .map(cause -> refused(read, cause))
              .orElse(read));
      writer.add(records.getLast().rows());
    }
    return new Stored(records, writer.flush());
  }

  private static Parsed refused(Parsed record, String cause) {
    return new Parsed(
        Rows.NONE,
        record.rejected() + record.rows().size(),
        List.of(new Parsed.BadRow(1, cause)),
        record.passedOver());
  }
}
