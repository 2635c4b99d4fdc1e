package io.gridfold.input;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.input.row.InputFormat;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LimitsTest {
  @ParameterizedTest
  @CsvSource({
    "lat, 90, 90.0000001",
    "lat, -90, -90.0000001",
    "lon, 180, 180.0000001",
    "lon, -180, -180.0000001",
    "value, 999999999999.999999, 1000000000000",
    "value, -999999999999.999999, -1000000000000"
  })
  void theLastUnitIsTakenAndTheNextIsRefused(String field, String last, String next) {
    assertEquals(1, Inputs.read(InputFormat.CSV, csv(field, last)).size());
    Inputs.assertRefused(2, field, InputFormat.CSV, csv(field, next));
  }

  private static String csv(String field, String number) {
    String row =
        Stream.of("lat", "lon", "value")
            .map(each -> each.equals(field) ? number : "1")
            .collect(Collectors.joining(","));
    return "sensor,time,lat,lon,value\ncar,2027-01-05T08:00:00Z," + row + "\n";
  }
}
