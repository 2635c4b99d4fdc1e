package io.gridfold.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/** One node's secrets, as {@code gridfold init} writes them. */
public record SecurityFolder(Path path) {
  public static final String AUTHORITY = "ca.pem";
  public static final String CERTIFICATE = "node.pem";
  public static final String KEY = "node.key";
  public static final String TOKENS = "tokens";

  public Certificates.Pem certificates() throws IOException {
    return new Certificates.Pem(read(AUTHORITY), read(CERTIFICATE), read(KEY));
  }

  /** A line's limits come last, so one that a copy has cut short would give its token more. */
  public List<String> tokenLines() throws IOException {
    String text = read(TOKENS);
    if (!text.isEmpty() && !text.endsWith("\n") && !text.endsWith("\r")) {
      throw new IOException(
          path.resolve(TOKENS)
              + " ends amid a line, so it may be cut short; copy it again, or end its last line");
    }
    return text.lines().toList();
  }

  private String read(String name) throws IOException {
    Path file = path.resolve(name);
    try {
      return new String(Files.readAllBytes(file), UTF_8);
    } catch (NoSuchFileException e) {
      throw new IOException(
          file + " is missing; --security takes one node's folder from 'gridfold init'", e);
    } catch (AccessDeniedException e) {
      throw new IOException(
          "permission denied: the user " + System.getProperty("user.name") + " cannot read " + file,
          e);
    }
  }
}
