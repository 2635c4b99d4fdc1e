package io.gridfold.cli.kafka;

import io.gridfold.client.GridfoldException;
import java.io.IOException;
import java.net.http.HttpHeaders;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The moment of the cluster's history that has all rows so far. A trial, or a cluster that was put
 * back to older folders, has the same ids as the one that stored them, but lacks that moment. A
 * moment is a cut and the process that wrote it, as in {@code 812.5f3a}. One thread uses it.
 */
final class History {
  static final Pattern MOMENT = Pattern.compile("\\d{1,18}\\.\\p{XDigit}{1,16}");

  private static final String LOST = "lost";
  private static final int BAD_REQUEST = 400;

  private final Function<String, Optional<HttpHeaders>> cluster;

  /** For each writer, its last cut that the cluster has been seen to have. */
  private final Map<String, Long> found = new HashMap<>();

  private @Nullable String reached;

  /** Takes what asks for a dataset's tags with a query. It gives nothing while there is none. */
  History(Function<String, Optional<HttpHeaders>> cluster) {
    this.cluster = cluster;
  }

  /** Null before any row, and while the nodes are too old to say. */
  @Nullable String reached() {
    return reached;
  }

  /** Call it before rows are written. */
  void begin() {
    if (reached == null) {
      var _ = advance();
    }
  }

  /**
   * Call it once rows are acknowledged. It fails if the cluster has lost the earlier ones, and says
   * whether it surely has these: under another writer, its folders may have been put back amid
   * them.
   */
  boolean advance() {
    String before = reached;
    String now = ask(reached);
    if (LOST.equals(now)) {
      throw new IllegalStateException(
          "stopped without committing, since the cluster no longer has what was stored so far. It may"
              + " have been put back to older folders. To read the topics anew, which counts no"
              + " reading twice, give another --group");
    }
    if (now != null) {
      reached = now;
      found.put(writer(now), cut(now));
    }
    return before == null || now == null || writer(before).equals(writer(now));
  }

  /** Fails unless the cluster has the moments that a group's offsets name. */
  void require(Collection<String> moments, String group) throws IOException {
    var last = new HashMap<String, Long>();
    moments.forEach(moment -> last.merge(writer(moment), cut(moment), Math::max));
    last.entrySet().removeIf(one -> one.getValue() <= found.getOrDefault(one.getKey(), -1L));
    for (var one : last.entrySet()) {
      String answer = ask(one.getValue() + "." + one.getKey());
      if (answer == null) {
        throw new IOException(
            ("the cluster does not say whether it has the readings that group %s has got past."
                    + " Upgrade all its nodes, and let any proxy pass the header Gridfold-Moment")
                .formatted(group));
      }
      if (answer.equals(LOST)) {
        throw new IOException(
            ("the offsets of group %s belong to another history of this cluster, so this one would miss"
                    + " records: one of the two is a trial, or it was put back to older folders. To"
                    + " read the topics anew, which counts no reading twice, give another --group")
                .formatted(group));
      }
    }
    found.putAll(last);
    if (!last.isEmpty()) {
      var _ = advance();
    }
  }

  /** The present moment, or {@link #LOST} if it does not follow from an earlier one. */
  private @Nullable String ask(@Nullable String since) {
    try {
      return cluster
          .apply(since == null ? "" : "?since=" + since)
          .flatMap(headers -> headers.firstValue("Gridfold-Moment"))
          .orElse(null);
    } catch (GridfoldException e) {
      // A node of 0.6.0 does not know the parameter.
      if (e.status() == BAD_REQUEST) {
        return null;
      }
      throw e;
    }
  }

  private static long cut(String moment) {
    return Long.parseLong(moment.substring(0, moment.indexOf('.')));
  }

  private static String writer(String moment) {
    return moment.substring(moment.indexOf('.') + 1);
  }
}
