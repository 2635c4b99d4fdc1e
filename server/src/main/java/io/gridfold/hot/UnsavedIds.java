package io.gridfold.hot;

import java.util.List;
import java.util.stream.Stream;

/**
 * The ids that the {@link UnsavedSensors} name. A feed whose ids never come again must be given a
 * new table now and then, so a slab's codes run on from one table to the next. Immutable.
 */
record UnsavedIds(List<Span> spans) {
  static final UnsavedIds NONE = new UnsavedIds(List.of());

  /** One table, which serves some of the bins before one. */
  record Span(int firstCode, SensorIds ids, int endBin) {}

  /** Adds a table, or the same one after it has grown. */
  UnsavedIds with(Span last) {
    return new UnsavedIds(
        Stream.concat(
                spans.stream().filter(span -> span.firstCode < last.firstCode), Stream.of(last))
            .toList());
  }

  /** Those that the bins from one on need. */
  UnsavedIds from(int bin) {
    return new UnsavedIds(spans.stream().filter(span -> span.endBin > bin).toList());
  }

  int firstCode() {
    return spans.isEmpty() ? 0 : spans.getFirst().firstCode;
  }

  int endCode() {
    return spans.isEmpty() ? 0 : spans.getLast().firstCode + spans.getLast().ids.size();
  }

  int size() {
    return endCode() - firstCode();
  }

  long textBytes() {
    return spans.stream().mapToLong(span -> span.ids.offsets()[span.ids.size()]).sum();
  }

  /** Copies a code's id, and returns its length. */
  int read(int code, byte[] into, int at) {
    int index = spans.size() - 1;
    while (code < spans.get(index).firstCode) {
      index--;
    }
    SensorIds ids = spans.get(index).ids;
    int own = code - spans.get(index).firstCode;
    int length = ids.offsets()[own + 1] - ids.offsets()[own];
    System.arraycopy(ids.text(), ids.offsets()[own], into, at, length);
    return length;
  }
}
