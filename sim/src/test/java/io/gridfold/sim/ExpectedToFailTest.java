package io.gridfold.sim;

import static io.gridfold.sim.ExpectedToFail.Interceptor.judge;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;
import org.opentest4j.TestAbortedException;

final class ExpectedToFailTest {
  @Test
  void theExpectedFailureSkipsTheTest() {
    assertThrows(TestAbortedException.class, () -> judge(() -> fail("a row is lost"), "is lost"));
  }

  @Test
  void aPassFailsTheTestAndSaysWhatToDo() {
    var failure = assertThrows(AssertionError.class, () -> judge(() -> null, "is lost"));
    assertTrue(failure.getMessage().contains("remove @ExpectedToFail"));
  }

  @Test
  void anyOtherFailureFailsTheTest() {
    for (Throwable other :
        List.of(new AssertionError("no leader"), new IllegalStateException("a row is lost"))) {
      Invocation<Void> test =
          () -> {
            throw other;
          };
      assertSame(other, assertThrows(Throwable.class, () -> judge(test, "is lost")));
    }
  }
}
