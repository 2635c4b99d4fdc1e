package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DeadLettersTest {
  @TempDir Path dir;

  /** A move to another file system is a copy and then a deletion, and takes no lock. */
  @Test
  void aLineThatComesBetweenACopyAndItsDeletionIsWrittenAgain() throws IOException {
    Path file = dir.resolve("letters");
    var letters = new DeadLetters(file);
    keep(letters, "early");
    Path copy = Files.copy(file, dir.resolve("copy"));
    keep(letters, "late");
    Files.delete(file);
    letters.keep();
    assertTrue(Files.readString(copy).contains("early"));
    assertTrue(Files.readString(file).contains("late"));
  }

  @Test
  void aFileThatIsRenamedInItsFolderIsNotRepeated() throws IOException {
    Path file = dir.resolve("letters");
    var letters = new DeadLetters(file);
    keep(letters, "early");
    Files.move(file, dir.resolve("letters.1"));
    letters.keep();
    assertFalse(Files.exists(file));
    keep(letters, "late");
    assertEquals(1, Files.readAllLines(file).size());
  }

  @Test
  void aLinkThatLeadsNowhereDoesNotEndTheIngest() throws IOException {
    Path file = dir.resolve("letters");
    Files.createSymbolicLink(dir.resolve("loop"), dir.resolve("loop"));
    var letters = new DeadLetters(file);
    keep(letters, "early");
    Files.delete(file);
    letters.keep();
    assertTrue(Files.readString(file).contains("early"));
  }

  /** Another process that shares the file holds the append up. */
  @Test
  @Timeout(120)
  void aDeletionDuringAnAppendLosesNoEarlierLine() throws Exception {
    Path file = Files.createFile(dir.resolve("letters"));
    String java = System.getProperty("java.home") + "/bin/java";
    String classPath = System.getProperty("java.class.path");
    Process other =
        new ProcessBuilder(java, "-cp", classPath, Locker.class.getName(), file.toString()).start();
    try {
      assertEquals('r', other.getInputStream().read());
      var letters = new DeadLetters(file);
      keep(letters, "early");
      other.getOutputStream().write('l');
      other.getOutputStream().flush();
      assertEquals('l', other.getInputStream().read());
      var late =
          new FutureTask<>(() -> {
            keep(letters, "late");
            return true;
          });
      Thread writer = Thread.ofPlatform().daemon().start(late);
      while (Arrays.stream(writer.getStackTrace())
          .noneMatch(frame -> frame.getMethodName().equals("append"))) {
        Thread.sleep(5);
      }
      Files.delete(file);
      other.destroy();
      assertTrue(late.get());
      letters.keep();
      assertTrue(Files.readString(file).contains("early"));
      assertTrue(Files.readString(file).contains("late"));
    } finally {
      other.destroy();
    }
  }

  /** Locks a file when it is told to, and holds the lock until it ends. */
  static final class Locker {
    private Locker() {}

    public static void main(String[] arguments) throws IOException {
      try (var channel = FileChannel.open(Path.of(arguments[0]), StandardOpenOption.WRITE)) {
        System.out.append('r').flush();
        int order = System.in.read();
        try (var _ = channel.lock()) {
          System.out.append((char) order).flush();
          System.in.readAllBytes();
        }
      }
    }
  }

  private static void keep(DeadLetters letters, String value) throws IOException {
    letters.add(new ConsumerRecord<>("cars", 0, 0, null, value.getBytes(UTF_8)), "junk");
    letters.keep();
  }
}
