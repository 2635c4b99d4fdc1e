package io.gridfold.consensus;

import io.microraft.impl.task.RaftNodeStatusAwareTask;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/**
 * Runs MicroRaft's handlers and timers so that their exceptions escape. Their own {@code run} only
 * logs one, and the member would go on voting with its state half changed.
 */
final class RaftTasks {
  private static final Method BODY = body();

  private RaftTasks() {}

  /** Only for a node that has started and has not terminated, which {@code run} would check. */
  static void run(RaftNodeStatusAwareTask task) {
    try {
      BODY.invoke(task);
    } catch (InvocationTargetException thrown) {
      throw new IllegalStateException(
          task.getClass().getSimpleName() + " failed: " + thrown.getCause(), thrown.getCause());
    } catch (IllegalAccessException e) {
      throw new LinkageError("MicroRaft's tasks are closed to reflection", e);
    }
  }

  private static Method body() {
    try {
      Method body = RaftNodeStatusAwareTask.class.getDeclaredMethod("doRun");
      body.setAccessible(true);
      return body;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("this version of MicroRaft runs its tasks differently", e);
    }
  }
}
