package io.gridfold.http.exchange;

import io.gridfold.http.text.HttpError;
import io.gridfold.input.export.ExportStart;
import io.gridfold.input.text.StoredReadings;
import io.gridfold.input.text.WrittenFor;
import io.gridfold.reading.Tag;
import io.gridfold.reading.Tags;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Arrays;
import java.util.List;

/**
 * Refuses the commands of releases before 0.6.0 that move readings, since they lack the rules that
 * keep those whole. They are built on their release's Java client, which stays welcome, so they are
 * known by the paths and the types that only commands use.
 */
public final class OlderCommands {
  private OlderCommands() {}

  static void refuse(HttpHeaders request, Route route) {
    if (isOlderClient(request) && (isForBackups(route) || isCommandsWrite(request))) {
      throw refusal();
    }
  }

  /**
   * Before 0.5.1, {@code import} and {@code ingest} had no type of their own. They spell their rows
   * as an export does, and leave out the tags that they do not know.
   */
  public static void refuseLackOfTags(HttpHeaders request, Tags declared, byte[] body, int length) {
    if (!declared.isEmpty()
        && isClientBefore051(request)
        && "text/csv".equals(request.get(HttpHeaderNames.CONTENT_TYPE))) {
      byte[] head = Arrays.copyOf(body, Math.min(length, ExportStart.BYTES));
      List<String> keys = declared.list().stream().map(Tag::key).toList();
      List<String> sent = ExportStart.tags(head);
      if (ExportStart.isCsv(head) && sent.size() < keys.size() && keys.containsAll(sent)) {
        throw refusal();
      }
    }
  }

  private static HttpError refusal() {
    return HttpError.badRequest(
        "this command is from a release before 0.6.0; run it with the cluster's release");
  }

  private static boolean isOlderClient(HttpHeaders request) {
    return isClientOf051(request) || isClientBefore051(request);
  }

  /** That one gave no version. */
  static boolean isClientOf051(HttpHeaders request) {
    return "gridfold-client".equals(request.get(HttpHeaderNames.USER_AGENT));
  }

  private static boolean isClientBefore051(HttpHeaders request) {
    return request.get(HttpHeaderNames.USER_AGENT, "").startsWith("Java-http-client/")
        && request.contains(ClusterHeader.NAME);
  }

  private static boolean isForBackups(Route route) {
    return route.path().equals("/v1/backup") || route.path().contains("/restore");
  }

  private static boolean isCommandsWrite(HttpHeaders request) {
    String type = request.get(HttpHeaderNames.CONTENT_TYPE, "");
    return StoredReadings.areIn(type) || !WrittenFor.of(type).equals(WrittenFor.ANY);
  }
}
