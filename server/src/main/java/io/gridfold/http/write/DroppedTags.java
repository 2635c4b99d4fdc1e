package io.gridfold.http.write;

import io.gridfold.http.exchange.GzipBody;
import io.gridfold.http.text.HttpError;
import io.gridfold.input.ExportSeal;
import io.gridfold.input.MisspeltKeys;
import io.gridfold.input.export.ExportStart;
import io.gridfold.input.row.NamedTags;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.StoredReadings;
import io.gridfold.reading.Tag;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Refuses the writes that plainly would lose tags, which no later write could add. */
final class DroppedTags {
  private DroppedTags() {}

  static void refuse(
      HttpHeaders headers, WriteRequest write, byte[] body, int length, List<Parsed> batches) {
    if (!write.options().tags().isEmpty() && mayBeOfOlderCommand(headers)) {
      requireEveryTag(write, head(headers, body, length));
    }
    var named = new NamedTags(write.options());
    batches.forEach(named::see);
    if (!named.areFound()) {
      MisspeltKeys.refuseKeys(write.format(), write.options(), named, head(headers, body, length));
    }
    if (ExportSeal.isSurelyExport(batches.stream().map(Parsed::rows).toList())) {
      List<String> unread = write.options().unread(ExportStart.tags(head(headers, body, length)));
      if (!unread.isEmpty()) {
        throw HttpError.badRequest(
            ExportStart.undeclared(unread, write.dataset()) + ", or take those columns out");
      }
    }
  }

  /** Before 0.5.1 the client gave the JDK's name, and a command did not say which tags it knew. */
  private static boolean mayBeOfOlderCommand(HttpHeaders headers) {
    String type = headers.get(HttpHeaderNames.CONTENT_TYPE, "");
    return (type.equals("text/csv") || type.equals(StoredReadings.CSV_TYPE))
        && headers.contains("Gridfold-Cluster")
        && headers.get(HttpHeaderNames.USER_AGENT, "").startsWith("Java-http-client/");
  }

  /** A command spells its rows as an export does, with a column for each tag that it knows. */
  private static void requireEveryTag(WriteRequest write, byte[] head) {
    List<String> declared = write.options().tags().list().stream().map(Tag::key).toList();
    List<String> sent = ExportStart.tags(head);
    if (ExportStart.isCsv(head) && sent.size() < declared.size() && declared.containsAll(sent)) {
      throw HttpError.badRequest(
          "the dataset has the tags "
              + String.join(", ", declared)
              + ", and a command from before 0.5.1 leaves out those that it does not know; upgrade"
              + " this command or Java client");
    }
  }

  private static byte[] head(HttpHeaders headers, byte[] body, int length) {
    try (InputStream in =
        GzipBody.isAnnounced(headers)
            ? new GzipBody(body, length)
            : new ByteArrayInputStream(body, 0, length)) {
      return in.readNBytes(MisspeltKeys.HEAD_BYTES);
    } catch (IOException e) {
      throw GzipBody.refusal(e);
    }
  }
}
