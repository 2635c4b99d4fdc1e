package io.gridfold.input;

import static io.gridfold.input.Inputs.assertRefused;

import io.gridfold.input.export.CsvExport;
import io.gridfold.input.row.InputFormat;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class BrokenExportTest {
  private static final String SKIP = "on_error=skip";
  private static final String END = new String(CsvExport.brokenEnd(), StandardCharsets.UTF_8);
  private static final String HEAD = "sensor,time,lat,lon,value";
  private static final String ROW = "ferry,2027-02-03T04:05:06.000Z,48.2,16,98765.4321";
  private static final String OBJECT =
      "{\"sensor\":\"ferry\",\"time\":1801627506000,\"lat\":48.2,\"lon\":16,\"value\":98765.4321}";

  @Test
  void itsEndIsRefusedEvenWhereBadRowsAreSkipped() {
    assertRefused(2, "broke off", InputFormat.CSV, END, SKIP);
    assertRefused(2, "broke off", InputFormat.CSV, END, SKIP, "columns=" + HEAD);
    assertRefused(2, "broke off", InputFormat.CSV, HEAD + END, SKIP);
    assertRefused(3, "broke off", InputFormat.CSV, HEAD + "\n" + ROW + END, SKIP);
    assertRefused(2, "broke off", InputFormat.CSV, HEAD + END + "\n" + HEAD + "\n" + ROW, SKIP);
    assertRefused(2, "broke off", InputFormat.NDJSON, OBJECT + END, SKIP);
    assertRefused(2, "not valid JSON", InputFormat.JSON, "[" + OBJECT + END, SKIP);
  }
}
