package io.gridfold.walk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.reading.SensorSet;
import io.gridfold.reading.Totals;
import io.gridfold.reading.Where;
import io.gridfold.region.Digest;
import io.gridfold.region.Region;
import io.gridfold.region.Stroke;
import java.lang.reflect.RecordComponent;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** No field of a selection, present or future, is lost on its way to the walk and the caches. */
class RowFilterTest {
  private static final Map<String, LongFunction<Object>> SAMPLES =
      Map.of(
          "regions",
          n ->
              List.of(
                  Region.of(
                      List.of(new Stroke(Stroke.Kind.SHELL, 0, new long[] {0, 0, n, 0, 0, n})))),
          "sensors",
          n -> SensorSet.of(List.of("car-" + n)),
          "minE6",
          n -> n,
          "maxE6",
          n -> n,
          "where",
          n -> new Where(List.of((int) n), List.of()),
          "wheresOfRegions",
          n -> List.of(new Where(List.of(), List.of((int) n))));

  @Test
  void eachFieldLeavesThePlainPathAndChangesEveryKey() throws Exception {
    Walk plain = walk(Selection.ALL);
    assertNotNull(plain.plainBox());
    var keys = new HashSet<Digest>(List.of(plain.filter().key(), plain.placeKeys()[0]));
    for (RecordComponent field : Selection.class.getRecordComponents()) {
      for (long sample : new long[] {7, 8}) {
        Selection selection = allBut(field.getName(), sample);
        assertFalse(selection.selectsAll(), field.getName());
        Walk walk = walk(selection);
        assertNull(walk.plainBox(), field.getName());
        assertTrue(keys.add(walk.filter().key()), field.getName());
        assertTrue(keys.add(walk.placeKeys()[0]), field.getName());
        assertEquals(walk.filter(), RowFilter.of(allBut(field.getName(), sample)));
      }
    }
  }

  private static Walk walk(Selection selection) {
    return Walk.of(Box.ALL, Buckets.of(Box.ALL).selecting(selection), new Totals(1));
  }

  private static Selection allBut(String name, long sample) throws Exception {
    assertTrue(SAMPLES.containsKey(name), "give this test a sample of " + name);
    RecordComponent[] fields = Selection.class.getRecordComponents();
    // A region's own where needs that region.
    Object base = name.equals("wheresOfRegions") ? allBut("regions", 7) : Selection.ALL;
    Object[] values = new Object[fields.length];
    Class<?>[] types = new Class<?>[fields.length];
    for (int i = 0; i < fields.length; i++) {
      types[i] = fields[i].getType();
      values[i] =
          fields[i].getName().equals(name)
              ? SAMPLES.get(name).apply(sample)
              : fields[i].getAccessor().invoke(base);
    }
    return Selection.class.getConstructor(types).newInstance(values);
  }
}
