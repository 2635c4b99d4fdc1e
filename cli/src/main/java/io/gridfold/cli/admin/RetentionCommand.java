package io.gridfold.cli.admin;

import io.gridfold.cli.data.ClusterOptions;
import io.gridfold.client.Query;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** Sets how long a dataset keeps its readings. */
@Command(name = "retention", description = "Set how long a dataset keeps its readings.")
public final class RetentionCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(index = "0", paramLabel = "DATASET", description = "Its name.")
  private String dataset = "";

  @Parameters(
      index = "1",
      paramLabel = "AGE",
      description = "Older readings are dropped for good: 30d, 12h, or 'forever' to drop none.")
  private String age = "";

  @Override
  public Integer call() throws IOException {
    boolean forever = age.equalsIgnoreCase("forever");
    var body = JsonNodeFactory.instance.objectNode().put("retention", forever ? null : age);
    JsonNode reply =
        cluster.connect().request("PUT", Query.of(dataset).path("retention"), body.toString());
    System.out.printf(
        "From cut %s, %s keeps readings for %s.%n",
        reply.get("cut"), dataset, forever ? "ever" : age);
    return 0;
  }
}
