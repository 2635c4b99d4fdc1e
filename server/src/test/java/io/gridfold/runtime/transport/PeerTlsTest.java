package io.gridfold.runtime.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.env.NodeId;
import javax.security.auth.x500.X500Principal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerTlsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CN=node-1            | node-1  | true
          O=Fleet,CN=node-1    | node-1  | true
          CN=node-1            | node-10 | false
          CN=node-10           | node-1  | false
          CN=Node-1            | node-1  | false
          O=node-1,CN=node-2   | node-1  | false
          """)
  void aCertificateNamesOnlyTheNodeOfItsCommonName(String subject, String node, boolean names) {
    assertEquals(names, PeerTls.names(new X500Principal(subject), new NodeId(node)));
  }
}
