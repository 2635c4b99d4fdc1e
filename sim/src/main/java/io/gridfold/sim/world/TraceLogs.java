package io.gridfold.sim.world;

import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOP_FallbackServiceProvider;

/** Sends the nodes' logs to the trace of the world that the logging thread runs, or nowhere. */
public final class TraceLogs extends NOP_FallbackServiceProvider {
  /** Makes this the process's logging back end. Call it before anything logs. */
  public static void install() {
    System.setProperty("slf4j.provider", TraceLogs.class.getName());
    System.setProperty("slf4j.internal.verbosity", "warn");
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return TraceLogger::new;
  }

  private static final class TraceLogger extends LegacyAbstractLogger {
    TraceLogger(String name) {
      this.name = name;
    }

    @Override
    public boolean isTraceEnabled() {
      return false;
    }

    @Override
    public boolean isDebugEnabled() {
      return isErrorEnabled() && name.startsWith("io.gridfold");
    }

    @Override
    public boolean isInfoEnabled() {
      return isErrorEnabled();
    }

    @Override
    public boolean isWarnEnabled() {
      return isErrorEnabled();
    }

    @Override
    public boolean isErrorEnabled() {
      World world = World.running();
      return world != null && world.isTracing();
    }

    @Override
    protected String getFullyQualifiedCallerName() {
      return name;
    }

    @Override
    protected void handleNormalizedLoggingCall(
        Level level,
        @Nullable Marker marker,
        String pattern,
        Object @Nullable [] arguments,
        @Nullable Throwable thrown) {
      World world = World.running();
      if (world != null) {
        String text = MessageFormatter.basicArrayFormat(pattern, arguments);
        world.trace(() -> level + " " + text + (thrown == null ? "" : ": " + thrown));
      }
    }
  }
}
