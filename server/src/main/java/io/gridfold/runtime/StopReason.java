package io.gridfold.runtime;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DataLossException;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.NameTakenException;
import io.gridfold.env.OutdatedReleaseException;
import io.gridfold.env.UnusableFolderException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an operator is told of a failure that stops a node: its real cause, and what to do. */
record StopReason(String cause, String advice, boolean needsTrace) {
  /** Java gives no errno, only its text, which the launcher's locale keeps in English. */
  private static final Map<String, String> ADVICE_BY_ERROR =
      Map.of(
          "Map failed",
          "It has more files than the system lets it map. Raise vm.max_map_count",
          "Too many open files",
          "It has reached its limit of open files. Raise that (ulimit -n, or LimitNOFILE in systemd)",
          "Too many open files in system",
          "The machine has reached its limit of open files. Raise fs.file-max",
          "File too large",
          "It has reached its limit on a file's size. Raise that (ulimit -f, or LimitFSIZE in systemd)",
          "Read-only file system",
          "Mount its folder for writing. If the system made it read-only, check the disk first",
          "No space left on device",
          "Make room on its disk",
          "Disk quota exceeded",
          "Make room within its quota",
          "Operation not permitted",
          "The system forbids changing that file. Check its attributes (lsattr) and its owner",
          "Cannot allocate memory",
          "The machine is short of memory. Free some, or give the node less --memory");

  private static final String AGAIN = ", then start it again";

  /**
   * The innermost cause that is understood decides, since loops and futures wrap what they pass.
   */
  static StopReason of(Throwable failure) {
    var reason =
        new StopReason(
            failure.toString(), "This is a bug. Start it again, and report this trace", true);
    for (Throwable at = failure; at != null; at = at.getCause()) {
      if (understand(at) instanceof StopReason known) {
        reason = known;
      }
    }
    return reason;
  }

  private static @Nullable StopReason understand(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case DataLossException loss ->
          new StopReason(message, "It has deleted nothing. " + loss.advice(), false);
      case UnusableFolderException folder -> new StopReason(message, folder.advice(), false);
      case NameTakenException _ ->
          new StopReason(
              message,
              "Keep only one of the two. Started again, this one waits while the other runs",
              false);
      case OutdatedReleaseException _ ->
          new StopReason(message, "Start the cluster's release on its folder", false);
      case DiskFullException _ -> new StopReason(message, "Make room on its disk" + AGAIN, true);
      case DamagedFileException _ ->
          new StopReason(
              message, "Check that nothing else changes its folder, and its disk" + AGAIN, true);
      case UncheckedIOException io when io.getCause() instanceof IOException cause ->
          ofFile(message, cause);
      // The JVM reports a failed mapping as this error, within an IOException.
      case OutOfMemoryError _ when message.equals("Map failed") -> null;
      case OutOfMemoryError _ when message.contains("native thread") ->
          new StopReason(
              message,
              "Raise its limit of threads (ulimit -u, or TasksMax in systemd)" + AGAIN,
              false);
      case OutOfMemoryError _ ->
          new StopReason(failure.toString(), "Start it again with more --memory", true);
      case UnsatisfiedLinkError _ ->
          new StopReason(
              message,
              "It cannot load its libraries in lib/native. They need Linux with glibc on x86-64 or"
                  + " AArch64, and a mount that is not noexec",
              true);
      default -> null;
    };
  }

  private static StopReason ofFile(String doing, IOException error) {
    if (error instanceof AccessDeniedException denied) {
      return new StopReason(
          doing + ": permission denied; " + ownership(Path.of(String.valueOf(denied.getFile()))),
          "Give all of its folder to the user that it runs as, with chown -R" + AGAIN,
          false);
    }
    String text = String.valueOf(error.getMessage());
    if (error instanceof NotDirectoryException
        || error instanceof FileAlreadyExistsException
        || text.endsWith("Not a directory")
        || text.endsWith("Is a directory")) {
      return new StopReason(
          doing + ": something else is in the place of a file or a folder (" + text + ")",
          "Move that away or, if it is a link, mount what it points to" + AGAIN,
          false);
    }
    return ADVICE_BY_ERROR.entrySet().stream()
        .filter(known -> text.endsWith(known.getKey()))
        .map(
            known -> new StopReason(doing + ": " + known.getKey(), known.getValue() + AGAIN, false))
        .findAny()
        .orElse(
            new StopReason(
                doing + ": " + text,
                "Check or replace its disk" + AGAIN + "; it refills from its peers",
                true));
  }

  /** Making, renaming or deleting a file needs its folder, so that is shown too. */
  private static String ownership(Path refused) {
    return Stream.iterate(refused.toAbsolutePath(), Objects::nonNull, Path::getParent)
        .flatMap(StopReason::owner)
        .limit(Files.isRegularFile(refused) ? 2 : 1)
        .collect(Collectors.joining(", and "));
  }

  /** Nothing if the path is not there, or cannot be reached. */
  private static Stream<String> owner(Path path) {
    try {
      var file = Files.readAttributes(path, PosixFileAttributes.class);
      String mode = PosixFilePermissions.toString(file.permissions());
      return Stream.of(path + " belongs to " + file.owner().getName() + " (" + mode + ")");
    } catch (IOException _) {
      return Stream.empty();
    }
  }
}
