package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.Gridfold.Result;
import io.gridfold.cli.fixture.SecuredNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import whose token has an area, and a receiver that has no fix. */
class ImportAreaIT {
  private static final String STRAY = "lost,1700000000000,0,0,1\n";

  @Test
  void aReadingOutsideTheAreaIsNamedAndMayBeSkipped(@TempDir Path dir) throws Exception {
    try (var node = new SecuredNode(dir, "town write --area 13,52,14,53")) {
      Result none = load(node, "skip", Samples.HEADER + STRAY);
      assertEquals(1, none.status());
      assertTrue(none.err().contains("nothing was stored"), none.err());
      Result refused = load(node, "fail", Samples.csv(0, 10) + STRAY);
      assertEquals(1, refused.status());
      assertTrue(refused.err().contains("\"lost\" at 2023-11-14T22:13:20Z"), refused.err());
      var client = node.asAdmin(io.gridfold.client.Gridfold.at(List.of(node.url()))).build();
      assertEquals(10, count(client));
      String said = load(node, "skip", Samples.csv(0, 20) + STRAY).succeeded();
      assertTrue(said.contains("1 reading outside the token's area"), said);
      assertEquals(20, count(client));
    }
  }

  @Test
  void everyDatasetOfAListGetsTheRowsAboveIt(@TempDir Path dir) throws Exception {
    try (var node = new SecuredNode(dir, "town write --area 13,52,14,53")) {
      var command = Gridfold.command("import", "--dataset=first,town", "--value=value,value", "-");
      command.command().addAll(node.options("town"));
      Result refused = Gridfold.run(command, Samples.csv(0, 10) + STRAY);
      assertEquals(1, refused.status());
      assertTrue(refused.err().contains("outside this token's area"), refused.err());
      var client = node.asAdmin(io.gridfold.client.Gridfold.at(List.of(node.url()))).build();
      assertEquals(10, count(client));
    }
  }

  private static int count(io.gridfold.client.Gridfold client) {
    return client
        .request("GET", "/v1/datasets/town/aggregate", null)
        .at("/windows/0/count")
        .asInt();
  }

  private static Result load(SecuredNode node, String onError, String csv) throws Exception {
    var command = Gridfold.command("import", "--dataset=town", "--on-error=" + onError, "-");
    command.command().addAll(node.options("town"));
    return Gridfold.run(command, csv);
  }
}
