package io.gridfold.reading;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TagsTest {
  private static Tag list(String key, String... names) {
    return new Tag(key, List.of(names));
  }

  private static Tag numbered(String key, int names) {
    return new Tag(key, IntStream.range(0, names).mapToObj(i -> "n" + i).toList());
  }

  @Test
  void codesKeepTheirMeaningAndOrderAsADeclarationGrows() {
    Tags tags = Tags.NONE;
    for (List<Tag> wanted :
        List.of(
            List.of(numbered("a", 2)),
            List.of(numbered("a", 2), numbered("b", 1)),
            List.of(Tag.angle("h"), numbered("b", 2), numbered("a", 3)),
            List.of(numbered("a", 7), numbered("b", 3), numbered("c", 3), Tag.angle("h")))) {
      Tags grown = Tags.parse(tags.grownTo(wanted).text());
      for (int code = 0; tags.has(code); code += 1 << Tags.ANGLE_BITS) {
        for (int tag = 0; tag < grown.list().size(); tag++) {
          assertEquals(
              tag < tags.list().size() ? tags.choice(code, tag) : 0, grown.choice(code, tag));
        }
        for (int other = 0; tags.has(other); other += 1 << Tags.ANGLE_BITS) {
          assertEquals(tags.compare(code, other), grown.compare(code, other));
        }
      }
      tags = grown;
    }
    assertEquals(List.of("a", "b", "h", "c"), tags.list().stream().map(Tag::key).toList());
    for (int all = 0; all < 128 * 361; all++) {
      int[] choices = {all % 8, all / 8 % 4, all / 128, all / 32 % 4};
      int code = (char) tags.code(choices);
      for (int tag = 0; tag < 4; tag++) {
        assertEquals(choices[tag], tags.choice(code, tag));
      }
    }
  }

  @Test
  void aDeclarationOnlyGrowsAndHasLimits() {
    Tag angle = Tag.angle("heading");
    Tag kinds = list("class", "car", "truck");
    Tags tags = Tags.of(List.of(angle, kinds));
    assertEquals(tags, tags.grownTo(List.of(kinds, angle)));
    for (List<Tag> wanted :
        List.of(
            List.of(angle),
            List.of(angle, list("class", "truck", "car")),
            List.of(angle, list("class", "car")),
            List.of(list("heading", "north"), kinds),
            List.of(angle, kinds, Tag.angle("wind")),
            List.of(angle, kinds, list("Class", "x")),
            List.of(angle, kinds, numbered("a", 42)),
            List.of(angle, kinds, numbered("a", 1), numbered("b", 1), numbered("c", 1)))) {
      assertThrows(IllegalArgumentException.class, () -> tags.grownTo(wanted), wanted::toString);
    }
    for (String name : List.of("null", "Time", "", "a,b", "-1")) {
      assertThrows(IllegalArgumentException.class, () -> Tag.angle(name));
      assertThrows(IllegalArgumentException.class, () -> list("class", name));
    }
    assertThrows(IllegalArgumentException.class, () -> Tag.angle("1st"));
  }

  @Test
  void encodedRowsCarryTagsOnlyIfTheyHaveSome() {
    var builder = new RowsBuilder(0).add("a", 1, 2, 3, 4).add("b", 5, 6, 7, 8);
    builder.tagLast(0xFEDC);
    Rows rows = builder.build();
    byte[] plain = RowsCodec.encode(rows, new int[] {0});
    assertEquals(1, plain[0]);
    var joined = new ArrayList<Rows>();
    RowsCodec.decode(List.of(plain, RowsCodec.encode(rows), plain), 9, joined::add);
    assertArrayEquals(new char[] {0, 0, 0xFEDC, 0}, joined.getFirst().tags());
    assertEquals("b", joined.getFirst().sensor(2));
    assertEquals(new Box(3, 8, 2, 7, 1, 6), RowsCodec.bounds(RowsCodec.encode(rows)));
  }
}
