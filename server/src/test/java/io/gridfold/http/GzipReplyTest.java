package io.gridfold.http;

import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

class GzipReplyTest {
  @Test
  void aLargeReplyIsGzippedOnlyIfTheClientAcceptsThat() throws IOException {
    try (var node = new TestNode()) {
      node.write(
              IntStream.range(0, 900)
                  .mapToObj(n -> "a,2027-01-05T07:59:00Z," + n / 30 + "," + n % 30 + ",1\n")
                  .collect(Collectors.joining()))
          .ok();
      for (String large : List.of("/aggregate?from=now-1h&step=1s", "/grid?bbox=0,0,30,30")) {
        byte[] plain = node.get(SPEED + large).bytes();
        for (String accepts : List.of("gzip", "br, GZIP;q=0.05", "gzip, deflate")) {
          var reply = node.get(SPEED + large, "Accept-Encoding", accepts);
          assertEquals("gzip", reply.header("content-encoding"));
          assertArrayEquals(
              plain, new GZIPInputStream(new ByteArrayInputStream(reply.bytes())).readAllBytes());
        }
        for (String refuses : List.of("identity", "gzip;q=0", "gzip; q=0.0, br")) {
          assertArrayEquals(plain, node.get(SPEED + large, "Accept-Encoding", refuses).bytes());
        }
      }
      var small = node.get(SPEED + "/aggregate", "Accept-Encoding", "gzip");
      assertNull(small.header("content-encoding"));
    }
  }
}
