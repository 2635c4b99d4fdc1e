package io.gridfold.bench.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class HttpTargetTest {
  @Test
  void connectionsLeaveAThirdOfTheOpenFilesFree() {
    assertEquals(512, HttpTarget.withinLimit(512, 3, 20_000));
    assertEquals(222, HttpTarget.withinLimit(512, 30, 20_000));
    assertEquals(6, HttpTarget.withinLimit(512, 1_000, 20_000));
    assertEquals(1, HttpTarget.withinLimit(512, 1_000, 1_024));
  }
}
