package io.gridfold.cli.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Totals;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link RequestRehearsal}'s listener serves. It knows no node, drops every write, makes
 * up totals, and refuses all else. Any thread may call.
 */
final class MadeUpService implements InvocationHandler {
  private static final long CUT = 1;
  private static final long VALUE_E6 = 12_300_000;

  private MadeUpService() {}

  static Service create() {
    return (Service)
        Proxy.newProxyInstance(
            Service.class.getClassLoader(), new Class<?>[] {Service.class}, new MadeUpService());
  }

  @Override
  public @Nullable Object invoke(Object service, Method method, Object[] arguments) {
    return switch (method.getName()) {
      case "now", "latestNow" -> Instant.now();
      case "adminCut", "commandCut" -> CUT;
      case "isStarting", "isFullOfWrites" -> false;
      case "onTokens", "confirmNow", "measurements", "homes" -> null;
      case "clusterId" -> "rehearsal";
      case "tags" -> Tags.NONE;
      case "sent" -> service;
      case "write" -> completedFuture(written((String) arguments[0]));
      case "aggregate" -> completedFuture(answer((String) arguments[0], (List<?>) arguments[1]));
      default -> throw refusal();
    };
  }

  private static Service.Written written(String dataset) {
    requireMadeUp(dataset);
    return new Service.Written(CUT, CUT, 0);
  }

  private static Service.Answer answer(String dataset, List<?> parts) {
    requireMadeUp(dataset);
    return new Service.Answer(
        CUT, parts.stream().map(part -> totals((Buckets) part)).toList(), List.of(), 1);
  }

  private static Totals totals(Buckets part) {
    var totals = new Totals(part.count());
    totals.add(0, VALUE_E6);
    return totals;
  }

  /** A client that strays to the listener's port must not take it for a node. */
  private static void requireMadeUp(String dataset) {
    if (!dataset.equals(MadeUpRequests.DATASET)) {
      throw refusal();
    }
  }

  private static Refusal refusal() {
    return new Refusal(Refusal.Reason.UNAVAILABLE, "this port serves only a node's own rehearsal");
  }
}
