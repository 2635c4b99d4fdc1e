package io.gridfold.input.row;

import static io.gridfold.input.row.InputFormat.LINE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.Input;
import io.gridfold.input.Inputs;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Measurements;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuantityTest {
  private static final Measurements VEHICLES = Measurements.declaring(List.of("cars", "trucks"));

  @ParameterizedTest
  @CsvSource({"value, on_error=fail", "speed, on_error=fail", "x, value=x", "x, constant=1"})
  void aLineOfAnUndeclaredMeasurementIsBadWhateverItsFieldIs(String field, String option) {
    String good = (line("cars", field) + line("Trucks", field)).repeat(2);
    String text = good + line("wind", field) + line("speed", field) + good;
    var fault = assertThrows(BadInputException.class, () -> parse(VEHICLES, text, option));
    assertEquals(5, fault.line());
    assertTrue(
        fault.reason().endsWith("gridfold measurements speed cars trucks wind"), fault.reason());
    Parsed parsed = parse(VEHICLES, text, option, "on_error=skip");
    assertEquals(8, parsed.rows().size());
    assertEquals("cars,trucks", parsed.shares().getFirst().quantity());
  }

  @Test
  void withNoDeclarationNoSuchLineCanBeSkipped() {
    String text = line("speed", "value").repeat(2) + line("cars", "value");
    for (Measurements known : Arrays.asList(null, Measurements.of("", "speed"))) {
      assertEquals(
          3,
          assertThrows(BadInputException.class, () -> parse(known, text, "on_error=skip")).line());
    }
  }

  @Test
  void moreThanADatasetCanListPassOnlyForAny() {
    String text =
        IntStream.range(0, 40)
            .mapToObj(car -> line("car" + car, "value"))
            .collect(Collectors.joining());
    Parsed parsed = parse(Measurements.ALL, text);
    assertEquals(40, parsed.rows().size());
    assertEquals(Measurements.ANY, parsed.shares().getFirst().quantity());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "cars|=cars",
        "cars,vans|=cars,vans",
        "Speed|speed",
        "cars,Speed|cars,speed",
        "?cars|speed",
        "*cars,+vans|speed",
        "''|speed"
      })
  void whatTheLastReleaseSettledIsDeclaredUnlessAFieldMayHaveNamedIt(String saved, String now) {
    assertEquals(now, Measurements.of(saved, "Speed").text());
    assertEquals(now, Measurements.of(now, "Speed").text());
  }

  @Test
  void aBadLineSettlesNothing() {
    String text = line("coolant", "value").replace("lat=1", "lat=91") + line("Cars", "value");
    assertEquals("cars", parse(null, text, "on_error=skip").shares().getFirst().quantity());
  }

  @Test
  void anyMeasurementFitsInAHeader() {
    for (String name : List.of("Łódź", "a\\ b;\\ tags=1", "x".repeat(9_000))) {
      String quantity = parse(null, line(name, "value").repeat(3)).shares().getFirst().quantity();
      assertNotEquals(
          quantity, parse(null, line(name + "2", "value")).shares().getFirst().quantity());
      assertEquals(quantity, Quantity.in(Quantity.addTo("text/csv", quantity) + "; dataset=1"));
      assertEquals(List.of(quantity), Measurements.declaring(List.of(quantity)).names());
    }
  }

  private static Parsed parse(Measurements known, String text, String... options) {
    var parameters = new HashMap<String, String>();
    Stream.of(options)
        .map(option -> option.split("=", 2))
        .forEach(pair -> parameters.put(pair[0], pair[1]));
    return Input.parse(
        LINE,
        InputOptions.of(parameters).forDataset("speed", known),
        Inputs.utf8(text),
        1_799_136_000_000L);
  }

  private static String line(String measurement, String field) {
    return measurement + ",id=a lat=1,lon=2," + field + "=3 1799136000000000000\n";
  }
}
