package io.gridfold.cli.repository;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Objects as the files of a folder, which is made if its parent exists. */
public final class FolderStore implements ObjectStore {
  private final Path root;

  public FolderStore(Path folder) throws IOException {
    root = Files.exists(folder) ? folder.toRealPath() : folder.toAbsolutePath().normalize();
    if (!Files.isDirectory(Files.exists(root) ? root : root.resolveSibling("."))) {
      throw new IOException((Files.exists(root) ? root : root.getParent()) + " is not a folder");
    }
  }

  @Override
  public NavigableMap<String, Long> list(String folder) throws IOException {
    var sizes = new TreeMap<String, Long>();
    Files.walkFileTree(
        root.resolve(folder),
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            sizes.put(root.relativize(file).toString(), attributes.size());
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            return failure instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, failure);
          }
        });
    return sizes;
  }

  @Override
  public byte[] read(String key, long offset, int length) throws IOException {
    try (var file = FileChannel.open(root.resolve(key))) {
      return Channels.newInputStream(file.position(offset)).readNBytes(length);
    } catch (NoSuchFileException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException("cannot read " + root.resolve(key) + ": " + e.getMessage(), e);
    }
  }

  @Override
  public Upload upload(String key) throws IOException {
    Path path = root.resolve(key);
    boolean isNew = !Files.exists(root);
    Files.createDirectories(path.getParent());
    if (isNew) {
      syncFolder(root.resolveSibling("."));
    }
    var file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    return new Upload() {
      private boolean finished;

      @Override
      public void append(byte[] piece) throws IOException {
        write(piece, false);
      }

      @Override
      public void finish(byte[] piece) throws IOException {
        write(piece, true);
        finished = true;
      }

      private void write(byte[] piece, boolean last) throws IOException {
        try {
          Channels.newOutputStream(file).write(piece);
          if (last) {
            file.force(true);
            syncName(path);
          }
        } catch (IOException e) {
          throw new IOException("cannot write " + path + ": " + e.getMessage(), e);
        }
      }

      @Override
      public void close() throws IOException {
        file.close();
        if (!finished) {
          Files.deleteIfExists(path);
        }
      }
    };
  }

  @Override
  public boolean putIfAbsent(String key, byte[] bytes) throws IOException {
    String draft = key + "." + Repository.randomName() + ".part";
    try (Upload upload = upload(draft)) {
      upload.finish(bytes);
    }
    try {
      link(root.resolve(draft), root.resolve(key));
      syncName(root.resolve(key));
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    } finally {
      Files.deleteIfExists(root.resolve(draft));
    }
  }

  private static void link(Path draft, Path target) throws IOException {
    try {
      Files.createLink(target, draft);
    } catch (FileSystemException | UnsupportedOperationException _) {
      // Some file systems have no links. This too refuses a name that exists, though not
      // atomically.
      Files.move(draft, target);
    }
  }

  private void syncName(Path file) throws IOException {
    for (Path folder = file.getParent();
        folder != null && folder.startsWith(root);
        folder = folder.getParent()) {
      syncFolder(folder);
    }
  }

  private static void syncFolder(Path folder) throws IOException {
    try (var names = FileChannel.open(folder)) {
      names.force(true);
    }
  }

  @Override
  public void delete(String key) throws IOException {
    Files.deleteIfExists(root.resolve(key));
  }

  /** Here a listing shows them all. */
  @Override
  public void discardUploads(String folder, Predicate<String> abandoned) {}

  @Override
  public void close() {}

  @Override
  public String toString() {
    return root.toString();
  }
}
