package io.gridfold.input.row;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.row.InputFormat.LINE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.gridfold.input.Inputs;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuantityTest {
  @Test
  void aLineOfAnotherQuantityIsBad() {
    for (String speed :
        List.of(line("cars", "value"), line("cars", "speed"), line("speed", "value"))) {
      String text = speed.repeat(3) + line("coolant", "value") + speed;
      assertRefused(4, "its own dataset", LINE, text);
      assertEquals(4, parse(text, "on_error=skip").rows().size());
      assertRefused(3, "its own dataset", LINE, line("coolant", "value").repeat(2) + speed);
    }
  }

  @Test
  void measurementsMayDifferIfAFieldOrAnOptionSaysWhatTheValueIs() {
    assertEquals(
        "speed",
        parse(line("cars", "speed") + line("trucks", "value=1,Speed") + line("SPEED", "value"))
            .quantity());
    assertEquals(
        Quantity.UNNAMED,
        parse(line("cars", "value") + line("trucks", "value"), "value=value").quantity());
    assertEquals(
        Quantity.UNNAMED, parse(line("cars", "x") + line("trucks", "x"), "constant=1").quantity());
  }

  @Test
  void aBadLineSettlesNothing() {
    String text = line("coolant", "value").replace("lat=1", "lat=91") + line("Cars", "value");
    assertEquals("cars", parse(text, "on_error=skip").quantity());
  }

  @Test
  void anyMeasurementFitsInAHeader() {
    for (String name : List.of("Łódź", "a\\ b;\\ tags=1", "x".repeat(9_000))) {
      String quantity = parse(line(name, "value").repeat(3)).quantity();
      assertNotEquals(quantity, parse(line(name + "2", "value")).quantity());
      assertEquals(quantity, Quantity.in(Quantity.addTo("text/csv", quantity) + "; dataset=1"));
    }
  }

  private static Parsed parse(String text, String... options) {
    return Inputs.parse(LINE, Inputs.utf8(text), options);
  }

  private static String line(String measurement, String field) {
    return measurement + ",id=a lat=1,lon=2," + field + "=3 1799136000000000000\n";
  }
}
