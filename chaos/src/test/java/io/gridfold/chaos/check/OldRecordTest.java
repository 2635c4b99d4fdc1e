package io.gridfold.chaos.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.chaos.history.History;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A record names its rows by seeds, so they must come out as they did when it was written. */
class OldRecordTest {
  @Test
  void aRecordOfFormatTwoStillPasses() throws Exception {
    Path record = Path.of(getClass().getResource("/format-2.jsonl.gz").toURI());
    Verdict verdict = Checker.check(History.read(record));
    assertEquals(Set.of(), verdict.broken());
    assertTrue(verdict.counted(DatasetCheck.EXPLAINED) > 50);
  }
}
