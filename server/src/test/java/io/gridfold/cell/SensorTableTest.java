package io.gridfold.cell;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Rows;
import io.gridfold.reading.SensorSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SensorTableTest {
  private final SensorTable table = new SensorTable();

  @ParameterizedTest
  @ValueSource(ints = {0, 150_000, 300_000})
  void idsOfAnyLengthAreReadBackFromManyPages(int remembered) {
    table.allow(0, remembered);
    List<String> all =
        IntStream.range(0, 300_000)
            .mapToObj(i ->
                i == 0
                    ? ""
                    : ("%0" + (i % 3 == 0 ? 1 + i / 3 % 64 : 6 + i % 3 * 11) + "d").formatted(i))
            .toList();
    int[] codes = all.stream().mapToInt(this::number).toArray();
    SensorIds ids = table.ids();

    assertEquals(all, Arrays.stream(codes).mapToObj(code -> id(ids, code)).toList());
    assertArrayEquals(
        Arrays.copyOf(codes, remembered),
        all.stream().limit(remembered).mapToInt(this::number).toArray());
    assertTrue(Arrays.stream(ids.pages()).allMatch(page -> page.text().length + 16 <= 1 << 20));
    assertTrue(ids.hasAnyOf(SensorSet.of(List.of(all.getLast()))));
    assertFalse(ids.hasAnyOf(SensorSet.of(List.of("another"))));

    Arrays.sort(codes);
    assertTrue(ids.firstCode() <= codes[0] && codes[codes.length - 1] < ids.endCode());
    byte[] text = new byte[Rows.MAX_SENSOR_BYTES * codes.length];
    assertEquals(
        Arrays.stream(codes).mapToObj(code -> id(ids, code)).collect(Collectors.joining()),
        new String(text, 0, ids.copyAscending(codes, codes.length, text, 0), UTF_8));
  }

  @Test
  void onlyThePassingIdsThatAreStillNeededAreCarriedOver() {
    table.allow(0, 1);
    int[] codes = {number("known"), number("passing"), number("passing"), number("gone")};
    assertNotEquals(codes[1], codes[2]);
    SensorIds old = table.ids();
    int gone = codes[3];

    table.forgetPassing();
    table.recode(old, 0, codes, 0, 3);

    SensorIds now = table.ids();
    assertEquals(
        List.of("known", "passing", "passing"),
        Arrays.stream(codes, 0, 3).mapToObj(code -> id(now, code)).toList());
    assertFalse(now.hasAnyOf(SensorSet.of(List.of("gone"))));
    assertEquals("gone", id(old, gone));
  }

  private int number(String sensor) {
    byte[] id = sensor.getBytes(UTF_8);
    return table.number(id, new int[] {0, id.length}, new int[1], 1)[0];
  }

  private static String id(SensorIds ids, int code) {
    byte[] text = new byte[Rows.MAX_SENSOR_BYTES];
    return new String(text, 0, ids.id(code, text, 0), UTF_8);
  }
}
