package io.gridfold.input.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WholeGzipTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 4096})
  void joinedFilesAreReadAsOne(int bufferBytes) throws IOException {
    assertEquals("one,two", read(members("one,", "", "two"), bufferBytes));
    assertEquals("one", read(members("one", ""), bufferBytes));
    assertEquals("", read(members(""), bufferBytes));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 4096})
  void aLaterMemberThatIsDamagedOrCutShortIsAnError(int bufferBytes) throws IOException {
    int second = members("one").length;
    byte[] whole = members("one", "two");
    for (int length = second + 1; length < whole.length; length++) {
      byte[] part = Arrays.copyOf(whole, length);
      assertThrows(IOException.class, () -> read(part, bufferBytes), length + " bytes");
    }
    whole[second]++;
    assertThrows(IOException.class, () -> read(whole, bufferBytes));
  }

  private static String read(byte[] gzip, int bufferBytes) throws IOException {
    try (var in = new WholeGzip(new ByteArrayInputStream(gzip), bufferBytes)) {
      String text = new String(in.readAllBytes(), UTF_8);
      assertEquals(-1, in.read());
      return text;
    }
  }

  private static byte[] members(String... texts) throws IOException {
    var bytes = new ByteArrayOutputStream();
    for (String text : texts) {
      try (var out = new GZIPOutputStream(bytes)) {
        out.write(text.getBytes(UTF_8));
      }
    }
    return bytes.toByteArray();
  }

  @Test
  void anyNumberOfEmptyMembersMayFollowOneAnother() throws IOException {
    var bytes = new ByteArrayOutputStream();
    bytes.write(members("one,"));
    byte[] empty = members("");
    for (int count = 0; count < 100_000; count++) {
      bytes.write(empty);
    }
    bytes.write(members("two"));
    assertEquals("one,two", read(bytes.toByteArray(), 4096));
  }
}
