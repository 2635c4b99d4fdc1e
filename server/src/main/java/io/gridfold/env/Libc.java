package io.gridfold.env;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** Calls the C library, for what Java has no word for. Any thread may call it. */
@SuppressWarnings("restricted")
public final class Libc {
  private static final MethodHandle MAP =
      find("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle ADVISE =
      find("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  private Libc() {}

  public static boolean has(String name) {
    return Linker.nativeLinker().defaultLookup().find(name).isPresent();
  }

  public static MethodHandle find(String name, MemoryLayout result, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
  }

  /** It boxes the arguments, so it is for rare calls. */
  public static Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }

  /** Maps no file. Gives the address, or -1 if the kernel refuses. */
  public static long map(long address, long bytes, int protection, int flags) {
    return (long) call(MAP, address, bytes, protection, flags, -1, 0L);
  }

  /** It is only advice, so a refusal costs time and nothing else. */
  public static void advise(long pageAddress, long bytes, int advice) {
    try {
      int _ = (int) ADVISE.invokeExact(pageAddress, bytes, advice);
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }
}
