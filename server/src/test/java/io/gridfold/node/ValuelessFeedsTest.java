package io.gridfold.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ValuelessFeedsTest {
  private long minutes;
  private final ValuelessFeeds feeds = new ValuelessFeeds(() -> TimeUnit.MINUTES.toNanos(minutes));

  @Test
  void aFeedThatNeverHadAValueIsNamedUntilItHasOne() {
    feeds.note("soc", 0, 99);
    assertEquals(List.of(), feeds.warnings());
    feeds.note("soc", 0, 1);
    assertTrue(feeds.warnings().getFirst().contains("written to soc have no value"));
    feeds.note("soc", 1, 500);
    assertEquals(List.of(), feeds.warnings());
  }

  @Test
  void oneThatWorkedIsNamedAfterAnHourAndWhileItGoesOn() {
    feeds.note("soc", 1, 0);
    minutes = 59;
    feeds.note("soc", 0, 5000);
    assertEquals(List.of(), feeds.warnings());
    minutes = 60;
    assertEquals(1, feeds.warnings().size());
    minutes = 119;
    assertEquals(List.of(), feeds.warnings());
  }
}
