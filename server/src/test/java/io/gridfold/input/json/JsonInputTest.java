package io.gridfold.input.json;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.read;
import static io.gridfold.input.row.InputFormat.JSON;
import static io.gridfold.input.row.InputFormat.NDJSON;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.Input;
import io.gridfold.input.Inputs;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.InputLimits;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonInputTest {
  private static final String ROW =
      "{\"sensor\":7,\"time\":1799136000250,\"lat\":52.52,\"lon\":-13.4,\"value\":47.5}";
  private static final String CLEAN = "7 2027-01-05T08:00:00.250Z 525200000 -134000000 47500000";

  @Test
  void arraysAndLinesReadAlike() {
    String other =
        "{\"timestamp\":false,\"x\":{\"lat\":[1]},\"Value\":\"4.75e1\",\"lng\":-13.4,"
            + "\"Latitude\":\"52.52\",\"time\":\"2027-01-05T08:00:00.25Z\",\"sensor\":\"7\"}";
    assertEquals(List.of(CLEAN, CLEAN), read(JSON, "\ufeff [" + ROW + ",\n" + other + "]\n"));
    assertEquals(List.of(CLEAN, CLEAN), read(NDJSON, "\ufeff" + ROW + "\r\n\r\n" + other));
    assertEquals(List.of(), read(JSON, "[]"));
    assertEquals(List.of(), read(JSON, ""));
    assertEquals(List.of(), read(NDJSON, "\n"));
  }

  @Test
  void everyLineEndGivesTheSameRowsAndLineNumbers() {
    for (String end : List.of("\n", "\r\n", "\r")) {
      // Over a buffer's length, and shifted so that a CRLF comes to lie across two buffers.
      for (int shift = 0; shift < ROW.length() + 4; shift++) {
        String lines = " ".repeat(shift) + (ROW + end + end).repeat(1_000);
        assertEquals(Collections.nCopies(1_000, CLEAN), read(NDJSON, lines));
        assertRefused(2_001, "JSON object", NDJSON, lines + "[1]" + end);
      }
    }
  }

  @Test
  void jsonUnderACommentIsNotTakenForAHeaderThatLacksColumns() {
    assertRefused(2, "this is JSON", InputFormat.CSV, "// saved today\n[" + ROW + "]");
    assertRefused(2, "this is JSON", InputFormat.CSV, "# saved today\n" + ROW + "\n" + ROW);
  }

  @Test
  void aTitleInBracesIsNotTakenForJson() {
    assertRefused(2, "value", InputFormat.CSV, "{North depot}\nsensor,time,lat,lon\n");
  }

  @Test
  void numbersNeverPassThroughADouble() {
    String row = ROW.replace(":7", ":18446744073709551615").replace("47.5", "999999999999.000001");
    assertEquals(
        List.of(
            "18446744073709551615 2027-01-05T08:00:00.250Z 525200000 -134000000 999999999999000001"),
        read(NDJSON, row));
  }

  @Test
  void optionsApplyAndNoQuoteComesOffASensor() {
    String row = ROW.replace("\"sensor\":7", "\"id\":\"'=7\"").replace("value", "other");
    assertEquals(List.of("'=" + CLEAN), read(NDJSON, row, "sensor=id", "constant=47.5"));
  }

  @Test
  void aBadRowGivesItsNumberAndCause() {
    for (String[] fault :
        new String[][] {
          {"not 7.0", ROW.replace(":7", ":7.0")},
          {"not null", ROW.replace("47.5", "null")},
          {"object or array", ROW.replace("47.5", "[47.5]")},
          {"value=NAME", ROW.replace("value", "speed")},
          {"two keys", ROW.replace("}", ",\"lat\":1}")},
          {"not valid text", ROW.replace(":7", ":\"\\ud800\"")},
          {"JSON object", "[1]"},
          {"Non-standard token 'NaN'", ROW.replace("47.5", "NaN")},
          {"not valid JSON", "{\"sensor\":}"},
          {"limit", "{\"x\":" + "[".repeat(100_000)},
        }) {
      assertRefused(2, fault[0], JSON, "[" + ROW + ",\n\n" + fault[1] + "]");
      assertRefused(3, fault[0], NDJSON, ROW + "\n\n" + fault[1]);
    }
    assertRefused(0, "array of objects", JSON, "7");
    assertRefused(2, "not valid JSON", JSON, "[" + ROW, "on_error=skip");
    assertRefused(2, "more follows", JSON, "[" + ROW + "][" + ROW + "]");
    assertRefused(1, "nothing else", NDJSON, ROW + ROW);
    assertRefused(2, "1 MiB", NDJSON, ROW + "\n" + " ".repeat(InputLimits.MAX_LINE_CHARS + 1));
  }

  @Test
  void utf16LinesAreRefusedAndNotReadAByteOff() {
    String lines = "\ufeff" + (ROW.replace(":7", ":\"Łódź\"") + "\n").repeat(2);
    byte[] body = lines.getBytes(StandardCharsets.UTF_16LE);
    var refusal =
        assertThrows(BadInputException.class, () -> Inputs.parse(NDJSON, body, "on_error=skip"));
    assertTrue(refusal.getMessage().contains("UTF-8"));
  }

  @Test
  void aFileMaySkipMoreBrokenLinesThanARequest() {
    byte[] body = Inputs.utf8("{\n".repeat(InputLimits.MAX_BROKEN_LINES + 1) + ROW);
    Parsed parsed = Input.parse(NDJSON, Inputs.options("on_error=skip"), body, Inputs.NOW);
    assertEquals(List.of(CLEAN), Inputs.show(parsed.rows()));
  }

  @Test
  void aBrokenLineSpoilsNoOther() {
    String body =
        "{\"lat\":99,\"x\":\"open\n" + ROW + "\n" + ROW.replace("52.52", "99") + "\n" + ROW;
    Parsed parsed = Inputs.parse(NDJSON, Inputs.utf8(body), "on_error=skip");
    assertEquals(List.of(CLEAN, CLEAN), Inputs.show(parsed.rows()));
    assertEquals(List.of(1L, 3L), parsed.errors().stream().map(Parsed.BadRow::line).toList());
  }
}
