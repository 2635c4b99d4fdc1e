package io.gridfold.http.client;

import static io.gridfold.http.client.Grant.require;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The bearer tokens that a node accepts. Immutable, and holds only their hashes. */
public final class Tokens {
  /** No tokens are set up, so requests need none. */
  public static final Tokens NONE = new Tokens(Map.of());

  private static final Pattern LINE =
      Pattern.compile("(?i)(read|write|export|admin)\\s+([A-Za-z0-9._~+/=-]{16,512})(?:\\s+(.+))?");

  /** What a token would end in if the space before an option were lost, or the token itself. */
  private static final Pattern OPTION = Pattern.compile("(?i)(name|datasets?|area|rate)=[^=]");

  private static final ThreadLocal<MessageDigest> HASHERS =
      ThreadLocal.withInitial(Tokens::newHasher);

  /**
   * One token.
   *
   * @param line the first that has it, from 1
   */
  public record Entry(int line, Set<Right> rights, Grant grant) {
    /** What the log and the metrics call it. */
    public String label() {
      return Objects.requireNonNullElse(grant.name(), "line-" + line);
    }

    /** Equal for entries that allow the same. */
    public String terms() {
      return (rights.stream().map(Right::word).collect(Collectors.joining(",")) + " " + grant)
          .strip();
    }
  }

  /** By {@link #hash}, in the file's order. */
  public final Map<ByteBuffer, Entry> entries;

  private Tokens(Map<ByteBuffer, Entry> entries) {
    this.entries = entries;
  }

  /**
   * Reads lines of {@code RIGHT TOKEN} and its {@link Grant}, skipping empty ones and {@code #}
   * comments. A token on several lines has each of those rights.
   *
   * @throws IllegalArgumentException if a line is wrong or there is no token, since an emptied file
   *     must not open the node to everybody
   */
  public static Tokens parse(List<String> lines) {
    var entries = new LinkedHashMap<ByteBuffer, Entry>();
    for (int i = 0; i < lines.size(); i++) {
      String line = trim(lines.get(i));
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      try {
        add(line, i + 1, entries);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "line " + (i + 1) + " of the tokens is wrong: " + e.getMessage(), e);
      }
    }
    require(!entries.isEmpty(), "the list of tokens holds none");
    return new Tokens(entries);
  }

  /** Throws if a node would refuse the line, and says why. */
  public static void check(String line) {
    add(line, 1, new LinkedHashMap<>());
  }

  private static void add(String line, int number, Map<ByteBuffer, Entry> entries) {
    Matcher parts = LINE.matcher(line);
    require(
        parts.matches(),
        "it must be read, write, export or admin, a space, and a token of 16 to 512 letters,"
            + " digits and ._~+/=-");
    Right right = Right.valueOf(parts.group(1).toUpperCase(Locale.ROOT));
    String token = parts.group(2);
    String options = parts.group(3);
    require(!OPTION.matcher(token).find(), "a token and a space must come before each option");
    require(options == null || !options.contains(token), "an option must not hold the token");
    Grant grant = options == null ? Grant.UNLIMITED : Grant.parse(List.of(options.split("\\s+")));
    require(right != Right.ADMIN || !grant.hasScope(), "admin takes neither datasets nor area");
    Set<Right> rights = right == Right.ADMIN ? EnumSet.allOf(Right.class) : EnumSet.of(right);
    Entry entry = entries.computeIfAbsent(hash(token), _ -> new Entry(number, rights, grant));
    require(
        entry.grant().equals(grant),
        "line " + entry.line() + " has the same token, so it must have the same options");
    entry.rights().addAll(rights);
  }

  /** Whether a line of the list gives this token a right. */
  public static boolean grants(String line, String token) {
    Matcher parts = LINE.matcher(trim(line));
    return parts.matches() && parts.group(2).equals(token);
  }

  private static String trim(String line) {
    return line.replace("\uFEFF", "").strip();
  }

  /** Whether both lists allow the same tokens the same, in whatever order. */
  public boolean isSameAs(Tokens other) {
    return digest() == other.digest();
  }

  /** Equal for lists that are the same, and 0 for none. No token can be worked out from it. */
  public long digest() {
    long sum = 0;
    for (var entry : entries.entrySet()) {
      sum += hash(entry.getKey().getLong(0) + " " + entry.getValue().terms()).getLong();
    }
    return sum;
  }

  /** A token is looked up by this, so the time taken tells nothing of the real ones. */
  public static ByteBuffer hash(String token) {
    return ByteBuffer.wrap(HASHERS.get().digest(token.getBytes(StandardCharsets.UTF_8)));
  }

  private static MessageDigest newHasher() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
