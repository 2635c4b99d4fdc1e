package io.gridfold.input;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.read;
import static io.gridfold.input.row.InputFormat.CSV;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files with no header are joined, and one of them has no last line end. */
class GluedRowsTest {
  private static final String COLUMNS = "columns=sensor,time,lat,lon,value";
  private static final String ROW = "17,2024-03-04T08:00:05Z,52.5,13.4,47.5";

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "sensor,time,lat,lon,value 17,2024-03-04T08:00:05Z,52.5,13.4,47.5",
        "sensor,time,lat,lon,value 17;2024-03-04T08:00:05Z;52.5;13.4;47",
        "sensor,time,lat,lon,value,, \"car\",2024-03-04T08:00:05Z,52.5,13.4,47.5,ok,7",
        "sensor,time,lat,lon,value, car,2024-03-04T08:00:05Z,52.5,13.4,47.5,ok",
        "time,lat,lon,value,sensor 1709625660003,52.5,13.4,47.5,b",
        "time,sensor,lat,lon,value 1709625660003,b,52.5,13.4,47.5",
        "lat,lon,time,value,sensor 52.5,13.4,2024-03-04T08:00:05Z,47.5,car2"
      })
  void theLineThatTheyShareIsBad(String columns, String row) {
    for (int glued = 2; glued <= 3; glued++) {
      String csv = row + "\n" + row.repeat(glued) + "\n" + row + "\n";
      assertRefused(2, "no last line end", CSV, csv, "columns=" + columns);
    }
  }

  @Test
  void soIsOneWhoseClockHasItsOwnColumn() {
    String row = "17,05-Mar-2024,08:00:05,52.5,13.4,47.0";
    assertRefused(
        2,
        "no last line end",
        CSV,
        row + "\n" + row + row + "\n",
        "columns=sensor,d,c,lat,lon,value",
        "time=d,c",
        "tz=UTC",
        "time_format=dd-MMM-yyyy HH:mm:ss");
  }

  @Test
  void aSecondPlaceAndTimeInEveryRowIsPassedOverIfListed() {
    String trip = ROW + ",2024-03-04T08:20:00Z,52.6,13.5,12\n";
    assertEquals(
        read(CSV, (ROW + "\n").repeat(3), COLUMNS), read(CSV, trip.repeat(3), COLUMNS + ",,,,"));
    assertRefused(1, "add a comma", CSV, trip.repeat(3), COLUMNS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "time,sensor,lat,lon,value 1709625660003,b,52.5,13.4,47.5",
        "time,sensor,lat,lon,value 1709625660003,b,52.5,13.4,12.222222222222221",
        "time,lat,lon,value,sensor 2024-03-04T08:00:05Z,52.5,13.4,47.5,2024-03-04T08:01:00Z",
        "sensor,lat,lon,value,time 356938035643809,52.5,13.4,47.5,2024-03-04T08:00:05Z"
      })
  void soAreOptionalNumbers(String columns, String row) {
    String ragged = row + "\n" + row + ",1.5,2.5,3.5,4.5\n";
    assertEquals(
        read(CSV, (row + "\n").repeat(2), "columns=" + columns),
        read(CSV, ragged, "columns=" + columns + ",..."));
    assertRefused(2, ",...", CSV, ragged, "columns=" + columns);
  }

  @Test
  void soAreOtherCellsInSomeRows() {
    String ragged = ROW + "\n" + ROW + ",1.5,2.5,3.5,4.5\n" + ROW + "\n" + ROW + ",08:00,a,b,c\n";
    assertEquals(read(CSV, (ROW + "\n").repeat(4), COLUMNS), read(CSV, ragged, COLUMNS + ",..."));
    assertRefused(2, ",...", CSV, ragged, COLUMNS);
  }
}
