package io.gridfold.cli.admin;

import io.gridfold.cli.data.ClusterOptions;
import io.gridfold.cli.data.Confirmation;
import io.gridfold.client.Gridfold;
import io.gridfold.client.Query;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Deletes a dataset. */
@Command(
    name = "delete",
    description = "Delete a dataset, with all of its readings and its retention.")
public final class DeleteCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private Confirmation confirmation = new Confirmation();

  @Parameters(paramLabel = "DATASET", description = "Its name.")
  private String dataset = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    Gridfold client = cluster.connect();
    var deletion = client.prepare("DELETE", Query.of(dataset).datasetPath(), null);
    var atRisk = ReadingsAtRisk.of(client, Query.of(dataset));
    String retention =
        atRisk.retention().isForever()
            ? ""
            : " Its retention of %s goes too, so a later write starts a dataset that keeps everything."
                .formatted(atRisk.retention());
    confirmation.require(
        "This deletes %s and %s in it, for good.%s"
            .formatted(dataset, atRisk.inWords(), retention));

    JsonNode reply = deletion.get();
    System.out.printf("Deleted %s at cut %s.%n", dataset, reply.get("cut"));
    return 0;
  }
}
