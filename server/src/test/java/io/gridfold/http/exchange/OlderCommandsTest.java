package io.gridfold.http.exchange;

import static io.gridfold.http.TestNode.HEADER;
import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.http.TestNode;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OlderCommandsTest {
  private static final String CSV = HEADER + "bus-4,2027-01-05T07:00:00Z,48.1,11.5,31\n";
  private static final String REFUSAL = "from a release before 0.6.0";

  private static TestNode.Reply send(TestNode node, String agent, String request, String type) {
    String[] words = request.split(" ", 2);
    return node.send(
        words[0],
        words[1],
        type.isEmpty() ? "" : CSV,
        "User-Agent",
        agent,
        "Gridfold-Cluster",
        node.service.clusterId,
        "Content-Type",
        type.isEmpty() ? "text/plain" : type);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gridfold-client", "Java-http-client/25"})
  void theyMoveNoReadingsButTheirJavaClientDoes(String agent) {
    try (var node = new TestNode()) {
      String write = "POST " + SPEED + "/readings";
      for (String type : List.of("text/csv; tags=0a1b", "text/csv; readings=stored")) {
        send(node, agent, write, type).refused(400, REFUSAL);
      }
      for (String request :
          List.of("GET /v1/backup", "PUT " + SPEED + "/restore", "POST /v1/restores")) {
        send(node, agent, request, "").refused(400, REFUSAL);
      }
      assertEquals(Map.of(), node.service.readings);

      send(node, agent, write, "text/csv; charset=utf-8").ok();
      send(node, agent, "GET " + SPEED + "/aggregate", "").ok();
    }
  }

  @Test
  void thoseWithNoTypeOfTheirOwnDropNoTag() {
    try (var node = new TestNode()) {
      node.send("PUT", SPEED + "/tags", "{\"class\": [\"bus\"]}").ok();
      String bare = HEADER + "bus-4,2027-01-05T07:00:00.000Z,48.1,11.5,31\n";
      String tagged = bare.replace("value", "value,class").replace(",31", ",31,bus");
      BiFunction<String, String, TestNode.Reply> write =
          (agent, rows) ->
              node.send(
                  "POST",
                  SPEED + "/readings",
                  rows,
                  "User-Agent",
                  agent,
                  "Gridfold-Cluster",
                  node.service.clusterId,
                  "Content-Type",
                  "text/csv");
      write.apply("Java-http-client/25", bare).refused(400, REFUSAL);
      assertEquals(0, node.service.readings.get("speed").size());

      write.apply("Java-http-client/25", tagged).ok();
      write.apply("gridfold-client", bare).ok();
    }
  }

  @Test
  void thisReleasesCommandsAndPlainClientsAreServed() {
    try (var node = new TestNode()) {
      for (String agent : List.of("gridfold-client/2", "curl/8.5.0")) {
        send(node, agent, "POST " + SPEED + "/readings", "text/csv; readings=stored").ok();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gridfold-client", "gridfold-client/2", "Java-http-client/25"})
  void onlyTheClientOf051CountsOnItsDeletionToExpire(String agent) {
    try (var node = new TestNode()) {
      send(node, agent, "POST " + SPEED + "/readings", "text/csv").ok();
      assertEquals(agent.equals("gridfold-client"), node.service.lastSending.countsOnExpiry());
    }
  }

  @Test
  void evenARefusalSaysThatTheNodeIsNoOlderOne() {
    try (var node = new TestNode()) {
      assertEquals("2", node.get("/readyz").header("Gridfold-Protocol"));
      assertEquals("2", node.get("/nowhere").header("Gridfold-Protocol"));
    }
  }
}
