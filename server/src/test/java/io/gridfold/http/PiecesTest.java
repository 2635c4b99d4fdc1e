package io.gridfold.http;

import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Frames of pieces, read as the manual says. */
class PiecesTest {
  private static final long NOW = TestNode.NOW.toEpochMilli();

  @AutoClose private final TestNode node = new TestNode();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 12, 23, 24})
  void bothFormsHoldEachReadingInTheCellThatTheManualGivesIt(int level) {
    var random = new Random(level);
    long width = 3L << level;
    long height = 2L << level;
    var csv = new StringBuilder();
    var values = new TreeMap<String, List<BigDecimal>>();
    for (int i = 0; i < 600; i++) {
      // On and beside the lines, in the world's first piece and its last ones.
      long east = random.nextInt(4) * width + random.nextInt(-1, 2);
      long north = random.nextInt(3) * height + random.nextInt(-1, 2);
      long lon = Math.clamp(i % 2 == 0 ? east : 3_600_000_000L - east, 0, 3_600_000_000L);
      long lat = Math.clamp(i % 2 == 0 ? north : 1_800_000_000L - north, 0, 1_800_000_000L);
      BigDecimal value =
          level % 2 == 0
              ? BigDecimal.valueOf(random.nextInt(-900, 900), level % 7)
              : BigDecimal.valueOf((i % 3 - 1) * (999_999_999_999_999_999L - i), 6);
      csv.append(
          "s%d,%d,%s,%s,%s\n"
              .formatted(
                  i,
                  NOW - random.nextInt(9),
                  BigDecimal.valueOf(lat - 900_000_000, 7).toPlainString(),
                  BigDecimal.valueOf(lon - 1_800_000_000, 7).toPlainString(),
                  value.toPlainString()));
      long column = lon / width;
      long row = lat / height;
      values
          .computeIfAbsent(
              column / 64 + "_" + row / 64 + " " + (row % 64 * 64 + column % 64),
              _ -> new ArrayList<>())
          .add(value);
    }
    node.write(csv.toString()).ok();
    var expected = new TreeMap<String, String>();
    values.forEach((cell, all) ->
        expected.put(
            cell,
            figures(
                BigDecimal.valueOf(all.size()),
                all.stream().reduce(BigDecimal::add).orElseThrow(),
                all.stream().reduce(BigDecimal::min).orElseThrow(),
                all.stream().reduce(BigDecimal::max).orElseThrow())));
    List<String> pieces =
        values.keySet().stream().map(cell -> cell.split(" ", -1)[0]).distinct().toList().reversed();
    String url =
        SPEED + "/pieces?window=10m&level=" + level + "&pieces=" + String.join(",", pieces);
    JsonNode json = node.get(url).ok();
    assertEquals(expected, cells(json));
    var packed = ByteBuffer.wrap(node.get(url + "&format=packed").bytes());
    assertEquals(json.get("cut").asLong(), number(packed).longValueExact());
    long end = NOW / 60_000 * 60_000 + (level % 6 == 0 ? 60_000 : level % 6 * 10_000);
    assertEquals(end - 660_000, number(packed).longValueExact());
    assertEquals(end + 1, number(packed).longValueExact());
    assertEquals(expected, cells(packed, pieces));
    assertFalse(packed.hasRemaining());
  }

  @ParameterizedTest
  @CsvSource({
    "window=10m, 2027-01-05T07:50:00.000Z, 2027-01-05T08:01:00.000Z, 6",
    "window=10m&min_value=4, 2027-01-05T07:50:00.000Z, 2027-01-05T08:01:00.000Z, 4",
    "window=1h, 2027-01-05T07:00:00.000Z, 2027-01-05T08:06:00.000Z, 15",
    "from=now-1h, 2027-01-05T07:00:01.234Z, 2027-01-05T08:00:01.234Z, 3",
    "from=2027-01-05T07:50:00Z, 2027-01-05T07:50:00.000Z, , 14"
  })
  void aFrameSaysWhichTimesItHolds(String time, String from, String to, int sum) {
    node.write(
            """
            a,2027-01-05T07:49:59.999Z,0,0,1
            a,2027-01-05T07:50:00Z,0,0,2
            a,2027-01-05T08:00:59.999Z,0,0,4
            a,2027-01-05T08:01:00Z,0,0,8
            """)
        .ok();
    JsonNode frame = node.get(SPEED + "/pieces?level=24&pieces=0_0&" + time).ok();
    assertEquals(from, frame.get("from").asString());
    assertEquals(to, frame.get("to").stringValue(null));
    assertEquals(sum, frame.at("/pieces/0/cells/0/sum").asInt());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          pieces=0_0 | level is missing
          level=3 | pieces is missing
          level=25&pieces=0_0 | from 0 to 24
          level=-1&pieces=0_0 | from 0 to 24
          level=3&pieces= | X_Y
          level=3&pieces=1,2 | X_Y
          level=3&pieces=-1_2 | X_Y
          level=24&pieces=2_0 | whose last at level 24 is 1_0
          level=24&pieces=0_1 | outside the world
          level=24&pieces=99999999_99999999 | outside the world
          level=3&pieces=1_2,01_2 | more than once
          level=3&pieces=1_2&window=10m&from=0 | either window
          level=3&pieces=1_2&window=0s | longer than zero
          level=3&pieces=1_2&window=9999w | before 1970
          level=3&pieces=1_2&format=csv | json or packed
          """)
  void aWrongRequestIsRefusedWithItsCause(String query, String cause) {
    node.get(SPEED + "/pieces?" + query).refused(400, cause);
  }

  @Test
  void aFrameHasAtMost32Pieces() {
    node.write("a,2027-01-05T08:00:00Z,0,0,1\n").ok();
    String most = IntStream.range(0, 32).mapToObj(x -> x + "_0").collect(Collectors.joining(","));
    assertEquals(32, node.get(SPEED + "/pieces?level=3&pieces=" + most).ok().get("pieces").size());
    node.get(SPEED + "/pieces?level=3&pieces=" + most + ",0_1").refused(400, "32 pieces");
  }

  private static String figures(BigDecimal... numbers) {
    return List.of(numbers).stream().map(BigDecimal::stripTrailingZeros).toList().toString();
  }

  private static Map<String, String> cells(JsonNode frame) {
    var cells = new TreeMap<String, String>();
    for (JsonNode piece : frame.get("pieces")) {
      for (JsonNode cell : piece.get("cells")) {
        int index = 64 * cell.get("row").asInt() + cell.get("col").asInt();
        cells.put(
            piece.get("x") + "_" + piece.get("y") + " " + index,
            figures(
                cell.get("count").decimalValue(),
                cell.get("sum").decimalValue(),
                cell.get("min").decimalValue(),
                cell.get("max").decimalValue()));
      }
    }
    return cells;
  }

  private static Map<String, String> cells(ByteBuffer in, List<String> pieces) {
    var cells = new TreeMap<String, String>();
    for (String piece : pieces) {
      int left = number(in).intValueExact();
      int decimals = number(in).intValueExact();
      for (int index = -1; left > 0; left--) {
        index += 1 + number(in).intValueExact();
        BigInteger count = number(in);
        BigInteger zigzag = number(in);
        BigInteger min = zigzag.testBit(0) ? zigzag.shiftRight(1).not() : zigzag.shiftRight(1);
        BigInteger max = min.add(number(in));
        BigInteger sum = count.multiply(min).add(number(in));
        cells.put(
            piece + " " + index,
            figures(
                new BigDecimal(count),
                new BigDecimal(sum, decimals),
                new BigDecimal(min, decimals),
                new BigDecimal(max, decimals)));
      }
    }
    return cells;
  }

  private static BigInteger number(ByteBuffer in) {
    byte next = in.get();
    BigInteger low = BigInteger.valueOf(next & 0x7F);
    return next >= 0 ? low : low.add(number(in).shiftLeft(7));
  }
}
