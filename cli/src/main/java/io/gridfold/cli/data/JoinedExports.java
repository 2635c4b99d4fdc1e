package io.gridfold.cli.data;

import io.gridfold.input.export.ExportStart;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the tags of exports to JSON that are joined, where no header shows that a later one has
 * more. It looks at a line only if its keys are new. One thread uses it.
 */
final class JoinedExports extends FilterInputStream {
  /** Exports have far fewer sets of keys, and other text behind one may have any number. */
  private static final int MOST_SHAPES = 1000;

  private final Set<String> tags = new LinkedHashSet<>();
  private final Set<Long> shapes = new HashSet<>();
  private final byte[] line = new byte[ExportStart.BYTES];
  private int size;
  private boolean inKey;

  /** A hash of the line's keys. */
  private long shape;

  JoinedExports(InputStream json) {
    super(json);
  }

  /** Those in all that has been read. */
  List<String> tags() {
    return List.copyOf(tags);
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int read = in.read(into, offset, length);
    for (int at = offset; at < offset + read; at++) {
      if (into[at] == '\n') {
        endLine();
      } else if (size < line.length) {
        inKey = into[at] == '"' ? size > 0 && line[size - 1] == ',' : inKey;
        shape = inKey ? 257 * shape + into[at] : shape;
        line[size++] = into[at];
      }
    }
    return read;
  }

  private void endLine() {
    if (shapes.size() < MOST_SHAPES && shapes.add(shape)) {
      tags.addAll(ExportStart.tags(Arrays.copyOf(line, size)));
    }
    size = 0;
    shape = 0;
    inKey = false;
  }
}
