package io.gridfold.http.exchange;

import io.gridfold.http.text.HttpError;
import io.gridfold.input.text.StoredReadings;
import io.gridfold.input.text.WrittenFor;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;

/**
 * Refuses the commands of releases before 0.6.0 that move readings, since they lack the rules that
 * keep those whole. They are built on their release's Java client, which stays welcome, so they are
 * known by the paths and the types that only commands use.
 */
final class OlderCommands {
  private OlderCommands() {}

  static void refuse(HttpHeaders request, Route route) {
    if (isOlderClient(request) && (isForBackups(route) || isCommandsWrite(request))) {
      throw HttpError.badRequest(
          "this command is from a release before 0.6.0; run it with the cluster's release");
    }
  }

  /** The client of 0.5.1 gave no version, and earlier ones gave the JDK's name. */
  private static boolean isOlderClient(HttpHeaders request) {
    String agent = request.get(HttpHeaderNames.USER_AGENT, "");
    return agent.equals("gridfold-client")
        || (agent.startsWith("Java-http-client/") && request.contains(ClusterHeader.NAME));
  }

  private static boolean isForBackups(Route route) {
    return route.path().equals("/v1/backup") || route.path().contains("/restore");
  }

  private static boolean isCommandsWrite(HttpHeaders request) {
    String type = request.get(HttpHeaderNames.CONTENT_TYPE, "");
    return StoredReadings.areIn(type) || !WrittenFor.of(type).equals(WrittenFor.ANY);
  }
}
