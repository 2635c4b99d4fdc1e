package io.gridfold.runtime;

import io.gridfold.env.Libc;
import java.lang.management.ManagementFactory;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Has the kernel supply the heap's pages before a load needs them. On a virtual machine a fresh
 * gigabyte can take four seconds, which the feed and the collector's pauses would pay. The JVM's
 * {@code AlwaysPreTouch} would hold the whole start up for as long.
 */
public final class HeapPages {
  /** It changes no byte, so the heap may be in use. Linux has had it since 5.14. */
  private static final int MADV_POPULATE_WRITE = 23;

  /** Each call keeps other threads from mapping files. */
  private static final long STEP_BYTES = 2 << 20;

  private static final Pattern RANGE = Pattern.compile("\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)\\)");

  private HeapPages() {}

  /** It does nothing where the JVM or the kernel cannot. */
  public static void touch(BooleanSupplier goesOn) {
    var range = RANGE.matcher(describeHeap());
    if (!range.find()) {
      return;
    }
    long from = Long.parseLong(range.group(1), 16);
    // The collector hands out the highest addresses first.
    for (long until = Long.parseLong(range.group(2), 16);
        until > from && goesOn.getAsBoolean();
        until -= STEP_BYTES) {
      long at = Math.max(from, until - STEP_BYTES);
      Libc.advise(at, until - at, MADV_POPULATE_WRITE);
    }
  }

  private static String describeHeap() {
    try {
      var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      return String.valueOf(
          ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null));
    } catch (JMException absent) {
      return "";
    }
  }
}
