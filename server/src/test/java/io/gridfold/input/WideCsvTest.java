package io.gridfold.input;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.read;
import static io.gridfold.input.row.InputFormat.CSV;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A line of very many cells costs little more than its text. */
class WideCsvTest {
  private static final String HEAD = "sensor,time,lat,lon,value";
  private static final String ROW = "car,2024-03-05T08:01:00Z,52.2,13.4,20";
  private static final int MORE_COLUMNS = 16_384 - 5;
  private static final String WIDEST_HEAD = HEAD + ",x".repeat(MORE_COLUMNS) + "\n";

  @Test
  void aHeaderMayBeAsWideAsASpreadsheet() {
    String row = ROW + ",".repeat(MORE_COLUMNS) + "\n";
    assertEquals(2, read(CSV, WIDEST_HEAD + row + WIDEST_HEAD + row).size());
    assertEquals(1, read(CSV, WIDEST_HEAD.replace("sensor", "\"sensor\"") + row).size());
    assertRefused(1, "16384 columns", CSV, "x," + WIDEST_HEAD + "," + row);
    assertRefused(3, "second header", CSV, WIDEST_HEAD + row + WIDEST_HEAD.strip() + ",x\n" + row);
  }

  @Test
  void aWiderRowIsJudgedLikeAnyOther() {
    String wide = ROW + ",a".repeat(20_000) + "\n";
    assertEquals(2, read(CSV, wide + wide, "columns=" + HEAD + ",...").size());
    assertRefused(1, "20005 cells", CSV, wide + wide, "columns=" + HEAD);
    assertRefused(2, "20005 cells", CSV, HEAD + "\n" + wide);
    assertEquals(1, read(CSV, HEAD + "\n" + wide + ROW, "on_error=skip").size());
  }

  /** The limit only parts a second from the many minutes that quadratic work would take. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void theWorkForANoteDoesNotGrowWithTheColumns() {
    String notes = ROW + ",\"\n\"".repeat(MORE_COLUMNS) + "\n";
    assertEquals(40, read(CSV, WIDEST_HEAD + notes.repeat(40)).size());
  }

  @Test
  void cellsPastTheLimitTakeNoMemoryOfTheirOwn() {
    for (String shape :
        List.of(
            HEAD + "\n" + ROW + "\ntime,lat%s\n",
            HEAD + "%s\n" + ROW,
            "title%s\n" + HEAD + "\n" + ROW,
            HEAD + ",note\n" + ROW + ",\"a%s\nb\"")) {
      long many = allocated(shape.formatted(",a".repeat(500_000)));
      long few = allocated(shape.formatted(("," + "a".repeat(49)).repeat(20_000)));
      assertTrue(many < 1.3 * few, many + " bytes against " + few + " for " + shape);
    }
  }

  private static long allocated(String csv) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    byte[] body = Inputs.utf8(csv);
    long before = threads.getCurrentThreadAllocatedBytes();
    try {
      Input.parse(CSV, InputOptions.DEFAULTS, body, Inputs.NOW);
    } catch (BadInputException _) {
      // Only the cost counts here.
    }
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
