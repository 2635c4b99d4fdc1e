package io.gridfold.cli.security;

import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import io.gridfold.cli.text.TextFile;
import io.gridfold.http.client.Tokens;
import io.gridfold.runtime.FileDisk;
import io.gridfold.runtime.SecurityFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import picocli.CommandLine.Option;

/**
 * The operator's folder of a cluster's secrets, as a picocli mixin. Only its owner can read it. The
 * nodes' lists of tokens are the only record of which tokens count.
 */
final class SecretsFolder {
  @Option(names = "--dir", description = "Where the secrets are kept. Default: gridfold-security.")
  private Path dir = Path.of("gridfold-security");

  Path file(String name) {
    return dir.resolve(name);
  }

  Path tokenFile(String name) {
    return file(name + ".token");
  }

  Path nodes() {
    return file("nodes");
  }

  /** Makes a token in a file of that name. */
  String newToken(String name) throws IOException {
    byte[] secret = new byte[24];
    new SecureRandom().nextBytes(secret);
    String token = HexFormat.of().formatHex(secret);
    write(tokenFile(name), token + "\n");
    return token;
  }

  String token(String name) throws IOException {
    return TextFile.read(tokenFile(name)).strip();
  }

  /** The lines of each node's list of tokens, by its file. Fails if a node would refuse one. */
  SortedMap<Path, List<String>> tokenLists() throws IOException {
    var lists = new TreeMap<Path, List<String>>();
    if (Files.isDirectory(nodes())) {
      try (var folders = Files.newDirectoryStream(nodes())) {
        for (Path folder : folders) {
          Path file = folder.resolve(SecurityFolder.TOKENS);
          if (Files.exists(file)) {
            lists.put(file, checked(file, new SecurityFolder(folder).tokenLines()));
          }
        }
      }
    }
    return lists;
  }

  private static List<String> checked(Path file, List<String> lines) throws IOException {
    try {
      Tokens.parse(lines);
      return lines;
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  static void write(Path file, List<String> lines) throws IOException {
    write(file, String.join("\n", lines) + "\n");
  }

  /** Replaces the file, durably. */
  static void write(Path file, String text) throws IOException {
    Path folder =
        Files.createDirectories(file.resolveSibling(""), asFileAttribute(fromString("rwx------")));
    Path draft = Files.createTempFile(folder, "", ".new", asFileAttribute(fromString("rw-------")));
    var disk = new FileDisk(folder);
    disk.persist(Files.writeString(draft, text).getFileName().toString());
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    disk.syncFolder("");
  }

  /** Deletes a file of this folder, durably. */
  void delete(Path file) throws IOException {
    Files.delete(file);
    new FileDisk(dir).syncFolder("");
  }
}
