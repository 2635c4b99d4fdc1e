package io.gridfold.chaos.load;

import io.gridfold.chaos.fleet.Tags;
import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** What an operator does to a running cluster, recorded. Any thread may call it. */
public record Operator(Api api, History history) {
  /**
   * A write or another command came first. The reply has its admin cut, with which this one is sent
   * again.
   */
  private static final int OUTDATED = 409;

  /** Sets the retention, or with 0 turns it off, and says whether that worked. */
  boolean retain(Target node, String dataset, int seconds) {
    String body = "{\"retention\": " + (seconds == 0 ? "null" : "\"" + seconds + "s\"") + "}";
    var request =
        api.destructive(node, "/v1/datasets/" + dataset + "/retention")
            .header("Content-Type", "application/json")
            .PUT(BodyPublishers.ofString(body));
    Call call = api.json(node, request).call();
    history.add(new Event.Retain(call, dataset, seconds * 1_000L));
    return call.status() == OUTDATED ? retain(node, dataset, seconds) : settled(node, call).ok();
  }

  /** Declares the two {@link Tags}, and says whether that worked. */
  boolean declareTags(Target node, String dataset) {
    String body =
        "{\"heading\": \"angle\", \"kind\": " + Api.JSON.writeValueAsString(Tags.KINDS) + "}";
    var request =
        api.request(node, "/v1/datasets/" + dataset + "/tags")
            .header("Content-Type", "application/json")
            .PUT(BodyPublishers.ofString(body));
    return api.send(node, request, (_, _) -> Call.NO_CUT).ok();
  }

  Call delete(Target node, String dataset) {
    Call call = api.json(node, api.destructive(node, "/v1/datasets/" + dataset).DELETE()).call();
    history.add(new Event.Delete(call, dataset));
    return call.status() == OUTDATED ? delete(node, dataset) : settled(node, call);
  }

  /** Voids a request that is in doubt, as the commands do. */
  private Call settled(Target node, Call call) {
    if (!call.ok() && !call.refused()) {
      var _ = api.json(node, api.request(node, "/v1/commands/void").POST(BodyPublishers.noBody()));
    }
    return call;
  }

  public boolean drain(Target node, String name) {
    return changeDrain("POST", node, name);
  }

  public boolean cancelDrain(Target node, String name) {
    return changeDrain("DELETE", node, name);
  }

  private boolean changeDrain(String method, Target node, String name) {
    var request =
        api.request(node, "/v1/nodes/" + name + "/drain").method(method, BodyPublishers.noBody());
    Call call = api.json(node, request).call();
    history.add(new Event.Drain(call, name));
    return call.ok();
  }

  public Status status(Target node) {
    return new Status(api.status(node).body());
  }

  void sample(Target node) {
    Status status = status(node);
    if (status.isFresh()) {
      List<JsonNode> nodes = status.nodes();
      List<JsonNode> tiles = status.tiles();
      history.add(
          new Event.Sample(
              history.nowMicros(),
              String.join("", status.named("ledger", "leader")),
              tiles.stream().mapToInt(tile -> tile.path("id").asInt(0)).max().orElse(0),
              (int) tiles.stream().filter(tile -> !tile.path("incoming").isEmpty()).count(),
              status.named("health", "given_up").size(),
              nodes.stream().mapToLong(each -> each.path("sealed_rows").asLong(0)).sum()));
    }
  }
}
