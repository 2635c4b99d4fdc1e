package io.gridfold.hot.search;

import io.gridfold.hot.slab.Slab;
import io.gridfold.walk.Axis;

/** The spans of a question that are walked in a slab together. One thread uses it at a time. */
final class SlabSpans {
  static final int MOST = 32;
  static final int NONE = -1;

  /** Their edges, and the same in milliseconds since the slab began, cut down to its times. */
  final long[] edges = new long[MOST + 1];

  final int[] offsets = new int[MOST + 1];
  int size;

  /** One of them that is left out, or else a number outside their range. */
  int leftOut;

  /** Takes as many as it can from one on that begin within the slab. */
  void take(Slab.View view, Axis times, int first, int unwanted) {
    size = 0;
    while (size < MOST && times.begins(first + size, view.untilMillis())) {
      size++;
    }
    for (int edge = 0; edge <= size; edge++) {
      edges[edge] = times.edge(first + edge);
      offsets[edge] = view.offset(edges[edge]);
    }
    leftOut = unwanted - first;
  }

  /** Whether a span is wanted, and has some of the slab's times. */
  boolean wants(int span) {
    return offsets[span] < offsets[span + 1] && span != leftOut;
  }

  /** The end of the run of wanted spans that begins at one. */
  int endOfRun(int first) {
    return leftOut >= first ? Math.min(leftOut, size) : size;
  }
}
