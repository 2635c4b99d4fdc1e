package io.gridfold.cli.admin;

import io.gridfold.cli.data.ClusterOptions;
import io.gridfold.cli.data.Confirmation;
import io.gridfold.client.Gridfold;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** Names the readings that no running node has, and lets the cluster go on without them. */
@Command(
    name = "accept-loss",
    description = "Go on without the readings whose copies are all lost.")
public final class AcceptLossCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private Confirmation confirmation = new Confirmation();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Gridfold client = cluster.connect();
    JsonNode loss = client.request("GET", "/v1/loss", null);
    if (loss.required("parts").isEmpty()) {
      System.out.println("No readings are lost.");
      return 0;
    }
    System.out.println("No running node has these:");
    loss.required("parts")
        .forEach(part -> System.out.println("  " + part.required("text").asString()));
    List<String> nodes = loss.required("nodes").valueStream().map(JsonNode::asString).toList();
    if (!nodes.isEmpty()) {
      System.out.println("These absent nodes may have them: " + String.join(", ", nodes) + ".");
    }
    confirmation.require(
        "This gives them up for good, even if a copy comes back. Answers will lack them until you send them again.");
    JsonNode reply =
        client.request("POST", "/v1/loss/accept?id=" + loss.required("id").asLong(), null);
    System.out.printf("Accepted the loss at cut %s.%n", reply.get("cut"));
    return 0;
  }
}
