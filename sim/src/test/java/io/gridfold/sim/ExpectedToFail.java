package io.gridfold.sim;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Marks a {@code @Test} that asserts a promise which an open bug always breaks. It runs, and counts
 * as skipped while that assertion fails. It fails once it passes, or if anything else goes wrong.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedToFail.Interceptor.class)
public @interface ExpectedToFail {
  /** A part of the assertion's message, so that a failure in the set-up does not count. */
  String value();

  final class Interceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
        throws Throwable {
      judge(test, call.getExecutable().getAnnotation(ExpectedToFail.class).value());
    }

    static void judge(Invocation<Void> test, String expected) throws Throwable {
      try {
        test.proceed();
      } catch (AssertionError failure) {
        if (String.valueOf(failure.getMessage()).contains(expected)) {
          throw new TestAbortedException("A known issue: " + failure.getMessage(), failure);
        }
        throw failure;
      }
      Assertions.fail(
          "This was expected to fail, but passes. If the bug is fixed, remove @ExpectedToFail, and"
              + " the test's row in known-issues/README.md.");
    }
  }
}
