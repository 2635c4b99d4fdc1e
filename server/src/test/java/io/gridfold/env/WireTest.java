package io.gridfold.env;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.gridfold.ledger.LedgerMessage.AskCut;
import io.gridfold.node.Node;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WireTest {
  private record Inner(NodeId node, Long boxed, double ratio) {}

  private record Outer(
      String text, TimeUnit unit, List<List<Inner>> nested, Map<String, Integer> other) {}

  private record Numbers(int[] ints, long[] longs) {}

  @Test
  void aRoundsQuestionHasAFixedLayout() {
    assertEquals(
        "01" + "0000000000000007" + "0000000000000100" + "01",
        HexFormat.of().formatHex(Wire.encode(new AskCut(7, 256, true))));
  }

  @Test
  void valuesAndNullsComeBack() {
    var inners =
        Arrays.asList(new Inner(new NodeId("nö"), -1L, 0.5), new Inner(null, null, 0), null);
    for (Outer value :
        List.of(
            new Outer("ü".repeat(2_000), TimeUnit.DAYS, List.of(inners, List.of()), Map.of("a", 1)),
            new Outer(null, null, null, null))) {
      assertEquals(value, Wire.decode(Wire.encode(value), Outer.class));
    }
    var numbers = new Numbers(new int[] {Integer.MIN_VALUE, 1}, new long[5_000]);
    numbers.longs[4_999] = Long.MAX_VALUE;
    Numbers back = Wire.decode(Wire.encode(numbers), Numbers.class);
    assertArrayEquals(numbers.ints, back.ints);
    assertArrayEquals(numbers.longs, back.longs);
  }

  @Test
  void tooFewOrTooManyBytesAreRefused() {
    byte[] whole = Wire.encode(new Numbers(new int[] {1, 2}, new long[] {3}));
    for (int length = 0; length < whole.length + 3; length++) {
      byte[] bytes = Arrays.copyOf(whole, length);
      if (length != whole.length) {
        assertThrows(RuntimeException.class, () -> Wire.decode(bytes, Numbers.class));
      }
    }
  }

  @Test
  void aCountBeyondTheBytesIsRefusedBeforeItIsAllocated() {
    byte[] bytes = HexFormat.of().parseHex("01017fffffff");
    assertThrows(IllegalArgumentException.class, () -> Wire.decode(bytes, Numbers.class));
  }

  @Test
  void everyMessageHasALayout() {
    for (Class<? extends Message> type : Node.messageTypes()) {
      assertThrows(IllegalArgumentException.class, () -> Wire.decode(new byte[1], type));
    }
  }
}
