package io.gridfold.reading;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** Rows out of a store, and by which cut each had been stored. */
public record StoredRows(Rows rows, Cuts cuts) {
  public static final StoredRows NONE = of(Rows.NONE, 0);

  public static StoredRows of(Rows rows, long cut) {
    return new StoredRows(rows, Cuts.of(cut, rows.size()));
  }

  /** Gives each of some batches its cuts. */
  public static Iterator<StoredRows> of(Iterator<Rows> batches, Function<Rows, StoredRows> label) {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return batches.hasNext();
      }

      @Override
      public StoredRows next() {
        return label.apply(batches.next());
      }
    };
  }

  /** Those of the rows that pass a test, which sees each number once, in order. */
  public StoredRows keep(IntPredicate test) {
    var kept = new RowsBuilder(0);
    var keptCuts = new Cuts.Builder();
    for (int row = 0; row < rows.size(); row++) {
      if (test.test(row)) {
        kept.add(rows, row);
        keptCuts.add(cuts.ofRow(row), 1);
      }
    }
    return new StoredRows(kept.build(), keptCuts.build());
  }

  /** For another node. These bytes are never stored. */
  public byte[] encode() {
    byte[] body = RowsCodec.encode(rows);
    int stretches = cuts.stretches();
    var out =
        ByteBuffer.allocate(Integer.BYTES + stretches * (Long.BYTES + Integer.BYTES) + body.length);
    out.putInt(stretches);
    for (int stretch = 0; stretch < stretches; stretch++) {
      out.putLong(cuts.cut(stretch)).putInt(cuts.rows(stretch));
    }
    return out.put(body).array();
  }

  public static StoredRows decode(byte[] bytes) {
    var in = ByteBuffer.wrap(bytes);
    var cuts = new Cuts.Builder();
    for (int left = in.getInt(); left > 0; left--) {
      cuts.add(in.getLong(), in.getInt());
    }
    return new StoredRows(
        RowsCodec.decode(Arrays.copyOfRange(bytes, in.position(), bytes.length)), cuts.build());
  }
}
