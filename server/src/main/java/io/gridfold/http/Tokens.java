package io.gridfold.http;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The bearer tokens that a node accepts. Immutable, and never prints a token. */
public final class Tokens {
  /** No tokens are set up, so requests need none. */
  public static final Tokens NONE = new Tokens(List.of());

  private static final Pattern LINE =
      Pattern.compile("(?i)(read|write|export|admin)\\s+([A-Za-z0-9._~+/=-]{16,512})");

  private record Grant(Right right, String token) {}

  private final List<Grant> grants;

  private Tokens(List<Grant> grants) {
    this.grants = grants;
  }

  /**
   * Reads lines of {@code RIGHT TOKEN}, skipping empty ones and {@code #} comments. A token on
   * several lines has each of those rights.
   *
   * @throws IllegalArgumentException if a line is wrong or there is no token, since an emptied file
   *     must not open the node to everybody
   */
  public static Tokens parse(List<String> lines) {
    var grants = new ArrayList<Grant>();
    for (int i = 0; i < lines.size(); i++) {
      String line = trim(lines.get(i));
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      Matcher parts = LINE.matcher(line);
      if (!parts.matches()) {
        throw new IllegalArgumentException(
            "line "
                + (i + 1)
                + " of the tokens must be read, write, export or admin, a space, and a token"
                + " of 16 to 512 letters, digits and ._~+/=-");
      }
      grants.add(new Grant(Right.valueOf(parts.group(1).toUpperCase(Locale.ROOT)), parts.group(2)));
    }
    if (grants.isEmpty()) {
      throw new IllegalArgumentException("the list of tokens holds none");
    }
    return new Tokens(List.copyOf(grants));
  }

  /** Whether a line of the list gives this token a right. */
  public static boolean grants(String line, String token) {
    Matcher parts = LINE.matcher(trim(line));
    return parts.matches() && parts.group(2).equals(token);
  }

  private static String trim(String line) {
    return line.replace("\uFEFF", "").strip();
  }

  /** Whether both lists give the same tokens the same rights, in whatever order. */
  public boolean isSameAs(Tokens other) {
    return Set.copyOf(grants).equals(Set.copyOf(other.grants));
  }

  /** Equal for lists that are the same, and 0 for none. No token can be worked out from it. */
  long digest() {
    if (isEmpty()) {
      return 0;
    }
    String lines =
        grants.stream()
            .map(grant -> grant.right() + " " + grant.token())
            .distinct()
            .sorted()
            .collect(Collectors.joining("\n"));
    try {
      return ByteBuffer.wrap(
              MessageDigest.getInstance("SHA-256").digest(lines.getBytes(StandardCharsets.UTF_8)))
          .getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public boolean isEmpty() {
    return grants.isEmpty();
  }

  /**
   * The rights of a token, none if it is unknown. The time taken tells nothing of the real ones.
   */
  Set<Right> rightsOf(String token) {
    byte[] offered = token.getBytes(StandardCharsets.UTF_8);
    Set<Right> rights = EnumSet.noneOf(Right.class);
    for (Grant grant : grants) {
      // Takes time by the length of its first argument alone.
      if (MessageDigest.isEqual(offered, grant.token().getBytes(StandardCharsets.UTF_8))) {
        rights.add(grant.right());
      }
    }
    return rights.contains(Right.ADMIN) ? EnumSet.allOf(Right.class) : rights;
  }
}
