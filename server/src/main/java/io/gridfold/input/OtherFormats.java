package io.gridfold.input;

import io.gridfold.input.export.Backup;
import io.gridfold.input.export.CsvExport;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.text.BadInputException;
import java.nio.charset.StandardCharsets;

/** Names the files that are sent by mistake, from their first bytes. */
final class OtherFormats {

  private static final String UNPACK = "; unpack it first";
  private static final String CONVERT = "; save it as CSV or JSON first";

  /** Each holds a control character, a byte that is not UTF-8, or words that no row starts with. */
  private static final Mark[] MARKS = {
    new Mark(0, "\037\213", "gzip data; unpack it, or send it with Content-Encoding: gzip"),
    new Mark(0, "PK\003\004", "a zip file or an Excel workbook; unpack it, or save it as CSV"),
    new Mark(0, "(\265/\375", "Zstandard data" + UNPACK),
    new Mark(4, "1AY&SY", "bzip2 data" + UNPACK),
    new Mark(0, "\3757zXZ", "xz data" + UNPACK),
    new Mark(0, "7z\274\257", "a 7z archive" + UNPACK),
    new Mark(257, "ustar\0", "a tar archive" + UNPACK),
    new Mark(257, "ustar  \0", "a tar archive" + UNPACK),
    new Mark(
        0, "PAR1\025", "a Parquet file; give its name to `gridfold import`, with no pipe or gzip"),
    new Mark(0, "ARROW1\0", "an Arrow file" + CONVERT),
    new Mark(0, "Obj\001", "an Avro file" + CONVERT),
    new Mark(0, "\320\317\021\340", "an Excel workbook" + CONVERT),
    new Mark(0, "SQLite format 3\0", "an SQLite or GeoPackage file" + CONVERT),
    new Mark(0, "<?xml ", "XML" + CONVERT),
    new Mark(0, Backup.MAGIC, "a Gridfold backup; load it with `gridfold restore`")
  };

  /** No mark reaches further. */
  private static final int HEAD_BYTES = 272;

  private record Mark(int offset, String bytes, String name) {}

  private OtherFormats() {}

  /** Throws {@link BadInputException} if an input that starts so is not text in its format. */
  static void refuse(InputFormat format, byte[] head) {
    var start = new String(head, 0, Math.min(head.length, HEAD_BYTES), StandardCharsets.ISO_8859_1);
    // An export's sensors may spell any mark.
    if (start.startsWith(CsvExport.HEADER)) {
      return;
    }
    for (Mark mark : MARKS) {
      if (start.startsWith(mark.bytes, mark.offset)) {
        throw new BadInputException("this is " + mark.name);
      }
    }
    if (head.length < 4 || format == InputFormat.JSON || format == InputFormat.GEOJSON) {
      return;
    }
    boolean unmarked =
        (head[0] > 0 && head[1] == 0 && head[2] > 0 && head[3] == 0)
            || (head[0] == 0 && head[1] > 0 && head[2] == 0 && head[3] > 0);
    boolean marked = head[0] + head[1] == (byte) 0xff + (byte) 0xfe && head[0] < 0 && head[1] < 0;
    if (unmarked || (marked && format != InputFormat.CSV)) {
      throw new BadInputException("this is UTF-16 text; save it with the UTF-8 encoding");
    }
  }
}
