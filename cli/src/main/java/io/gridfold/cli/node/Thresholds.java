package io.gridfold.cli.node;

import io.gridfold.env.Tuning;
import io.gridfold.store.StoreSettings;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A node's thresholds, with the operator's changes. A key is a component of {@link Tuning} or
 * {@link StoreSettings} in kebab case. A duration's key drops its unit, which the value gives.
 */
public record Thresholds(Tuning tuning, StoreSettings store) {
  public static Thresholds of(long heapBytes, long hotBytes, Map<String, String> changes) {
    for (String key : changes.keySet()) {
      if (!keys().contains(key)) {
        throw new IllegalArgumentException(
            "there is no threshold '" + key + "'. There are " + String.join(", ", keys()));
      }
    }
    return new Thresholds(
        change(Tuning.standard(heapBytes), changes),
        change(StoreSettings.standard(heapBytes / 8, hotBytes), changes));
  }

  static List<String> keys() {
    return Stream.of(Tuning.class, StoreSettings.class)
        .flatMap(type -> Arrays.stream(type.getRecordComponents()))
        .map(Thresholds::key)
        // Only the simulation sets this one.
        .filter(key -> !key.equals("row-weight"))
        .toList();
  }

  private static String key(RecordComponent component) {
    return component
        .getName()
        .replaceFirst("(Nanos|Millis)$", "")
        .replaceAll("([A-Z])", "-$1")
        .toLowerCase(Locale.ROOT);
  }

  @SuppressWarnings("unchecked")
  private static <T extends Record> T change(T standard, Map<String, String> changes) {
    RecordComponent[] components = standard.getClass().getRecordComponents();
    var types = new Class<?>[components.length];
    var values = new Object[components.length];
    try {
      for (int i = 0; i < components.length; i++) {
        String text = changes.get(key(components[i]));
        types[i] = components[i].getType();
        values[i] =
            text == null
                ? components[i].getAccessor().invoke(standard)
                : parse(components[i], text);
      }
      return (T) standard.getClass().getConstructor(types).newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("the thresholds are refused: " + e.getCause(), e);
    }
  }

  private static Object parse(RecordComponent component, String text) {
    String name = component.getName();
    try {
      long value;
      if (name.endsWith("Nanos")) {
        value = Math.multiplyExact(Units.MILLIS.parse(text), Tuning.MILLIS);
      } else if (name.endsWith("Millis")) {
        value = Units.MILLIS.parse(text);
      } else {
        value = (name.contains("Bytes") ? Units.BYTES : Units.COUNT).parse(text);
      }
      return component.getType() == int.class ? (Object) Math.toIntExact(value) : (Object) value;
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(key(component) + " is too large: " + text, e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(key(component) + " " + e.getMessage(), e);
    }
  }
}
