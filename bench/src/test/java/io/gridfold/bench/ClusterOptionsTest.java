package io.gridfold.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterOptionsTest {
  @Test
  void sharedCoresAreOneRange() {
    assertEquals("0-11", ClusterOptions.joined("0-3,4-7,8-11"));
    assertEquals("8-10", ClusterOptions.joined("10,8,9"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0-3,8-11", "4-3", "0-3,", "all"})
  void otherListsAreRefused(String cores) {
    assertThrows(IllegalArgumentException.class, () -> ClusterOptions.joined(cores));
  }
}
