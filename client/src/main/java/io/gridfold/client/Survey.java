package io.gridfold.client;

import io.gridfold.client.ClusterId.Member;
import io.gridfold.client.Transport.Body;
import io.gridfold.client.Transport.Request;
import java.net.URI;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks all nodes at once which cluster they are in, before a client's first call. So a list that
 * spans two clusters is refused before it has any effect. The calling thread owns it.
 */
final class Survey {
  /** How long the other nodes may take once one has answered. */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Transport transport;
  private final Nodes nodes;
  private final Map<URI, CompletableFuture<HttpResponse<Body>>> open = new LinkedHashMap<>();
  private final List<Member> members = new ArrayList<>();
  private final List<HttpResponse<Body>> replies = new ArrayList<>();
  private @Nullable GridfoldException unreachable;
  private @Nullable GridfoldException unready;
  private boolean answered;
  private boolean serving;

  Survey(Transport transport, Nodes nodes) {
    this.transport = transport;
    this.nodes = nodes;
  }

  /**
   * Learns the id if a node has one. Throws if no node answers, or two name different clusters.
   *
   * @return a node's refusal, if none is in a cluster yet
   */
  Optional<GridfoldException> run() throws InterruptedException {
    try {
      ask();
    } finally {
      open.values().forEach(reply -> reply.cancel(true));
    }
    for (URI silent : open.keySet()) {
      missed(silent, new HttpTimeoutException("no answer in time"));
    }
    if (!answered) {
      throw Objects.requireNonNull(unreachable);
    }
    members.forEach(member -> members.get(0).requireSameCluster(member));
    members.forEach(transport.cluster()::admit);
    replies.forEach(transport.adminCut()::learn);
    return serving || !members.isEmpty() ? Optional.empty() : Optional.ofNullable(unready);
  }

  boolean foundOneReady() {
    return replies.stream().anyMatch(reply -> reply.statusCode() != 503);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // the queue takes every node
  private void ask() throws InterruptedException {
    BlockingQueue<URI> ended = new LinkedBlockingQueue<>();
    for (URI node : nodes.all()) {
      // Readiness tells a node that serves with no id from one that has yet to join.
      var reply = transport.send(node, Request.READINESS);
      open.put(node, reply);
      reply.whenComplete((response, cause) -> ended.add(node));
    }
    long deadline = System.nanoTime() + Round.ATTEMPT_NANOS;
    while (!open.isEmpty()) {
      URI node = ended.poll(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (node == null) {
        return;
      }
      try {
        heard(node, Objects.requireNonNull(open.remove(node)).join());
        deadline = answered ? deadline : System.nanoTime() + GRACE_NANOS;
        answered = true;
      } catch (CompletionException e) {
        missed(node, Objects.requireNonNullElse(e.getCause(), e));
      }
    }
  }

  private void heard(URI node, HttpResponse<Body> reply) {
    replies.add(reply);
    Member.of(node, reply)
        .ifPresent(member -> {
          transport.cluster().checkRelease(member, reply);
          members.add(member);
        });
    int status = reply.statusCode();
    if (GridfoldException.isTransient(status)) {
      unready =
          new GridfoldException(status, Json.errorMessage(status, reply.body().bytes()), null);
      nodes.avoid(node);
    } else {
      serving = true;
    }
  }

  private void missed(URI node, Throwable cause) {
    unreachable = GridfoldException.unreachable(node, cause);
    nodes.avoid(node);
  }
}
