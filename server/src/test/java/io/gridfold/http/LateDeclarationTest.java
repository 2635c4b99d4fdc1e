package io.gridfold.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.reading.Tags;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LateDeclarationTest {
  @AutoClose private final TestNode node = new TestNode();

  /** Undeclared, its two tags look like hemispheres. */
  @Test
  void aNodeThatHasNotHeardOfAFirstDeclarationCallsNoRowBad() throws InterruptedException {
    String line = "turns,sensor=a,entry=N,exit=W lat=52.5,lon=13.4,value=30 1767600000000000000";
    var gate = new CompletableFuture<Void>();
    node.service.gate = gate;
    var reply =
        CompletableFuture.supplyAsync(
            () -> node.send("POST", "/api/v2/write?bucket=turns", line), Thread.ofVirtual()::start);
    TestNode.eventually(
        "it asks for a fresh cut", () -> reply.isDone() || gate.getNumberOfDependents() > 0);
    var _ = node.service.declare("turns", Tags.parse("entry:N,exit:W"));
    gate.complete(null);
    reply.join().refused(503, "tags have just changed");
    assertEquals(204, node.send("POST", "/api/v2/write?bucket=turns", line).status());
  }
}
