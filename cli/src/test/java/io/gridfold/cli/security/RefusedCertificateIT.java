package io.gridfold.cli.security;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.cli.fixture.SecuredNode;
import io.gridfold.client.Gridfold;
import io.gridfold.client.Reading;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefusedCertificateIT {
  @TempDir Path dir;

  /** The client avoids a node for 5 seconds after a failure, and then tries it again. */
  @Test
  void aChangeGoesToAnotherNodeIfTheFirstOnesCertificateIsRefused() throws Exception {
    try (var node = new SecuredNode(dir.resolve("ours"));
        var stranger = new SecuredNode(dir.resolve("theirs"))) {
      Gridfold client = node.asAdmin(Gridfold.at(List.of(stranger.url(), node.url()))).build();
      for (String dataset : List.of("a", "b")) {
        client.write(dataset, List.of(new Reading("car", Instant.now(), 1, 1, 1)));
      }
      Thread.sleep(5500);
      client.request("DELETE", "/v1/datasets/a", null);
      client.request("DELETE", "/v1/datasets/b", null);
      assertEquals(0, client.request("GET", "/v1/datasets", null).get("datasets").size());
    }
  }
}
