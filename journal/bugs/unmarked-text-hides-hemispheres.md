# Unmarked text in Parquet hid hemispheres

**Found by** an independent test with real files and public reports.

**How it showed.** A reading from 33.45 S, 70.66 W was stored in the north and east.

**Cause.** Only columns marked as STRING were searched for the letters.

**Fix.** `ColumnText.isText` also takes enums and unmarked bytes, of any or of a fixed length. A long cell of an unread column is not decoded, since it may be a shape.
Text of a fixed length loses the NULs that pad it, which had also made `ab` two sensors.

**Not chosen.** Three leads nearby stay as they are, since the file says just what is stored: a decimal id keeps its zeros, a duration is a plain integer in Parquet,
and a timestamp in 1970 is a valid time.

**Cost.** Unread binary columns, such as geometries, are now decompressed, unless `--hemispheres none` is given. A padded sensor that was imported before has another name now.

**Test.** `ParquetTest.aDoubtfulTableIsRefusedWithItsCause`, with `textOfAFixedLengthLosesItsPadding`. It failed without the fix. The case that first showed the bug now passes on a real node.
