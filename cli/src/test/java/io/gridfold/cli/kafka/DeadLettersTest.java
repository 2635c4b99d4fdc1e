package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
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

  private static void keep(DeadLetters letters, String value) throws IOException {
    letters.add(new ConsumerRecord<>("cars", 0, 0, null, value.getBytes(UTF_8)), "junk");
    letters.keep();
  }
}
