package io.gridfold.env;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class FadingMeanTest {
  @Test
  void aSpanFadesThePastByEHoweverItIsDivided() {
    var whole = new FadingMean(8);
    var divided = new FadingMean(8);
    whole.add(100, 8);
    for (int i = 0; i < 8; i++) {
      divided.add(100);
    }
    assertEquals(100 - 100 / Math.E, whole.get(), 1e-9);
    assertEquals(whole.get(), divided.get(), 1e-9);
  }
}
