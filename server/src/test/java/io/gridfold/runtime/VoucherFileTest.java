package io.gridfold.runtime;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridfold.env.Voucher;
import io.gridfold.env.Voucher.Part;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voucher reaches the next process on the same folder, and nobody else. */
class VoucherFileTest {
  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "junit");
    }
  }

  @TempDir(factory = InMemory.class)
  Path memory;

  @TempDir Path data;

  @Test
  void theNextProcessReadsWhatEachPartLastHeld() throws IOException {
    long[] most = LongStream.range(-1, Voucher.MAX_NUMBERS - 1).toArray();
    try (var first = open(data)) {
      for (Part part : Part.values()) {
        first.write(part, most);
      }
      first.write(Part.LOG, 7);
      first.erase(Part.START);
    }
    try (var next = open(data.resolve("../" + data.getFileName()))) {
      assertArrayEquals(new long[] {7}, next.read(Part.LOG));
      assertArrayEquals(new long[0], next.read(Part.START));
      assertArrayEquals(most, next.read(Part.REGISTRATION));
    }
  }

  @Test
  void anOperatorsWordCountsOnlyAtTheStartThatItWasMadeFor(@TempDir Path image) throws IOException {
    Files.createDirectory(data.resolve("ledger"));
    Files.createFile(data.resolve("ledger/log"));
    Path word = Files.createFile(data.resolve("ledger/trusted"));
    FileTime made = Files.getLastModifiedTime(word);
    start(data);
    assertTrue(Files.exists(word));

    Path voucher = memory.resolve("gridfold-" + Files.getAttribute(data, "unix:uid"));
    Files.setLastModifiedTime(
        voucher.resolve(VoucherFile.nameOf(data)), FileTime.from(made.toInstant().plusSeconds(1)));
    start(data);
    assertFalse(Files.exists(word), "it is from before the last run");

    Files.createDirectory(image.resolve("ledger"));
    Files.createFile(image.resolve("ledger/log"));
    word = Files.createFile(image.resolve("ledger/trusted"));
    Files.setLastModifiedTime(word, FileTime.from(made.toInstant().minusSeconds(1)));
    start(image);
    assertFalse(Files.exists(word), "it came with the copy");

    word = Files.createFile(image.resolve("ledger/trusted"));
    Files.setLastModifiedTime(word, FileTime.from(made.toInstant().plusSeconds(86_400)));
    start(image);
    assertFalse(Files.exists(word), "a clock was wrong, so its age is not known");
  }

  @ParameterizedTest
  @ValueSource(strings = {"stayed", "copied", "lost its times", "other path", "other machine"})
  void aLoneNodeAsksAgainIfNothingShowsWhenItsFolderMoved(String fate, @TempDir Path other)
      throws IOException {
    Files.createDirectory(data.resolve("ledger"));
    Files.createFile(data.resolve("ledger/log"));
    start(data);
    Path folder = fate.equals("copied") || fate.equals("other path") ? other : data;
    Path place = folder.resolve("voucher-place");
    Files.move(data.resolve("voucher-place"), place);
    Files.move(data.resolve("ledger"), folder.resolve("ledger"));
    FileTime stamp = Files.getLastModifiedTime(place);
    switch (fate) {
      case "copied" -> Files.setLastModifiedTime(folder.resolve("ledger/log"), stamp);
      case "lost its times" -> Files.write(place, Files.readAllBytes(place));
      case "other machine" ->
          Files.setLastModifiedTime(Files.writeString(place, "x" + Files.readString(place)), stamp);
      default -> {}
    }
    Path word = Files.createFile(folder.resolve("ledger/trusted"));
    start(folder);
    assertEquals(fate.equals("stayed") || fate.equals("copied"), Files.exists(word));

    Files.write(word, new byte[1]);
    start(folder);
    assertTrue(Files.exists(word), "the word is given again");
  }

  private void start(Path folder) throws IOException {
    ((VoucherFile) VoucherFile.of(memory, folder, "a", "here", true)).close();
  }

  @Test
  void aCopyElsewhereHasNoneAndNorHasAnotherNodeInTheSamePlace() throws IOException {
    leave(data);
    assertEquals(0, numbersLeft(data.resolve("copy")));
    assertEquals(1, numbersLeft(data));
    try (var other = VoucherFile.open(memory, data, "b", "here")) {
      assertEquals(0, other.read(Part.LOG).length);
    }
  }

  @Test
  void twoContainersWithOnePathEachKeepTheirOwn() throws IOException {
    try (var staging = VoucherFile.open(memory, data, "a", "staging")) {
      staging.write(Part.LOG, 8, 8);
      leave(data);
      assertEquals(1, numbersLeft(data));
    }
    assertEquals(1, numbersLeft(data));
    try (var staging = VoucherFile.open(memory, data, "a", "staging")) {
      assertArrayEquals(new long[] {8, 8}, staging.read(Part.LOG));
    }
  }

  @Test
  void aLoneNodeDoesNotStartWithoutOne() throws IOException {
    Path missing = memory.resolve("missing");
    var refusal =
        assertThrows(
            IllegalArgumentException.class, () -> VoucherFile.of(missing, data, "a", "here", true));
    assertTrue(refusal.getMessage().contains("can keep none in " + missing), refusal.getMessage());
    assertFalse(Files.exists(data.resolve("voucher-place")), "the next start would miss a voucher");
    assertEquals(0, VoucherFile.of(missing, data, "a", "here", false).read(Part.LOG).length);
  }

  @Test
  void noFlippedBitChangesANumber() throws IOException {
    leave(data);
    Path file = files().getFirst();
    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < sound.length; at++) {
      byte[] damaged = sound.clone();
      damaged[at] ^= 1;
      Files.write(file, damaged);
      try (var next = open(data)) {
        assertTrue(LongStream.of(next.read(Part.LOG)).allMatch(n -> n == 7), "byte " + at);
      }
    }
  }

  @Test
  void aFolderThatIsNotInMemoryIsRefused() {
    var refusal =
        assertThrows(
            IOException.class, () -> VoucherFile.open(Path.of("/proc"), data, "a", "here"));
    assertEquals("/proc is not in memory", refusal.getMessage());
  }

  @Test
  void soIsOneThatOthersMayEnterOrThatIsALink() throws IOException {
    leave(data);
    Path folder = files().getFirst().getParent();
    Path moved = Files.move(folder, memory.resolve("moved"));
    Files.createSymbolicLink(folder, moved);
    assertRefused("not this user's alone");
    Files.delete(folder);
    Files.setPosixFilePermissions(
        Files.move(moved, folder), PosixFilePermissions.fromString("rwxrwxrwx"));
    assertRefused("not this user's alone");
  }

  @Test
  void orOneThatAnotherUserOwns() throws IOException {
    assumeTrue(Files.getAttribute(data, "unix:uid").equals(0), "only root can give a folder away");
    leave(data);
    Files.setAttribute(files().getFirst().getParent(), "unix:uid", 12_345);
    assertRefused("not this user's alone");
  }

  @Test
  void aStartDeletesOnlyThoseWhoseFoldersAreLongGone() throws IOException {
    leave(data);
    leave(data.resolve("long-gone"));
    for (Path file : files()) {
      Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    }
    leave(data.resolve("just-gone"));
    assertEquals(1, numbersLeft(data));
    assertEquals(1, numbersLeft(data.resolve("just-gone")));
    assertEquals(2, files().size());
  }

  private VoucherFile open(Path folder) throws IOException {
    return VoucherFile.open(memory, folder, "a", "here");
  }

  private void leave(Path folder) throws IOException {
    try (var voucher = open(folder)) {
      voucher.write(Part.LOG, 7);
    }
  }

  private int numbersLeft(Path folder) throws IOException {
    try (var voucher = open(folder)) {
      return voucher.read(Part.LOG).length;
    }
  }

  private void assertRefused(String why) {
    String message = assertThrows(IOException.class, () -> open(data)).getMessage();
    assertTrue(message.contains(why), message);
  }

  private List<Path> files() throws IOException {
    try (var all = Files.walk(memory)) {
      return all.filter(Files::isRegularFile).toList();
    }
  }
}
