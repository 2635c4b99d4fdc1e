package io.gridfold.cli.admin;

import io.gridfold.cli.data.ClusterOptions;
import io.gridfold.client.Query;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Declares a dataset's measurements. */
@Command(
    name = "measurements",
    description = "Declare which measurements of line protocol a dataset takes.")
public final class MeasurementsCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(
      index = "0",
      paramLabel = "DATASET",
      description = "Its name. It is created if needed.")
  private String dataset = "";

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "MEASUREMENT",
      description = "All that it takes from now on, or '*' for any. They are averaged together.")
  private List<String> names = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    JsonNode reply =
        cluster
            .connect()
            .request(
                "PUT",
                Query.of(dataset).path("measurements"),
                JsonMapper.shared().writeValueAsString(names));
    System.out.printf(
        "From cut %s, %s takes lines of %s.%n",
        reply.get("cut"), dataset, String.join(", ", names));
    return 0;
  }
}
