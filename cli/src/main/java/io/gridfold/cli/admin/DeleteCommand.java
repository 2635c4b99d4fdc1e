package io.gridfold.cli.admin;

import io.gridfold.cli.data.ClusterOptions;
import io.gridfold.client.Query;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Deletes a dataset. */
@Command(name = "delete", description = "Delete a dataset and all of its readings.")
public final class DeleteCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private Confirmation confirmation = new Confirmation();

  @Parameters(paramLabel = "DATASET", description = "Its name.")
  private String dataset = "";

  @Override
  public Integer call() throws IOException {
    confirmation.require("This deletes " + dataset + " and all of its readings, for good.");

    JsonNode reply = cluster.connect().request("DELETE", Query.of(dataset).datasetPath(), null);
    System.out.printf("Deleted %s at cut %s.%n", dataset, reply.get("cut"));
    return 0;
  }
}
