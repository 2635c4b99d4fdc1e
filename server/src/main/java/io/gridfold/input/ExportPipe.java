package io.gridfold.input;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/**
 * Input from a pipe, which cannot say that its writer failed. A node that is killed cannot mark its
 * export as broken, but a whole export ends with a line end, and a part almost never does. So text
 * that is spelled exactly as an export must end with one. One thread uses it.
 */
public final class ExportPipe extends InputStream {
  /** Less than this is too little to tell who wrote it. */
  static final int HEAD_BYTES = 4096;

  private static final String NUMBER = ",-?\\d++(?:\\.\\d++(?<!0))?";
  private static final Pattern EXPORT =
      Pattern.compile(
          new String(CsvExport.header(), StandardCharsets.ISO_8859_1)
              + ("(?:.+,[\\d-]{10}T[\\d:]{8}\\.\\d{3}Z" + NUMBER.repeat(3) + "\n)++.*"),
          Pattern.UNIX_LINES);

  private final InputStream in;
  private final StringBuilder head = new StringBuilder();
  private byte last;

  public ExportPipe(InputStream in) {
    this.in = in;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = in.read(into, offset, length);
    if (count > 0) {
      int wanted = Math.min(count, HEAD_BYTES - head.length());
      head.append(new String(into, offset, wanted, StandardCharsets.ISO_8859_1));
      last = into[offset + count - 1];
    } else if (count < 0
        && last != '\n'
        && head.length() == HEAD_BYTES
        && EXPORT.matcher(head).matches()) {
      throw new IOException(
          "it is an export that broke off, since its last line has no line end; export again");
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
