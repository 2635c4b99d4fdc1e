package io.gridfold.identity;

import io.gridfold.env.Loop;
import io.gridfold.env.Tuning;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warnings that hold while they are raised again and again. Each is logged once a minute, and shown
 * in the status. Owned by the main loop.
 */
final class Notices {
  private static final Logger LOG = LoggerFactory.getLogger(Notices.class);
  private static final long SHOWN_NANOS = 5 * Tuning.SECONDS;
  private static final long LOG_AGAIN_NANOS = 60 * Tuning.SECONDS;
  private static final int MOST = 32;

  private record Times(long loggedNanos, long raisedNanos) {}

  private final Loop loop;
  private final Map<String, Times> raised = new LinkedHashMap<>();

  Notices(Loop loop) {
    this.loop = loop;
  }

  void raise(String sentences) {
    long now = loop.nanoTime();
    raised.values().removeIf(times -> now - times.loggedNanos > LOG_AGAIN_NANOS);
    Times before = raised.get(sentences);
    if (before != null) {
      raised.put(sentences, new Times(before.loggedNanos, now));
    } else if (raised.size() < MOST) {
      LOG.warn(sentences);
      raised.put(sentences, new Times(now, now));
    }
  }

  List<String> current() {
    return raised.entrySet().stream()
        .filter(notice -> loop.nanoTime() - notice.getValue().raisedNanos < SHOWN_NANOS)
        .map(Map.Entry::getKey)
        .toList();
  }
}
